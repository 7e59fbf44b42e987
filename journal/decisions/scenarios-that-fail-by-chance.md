# Scenarios that still fail under some seeds

Date: 2027-01-05

CI runs the simulator's scenarios under `-sim.seed` 1 to 4, and nearly any change to a core reshuffles them. These
failed under other values at de68d3d. Each misses a limit that is far tighter than the promises, and none breaks one.

| scenario | fails | seed | what happens |
|---|---|---|---|
| `TestServersThatAreAllLossyButOneAreReplacedInTime` | 1 of 300 | 34 | A group is on a lossy server after 5 s |
| `TestServerThatWasDelayedTwoLeasesAgo...` | 1 of 300 | 176 | [The server inherits no group](../bugs/slow-recovery-from-a-stall.md) |

Two more had one cause, which is [mended](../bugs/short-of-room.md). So is
[that of `TestStallOfOneBusyServerBringsDownNoOther`](../bugs/all-servers-at-their-limit.md).
