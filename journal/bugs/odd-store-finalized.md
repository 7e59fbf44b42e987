# An odd store could be finalized from version 3

Date: 2027-01-09. Found by an independent test of the operator's tools.

- **How it showed.** `tso upgrade finalize` skipped its documented checks of the members.
- **Cause.** They were skipped from version 3 on, which had been the newest.
- **Fix.** They are skipped only at the newest version.
- **Cost.** None.
- **Test.** `TestOddStoreIsNotFinalizedFromAnyVersion`.

The checks and their test ended with [the floor](../decisions/version-floor.md).
