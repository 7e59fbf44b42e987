# Ceilings may not outrun the clock

**Problem.** A restart from old disks lifts every floor past what lost entries can have allowed. We bounded that by
the highest known ceiling plus the time that had passed, believing that `advance` was the only jump that a clock
cannot bound. A review of the catalog showed otherwise, by losing ten seconds of log in a test:

| in the lost ten seconds | the restart's floor was |
|---|---|
| one tenant moved 200 times a second (each carry adds 8 ms) | 4 s too low |
| a group counted at twice real time (8,000 `Reserve(65536)` a second) | 8 s too low |

Working on the fix showed a third way: a lost *restart*, whose own slack is a jump.

**Options** (reasoned).

1. Write it down as a limit. It needs an old disk and every witness gone. But it is a wrong answer under load alone.
2. Lift by a multiple of the time passed. A day's blackout would then put timestamps days ahead, for good.
3. Make the belief true: a *horizon* in the catalog caps every ceiling, and moves as fast as the clock.

We chose 3. The cost is that the group that is furthest ahead cannot, after a burst of 2 s, count faster than
262 million values a second, which is the rate at which the format itself keeps time. A restart lifts floors past
the horizon without moving it, so restarts do not add up. `TestLostEntriesCannotOutrunTheRestartThatFollowsThem`
holds all three cases.
