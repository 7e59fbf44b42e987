# Running callers do not follow a third restore of the first backup

Date: 2027-01-10. Found by the test of cells. It was CS16 in the known issues.

- **How it showed.** An agent followed two restores, and refused the third for all of 25 s.
- **Cause,** by reading. `Descent.Succeeds` demands at least as many ancestors as the caller's cluster has.
  And a restore forgot an earlier one at its own addresses, though it had the receipt, since it had no address to call. So a new agent also refused that
  cluster's libraries (CN7).
- **Fix.** It keeps such a cluster, under one address. Callers of every release then follow.
- **Still open** without a receipt. To let a later time decide would have callers follow an ancestor whose clocks were ahead. The store's list of ancestors could
  rule those out, but `tso member forget-replaced` shortens it.
- **Tests.** `TestRunningClientFollowsAThirdRestoreOfTheFirstBackup` and `TestNewAgentServesTheLibrariesOfAnEarlierRestoreOfTheSameBackup`. Each has a marked twin.
