# The record of a failed disk outlived its need

Date: 2027-01-10. Found by [the judge of hung disks](../decisions/hung-disk-judge.md), first counted under the limit D241, and
then as KN26.

- **How it showed.** Under `--failed-disk`, 3 of the first 379 seeds of release 0.4.0 left a majority waiting for an operator.
  Just before the fix, seed 1068 was the first to do so.
- **Causes and fixes.** There were three.

  | a restart heeded the record, though | now |
  |---|---|
  | a later era had had a leader | The first entry of a later era voids it, committed or not. That leader was elected in spite of the record, so its log has all that the member acknowledged. |
  | it had been withdrawn, by the last entry, which no disk knew to be committed (seed 1068) | A member syncs its commit index when it applies a change of the record. |
  | the disk had been refilled, and its member had started again | The others remember where the copy ended. It counts while their own logs end there too, since any new record would lie beyond. |

- **Why the catalog drops the record at the era's first entry,** and not at `Restart`. A member takes its era from the first
  heartbeat that shows its record. Between those two entries it would take the new era, and skip saves that no record covers.
- **Not taken.** To count a disk that holds its own record: a disk that comes and goes has that, and may lack later entries.
  To save the refill: that needs a new layout of the log, for a moment that ends with the next election.
- **What is left** is D241: a stop within one sync of the withdrawal, or of everybody between a refill and the election.
- **Cost.** One sync on each member for each change of the record. The first fix needs cluster version 6.
- **Tests.** `TestRecordOfAFailedDiskHoldsUpNoMajorityOnceItIsNeedless`, `TestWithdrawnRecordHoldsUpNoMajority`,
  `TestRefilledDiskCountsThoughItsMemberStartsAgain`, and `spec/voids.pml`.
