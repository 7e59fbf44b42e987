# A large fleet's own remedies kept its members full after a blackout

Date: 2027-01-10. Found by [the runs on many machines](../decisions/largest-fleet.md) (P350), and by the test of overloads and sizes (LI2).

- **How it showed.** 1,000 servers were served 6 to 35 s after a blackout's end. With 290 servers and members of half a core, the median wait
  stayed at 20 ms, where it had been 1 to 9.
- **Cause.** Routine raises kept the leader committing without a pause. Each registration was an entry, a delta to every server and a mark from
  every server. And the wait for a handshake was taken for blocked UDP.
- **Fix, and cost.** [The decision](../decisions/fleets-budget.md) has both.
- **Tests.** `TestThousandServersAreBackWithinTenSecondsOfABlackout` failed without the fix under each of four seeds. The other scenarios in
  `internal/lab/sim/fleets` cover smaller members, and each budget. Also `TestWaitForAHandshakeDrawsNoCopies`,
  `TestServersThatRegisterInOneEntryEachTakeBackTheirGroupsInEveryView` and `TestAdoptionReachesEveryViewWithoutTheGroupsRecords`.
- **What the fix brought.** Servers that register in one entry renewed in step, and `TestLargeFleetDoesNotRestInStepAfterAnInit` failed under one
  seed of 20. Once a fleet is so large that every rest is the longest, nothing had moved them apart. Each now draws a phase.
