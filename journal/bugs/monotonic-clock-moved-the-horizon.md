# The leader's monotonic clock moved the horizon

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Every wall clock was right, and the leader's monotonic clock jumped 10 minutes. After a restart of
  the store, timestamps were 4m45s ahead. A restore of an earlier backup then sent them back by 4m18s.
- **Cause.** The *horizon* is the limit on all ceilings, and a backup relies on its moving no faster than the clock. So
  that it still moves after the wall clocks have been set back, each entry adds half of the time that has elapsed. The
  leader's monotonic clock alone measured that.
- **Fix.** Time has elapsed only as far as both that clock and the store's time say so. A stretch of the store's time
  counts once, unless that time falls back by more than a wrong monotonic clock could make it.
- **Cost.** After the wall clocks are set back by under 2.5 s, the horizon stands still for as long. It lies 5 s ahead.
- **Test.** `TestLeadersMonotonicClockDoesNotMoveTheHorizon`.
  The same tester stepped that clock *back* by 80 ms, which wrapped a number and moved the horizon by 1.1 years:
  `TestLeadersMonotonicClockSteppingBackDoesNotMoveTheHorizon`.
- **Attacked.** Another independent tester made both clocks one machine's: two members of three go by the slower wall
  clock, which was the leader's, and then jumped with its monotonic one. A restore went back by 4m15s. Now the latest that
  the time can be must have moved too: `TestSlowLeaderWhoseClocksCatchUpDoesNotMoveTheHorizon`.
  A third let that jump overshoot, so that both bounds moved. No time is now counted across a gap of over 1.5 s between the
  leader's ticks. The same test shows it.
