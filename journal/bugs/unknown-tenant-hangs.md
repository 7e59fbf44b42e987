# A call for an unknown tenant hung while the store could not save (RE11)

Date: 2027-01-10. Found by the check of clients' records.

- **How it showed.** A zone was down, and a disk hung 5 s later. Such calls waited until the disk was mended. The
  simulator also showed it with the balancer paused, if nobody else called.
- **Cause.** The answer waited for every saved entry but a raise, and none could be committed. In the first case that was
  the balancer's. In the second it was the raise that resting servers share, which did not count as routine.
- **Fix.** That read has a concern of its own, `reads.Absence`. It waits only for an entry that may create its very tenant,
  or that deals with other cells. If an applied command has yet to make the tenant, any entry may, so it passes over none.
  The shared raise is routine for every read.
- **What must wait.** A tenant whose own creation is stuck. No member can tell whether a clone of the leader has committed
  that entry. An operator's read of the whole catalog waits for the same reason.
- **Cost.** None. No format changes.
- **Tests.** `TestTenantIsCalledUnknownThoughADiskFailsAfterAZoneIsLost`,
  `TestTenantIsCalledUnknownBehindAnyEntryThatCannotBeSaved`, and for the guard
  `TestReadOfAnAbsenceWaitsOnlyForEntriesThatMayCreateItsTenant`, with two planted bugs.
