# A group that was ahead of real time ran short of room, and its tenants were throttled

Date: 2027-01-05. Found by a sweep of the simulator's seeds.

- **How it showed.** Two scenarios failed under about one value of `-sim.seed` in a hundred. Calls waited up to 400 ms
  after `init` or a restart, with no fault but a stall of 100 ms.
- **Cause.** A group that is ahead of real time has only its reserve between its last value and its ceiling. Some of the
  scenarios' calls are for 65,536 values, and after a stall each copy of such a request takes as many. Four things made
  the room run out, or the wait long:
  1. The reserve was sized at every raise, as if a second had passed. So early raises halved it when it was needed most.
  2. A group that was still low after a raise was taken to be at the horizon, and did not ask again for 100 ms.
  3. A tenant that lacked only room was throttled as a greedy one, and its clients paused for 200 ms.
  4. In the second after a restart no ceiling could rise beyond 32 ms of values, which 128 such copies used up.
- **Fix.** The reserve grows with each value issued, and shrinks only at routine raises. A group is at the horizon only
  if it got less than it asked for. A request that lacks only room is parked until the ceiling rises. The room after a
  restart is 120 ms, within the 500 ms that `spec/horizon.pml` checks, and the most that the 15 s of a restore allow.
- **Cost.** A busy group that is ahead of real time asks for an early raise sooner. A restart can put timestamps up to
  88 ms further ahead. The catalog's rules have changed.
- **Tests.** `TestGroupAsksForRoomAsSoonAsItIsBusyAndEarlyRaisesDoNotShrinkIt` and
  `TestTenantThatLacksOnlyRoomIsNotCalledGreedy`. `TestMemberWithASlowDiskDoesNotRestartTheStoreASecondTime` now passes
  under 3,000 values of `-sim.seed`; without the second fix it failed under 5 of 2,000, and without the fourth under 2
  of 1,000. `TestShortStallsAndSlowDisksCauseNoFailover` passes under 400.
