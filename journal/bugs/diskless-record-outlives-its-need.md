# The record of a failed disk outlives its need

Date: 2027-01-10. Found by [the judge of hung disks](../decisions/hung-disk-judge.md), and first counted under the limit D241.
**Open:** it is KN26 in the known issues.

- **How it showed.** Under `--failed-disk`, 3 of the first 379 seeds of release 0.4.0 left a majority waiting for an operator.
  With this round's first fixes, seed 676 was the first to do so.
- **Cause.** A restart heeds the record though a later era has had a leader. And only memory holds that a disk was refilled.
- **A possible fix,** not made. Let a restart void the record, and save the refill. That needs a model and a gate.
- **Test,** marked as expected to fail. `TestRecordOfAFailedDiskHoldsUpNoMajorityOnceItIsNeedless`.
