# Clocks that jumped dragged every tenant ahead

Date: 2027-01-09. Found by an independent review of the known issues (J2), which also refuted the argument for R82.

- **How it showed.** Four of six members were a year fast for one second, and timestamps stayed a year ahead. With a
  member down, half of the clocks were enough.
- **Cause.** The store's time was the median of the clocks as they read, though some had just jumped and others not.
- **Fix.** Members measure each wall clock against its own machine's monotonic clock, and are
  [slow to follow a jump](../decisions/clock-jumps.md).
- **Cost.** A jump of over 5 s that all share pauses service for 1.5 s. If slow clocks are put right on the members
  alone, timestamps stay behind until most servers' are too. A correction by over 30 days is followed after 10 minutes.
- **What is left.** A lasting jump that most members and most servers share looks like a thaw. A member that starts
  after a jump has not seen it, and nobody sees a drift.
- **Tests.** `TestOneSecondOfAWrongTimeSourceLeavesNoTenantAhead`, `TestHalfOfTheClocksDragNothingWhileAMemberIsDown`,
  `TestClocksThatJumpDragNoTimestampsAlong`, `TestTimestampsFollowClocksThatJumpToTheRightTime`, and the outside check's
  `clock-wrong-source`.
