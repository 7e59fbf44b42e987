# A late removal of a cell undid a later link

Date: 2027-01-10.

- **Found by** the second test of the operator's tools.
- **How it showed.** A `cell remove` that had timed out arrived after a confirmed `cell add`, and took effect.
- **Cause.** The catalog compared commands by their tenants, groups and servers.
- **Fix.** From version 6 any such command supersedes any other. One that still waits is repeated, at the cost of a round trip.
- **Test.** `TestLateRemovalOfACellUndoesNoLaterLink`.
