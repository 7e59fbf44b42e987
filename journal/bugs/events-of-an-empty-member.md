# `tso events` passed off an empty member's history as the cluster's

Date: 2027-01-07. Found by an independent tester.

- **How it showed.** Three disks of four were lost, and their members restarted. `tso events` printed "There are no events
  to list" and no warning, though the fourth member held a confirmed advance, which a restore must be told of.
- **Cause.** The command takes any member's answer if the leader has given none in 1 s, and forgot whose it had.
- **Fix.** `tso events` and `tso top` warn on standard error, as [the other views](stale-status-denied-a-tenant.md) do.
  They still print the first answer. For a restore, the members' logs remain the record of advances.
- **Cost.** None.
- **Test.** `TestEveryViewSaysWhenNoLeaderHasConfirmedIt`.
