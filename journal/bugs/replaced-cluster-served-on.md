# A replaced cluster served on within its successor's reach

Date: 2027-01-09. Found by independent tests of the operator's tools (OP8, NO4, NO5).

- **How it showed.** Two clusters served one tenant for good, in one case an hour apart.
- **Cause.** Each of three conditions could set the successor's call aside. The old log had to show an outage at the
  time of the restore, which stopped clocks or `--old-clocks-ahead` defeated. The old members' keys had not to be
  revoked. And the old cluster had to have the ID in the file, which an earlier restore of that file has not.
- **Fix.** A call says that the restore is real, and then halts the store whatever its log shows. These calls, and the
  command's search for the old cluster, disregard revocations. The clusters that receipts name are sought and called
  too, and a restored cluster heeds a later restore of its own predecessor.
- **Cost.** A rehearsal without `--drill` halts the live cluster, until its members are overruled. So can two keys of
  members.
- **Test.** `TestReplacedStoreHaltsWhateverItsLogShowsOfTheRestore`, `TestAClusterWhoseKeysAreRevokedIsNotTakenForGone`,
  `TestAReplacedClusterThatWasOnlyCutOffHaltsOnceItIsReached`, `TestASecondRestoreOfAFileReplacesTheFirst`.
- **Attacked.** An independent test of the fix halted a live cluster in four ways.
  - A drill's backup counted as production's kin. A drill now replaces nothing:
    `TestADrillsDescendantLeavesProductionAlone`.
  - Restores were ordered by the time typed with `--old-clocks-ahead`. A call now carries the time of its restore:
    `TestOnlyALaterRestoreReplacesARestoredCluster`.
  - The receipt of a restore that was called off made two clusters halt each other. Now only the earlier halts, and a
    pending receipt makes no predecessor: `TestOnlyARestoreThatWasSeenToTakeEffectIsReplaced`. The cost is that a
    restore which took effect unseen is called at its new addresses only if its command was repeated.
  - A restore halted a cluster that answered at the file's addresses. It is now refused:
    `TestRestoreFindsAnotherClusterThatHasTakenTheOldOnesPlace`.
