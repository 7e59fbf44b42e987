# A replaced cluster served on, if it was called under another generation's name

Date: 2027-01-09. Found by an independent test of the operator's tools (BO1, BO3, BO4).

- **How it showed.** After two or three restores, a cluster that had been replaced regained power within reach of the
  live one. It served on, an hour behind. Or a restore went ahead though such a cluster answered.
- **Cause.** Which clusters must stop was decided in four places, each with a case of its own: the backup's members, its
  predecessors, the receipts, and the store that is called. The store obeyed only its own ID or its parent's. The check
  asked only the backup's members. The receipts' clusters were left out if the new store had not formed.
- **Fix.** There is one list of addresses, `Backup.Replaced`, which the command checks and the members call. There is
  one test of a cluster that is found there: whether the two ancestries meet. Each restored cluster keeps the first
  cluster of its line, so they meet after any number of restores. A restore whose command never saw it take effect is
  now covered too (AR3).
- **Far away** (BO6). The check asked for a cluster's ancestry on a second connection, and ran out of time at a round
  trip of 1.2 s. It now asks on the first.
- **Attacked.** Several restores at one site pushed another site's cluster off the list (XR2). Repeated addresses now go
  first: `TestManyRestoresAtOneSiteLeaveAnotherSitesClusterOnTheList`.
  [A cluster that 0.2.0 restored](restore-missed-a-released-cluster.md) was missed too (XR3).
- **Cost.** A restore asks up to 18 addresses. A backup, the catalog and the call each have a new field.
- **Tests.** `TestRestoreHaltsAnyLaterGenerationAtTheOldAddresses`,
  `TestRestoreIntoAStoreThatHasYetToFormHaltsAnEarlierOne`,
  `TestARestoreIsRefusedWhileAClusterRunsThatTheBackupsOwnHadReplaced`, `TestARestoreThatTookEffectUnseenIsReplaced`;
  the rule `ancestry` in `spec/successor.pml`.
