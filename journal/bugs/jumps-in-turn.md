# One member's history defeated the rule against jumps

Date: 2027-01-09. Found by an independent test of [that rule](clocks-that-jumped.md) on real processes (XT1 to XT3).

- **How it showed.** Most members' clocks jumped by an hour, and timestamps followed for good though other clocks were
  right. It took the restart of a right member, or a first clock to jump that had been 2 s slow. If one clock jumped
  2 s before all the rest, there was no wait.
- **Cause.** The old time and the moment of the jump were worked out from the one member that had jumped first. A clock
  that nobody had seen jump counted as proof of the new time.
- **Fix.** Each member [carries the store's last time forward](../decisions/clock-jumps.md#where-the-old-time-comes-from),
  and tells it to members that start or thaw. The waits begin when no clock opposes the median any more. Only a clock
  that has shown the store's time, and has not jumped since, proves a new time.
- **Cost.** Heartbeats have one more field while a jump is in doubt. If slow members are put right before the servers,
  service pauses for 1.5 s when the servers are.
- **What is left.** See J2 in [the known issues](../../docs/known-issues.md).
- **Test.** `TestClocksThatJumpInTurnDragNoTimestampsAlong`. All six of its cases failed before.
