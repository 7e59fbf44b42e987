# A disk that was only slow kept a majority from restarting

Date: 2027-01-10. Found by the test of the fixes to the store (ZB1). It came with [the fix for slow disks](../decisions/slow-disks.md), and was in no release.

- **How it showed.** One disk took 0.8 s a sync while a zone was down. Any time later the other zones lost power, and a different two returned.
  The store waited for an operator.
- **Cause.** The slow member stayed on record as diskless for as long as the zone was down, and only one of its savers had returned.
- **Fix.** It asks only while a failover waits, and goes back to its disk 1.5 s after that. A second failover then needs a second record, and one lost
  append made that late, since its refusal waited for the disk. So such a member sends its refusals at once.
- **What is left.** The same blackout within about five syncs of the failover is D241.
- **Cost.** Between failovers, commits are as slow as that disk, as they were before.
- **Tests.** `TestSlowDiskHoldsUpNoRestartOnceTheFailoverIsOver` and `TestSecondFailoverIsInTimeAtAnyMomentOfTheSlowMembersReturnToItsDisk`.
