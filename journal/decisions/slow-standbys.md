# A copy does not wait at a standby that is dead or slow

Date: 2027-01-10

- **Problem.** When a zone was lost beside a sick server, a few calls waited for 300 to 435 ms, in over half of all seeds.
- **Choice.** A tenant asks its other standby at once, if the one that has its copy is ousted, or is slow to say that a failover is
  under way. A detour also goes to the other. There is no new constant.
- **Deciding figure.** `TestZoneLostBesideASickSurvivorCostsLittle` failed 12 of 16 seeds before, and 1 after.

---

Traces of the longest calls had one shape. The tenant's primary was dead and its standby sick, or the other way round, while its second
standby was well and would have answered in 3 ms. The sick server said after 170 ms that the group had no primary. That put the tenant's
timer off, and its queue made the client patient with every server. So the second standby was asked after 300 to 400 ms.

| rules, under seeds 13 to 28 | the mean of the longest waits, ms | failures |
|---|---|---|
| before | 341 | 12 |
| the news moves a copy and a detour; a slow primary's word brings a copy; no late word puts the timer off | 256 | 3 |
| a slow standby's word brings a copy too, and other late words count as before | 231 | 0 |
| **as it is now:** once in a wait, and not while false alarms are common, which [an overload needs](quiet-failovers.md) | 235 | 1 |

The rules were not run one by one. With the second row, two sick servers had a mean of 147 ms against 133, and no failure either way.

A first version judged a reply's lateness against the path's quickest round trip. For a standby's first reply, that is the reply itself.

## Left

The calls that still pass 300 ms stand in two queues in turn, or belong to a client that has met a queue of 300 ms and hears no news.
