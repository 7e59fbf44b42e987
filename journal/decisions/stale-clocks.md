# A restart must not go by an old reading of a clock

Date: 2027-01-05

- **Problem.** One simulated run in 252,000 sent a timestamp back by 50 s, under faults that the guarantees cover.
- **Choice.** A reading of another machine's wall clock lasts 1.5 s, and not 5 s. The leader of a restart
  also forgets all readings when it is elected.
- **Deciding figure.** Two scenarios sent timestamps back under each of three seeds before, and under none of 200 after.

---

Seed 63170007000578, at 32babac, needed four things within half a second.

1. Every wall clock jumped a minute ahead, just as one member was cut off. Timestamps followed the clocks.
2. The second member died, and the third came back with an old disk. So the entries since the jump were lost.
3. The first member's own clock was set back a day.
4. That member led the restart.

The leader had three readings: its own, a day behind; the old disk's, a minute ahead; and the dead member's, from before the
jump. It took the median, which was the dead member's, and so set floors that were a minute too low. The bug is as old as
the rule that a reading lasts 5 s. The model in `spec/disks.pml` did not find it.

The same holds for the servers' clocks. We wrote that case as a second scenario, and it failed too, though no seed had shown it.

| option | verdict |
|---|---|
| A restart counts only the clocks of members that it can reach | Our first idea. It leaves the servers' case open (reasoned) |
| A restart counts only readings that were taken after it began | Closes both, but adds a second kind of reading (reasoned) |
| **Every reading lasts half the longest lease** | Closes both, and removes a number |

A restart that may lack entries already waits 3.3 s from the start of a majority's processes. One of those saved the lost
entries before it started. A reading lasts 1.5 s, and the servers' decision as long again, so whatever the restart reads is
newer than those entries.

The price is reasoned, and not measured. While clocks disagree, a member asks each server every 0.3 s and not every second.
And a restart that loses its servers midway waits for them sooner. In return, the judge's excuse for a dead member's fast
clock shrinks from 5 s to 1.5 s.

The shorter reading laid bare an older bug, in seed 71234500010883. A member whose disk was from before the cluster formed ignored
the servers' clocks, and waited for a day. A silent member's reading had let it through. It now counts the servers
(`TestMemberWhoseDiskIsFromBeforeTheClusterFormedTakes…`).

## The argument had a hole

[An independent check](audit.md#the-last-mends-and-two-older-faults) broke it within the hour. The restart's wait runs on one
member's clock, and a reading ages on another's. A member that froze for 40 s took its readings for new, and sent timestamps
back under 4 seeds of 4. So the second option was needed after all, in a simple form: the leader of a restart forgets every
reading when it is elected (`TestRestartDoesNotGoByClockReadingsFromBeforeItsLeaderFroze`). We kept the shorter reading
too, for the judge's narrower excuse, and did not try the new rule without it.

A second check broke that too. A heartbeat from before the freeze could arrive just after the election, and bring the old reading
back (2 seeds of 12). So a reading now counts only if it answers a message that the leader sent after its election
(`TestRestartDoesNotGoByAClockReadingThatArrives…`). That is the second option in full, which we should have taken at first.
