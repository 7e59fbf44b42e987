# A member's step follows what it changes, and servers share entries

Date: 2027-01-10

- **Problem.** At [the target's counts](where-the-time-goes.md#the-targets-counts) a member's lock was the limit. With 1,000 real
  servers, replaying the log after a blackout was one step of 4 to 5 s, and the leader made 1,000 entries a second with no fault.
- **Choice.** Servers' raises and confirmations of seals share entries. Passes over the transfers, the reads and the servers are made
  only when something has changed that they could find. A restart's election does not wait for a leader that never was.
- **Deciding figure.** With 600 simulated servers, 1,000 creations and deletions a second take 850 entries in 4 s, from 6,786.

## Each change by itself

These are Go benchmarks on four shared cores, one run each, so they show sizes and not small gains.

| change | benchmark | before | after |
|---|---|---|---|
| No pass over the transfers after a raise, once a pass has found nothing to do | `BenchmarkQueue`, a raise beside 400 or 4,000 handovers | 264 and 293 µs | 19 and 26 µs |
| No table of reservations unless a transfer can be sealed, and one table for three | the same, 50 confirmations | 8.3 and 28 ms | 2.9 and 19 ms |
| After a message, no read is judged behind a waiting one; a tick judges all | `BenchmarkReply`, 1,024 waiting | 126 µs | 11 µs |
| The store's time takes no allocation | `BenchmarkTime`; `BenchmarkEmptyStep` | 478; 524 ns | 133; 320 ns |
| Medians of the fleet are selected, not sorted | `BenchmarkJudge`, 1,000 servers | 291 µs | 246 µs |
| Encoded deltas are joined without being parsed again | `BenchmarkJoinDeltas`, 100 deltas | 556 µs | 213 µs |
| A new server gets a fresh view once the deltas outweigh the cached one | `BenchmarkCost`, a zone's return among 60 and 600 servers, in simulated time | 1,047 and 6,735 ms | 6 and 6 ms |

The 19 µs are mostly the first of 20 raises, which still makes a pass. The last row's gain is so large because the simulator reorders
the many messages of a long history, and TCP does not. Three more costs showed only in profiles of 1,000 real servers, and were not timed again
by themselves: each mark in a restart sorted all servers (19% of the lock), each request for a cluster by name sorted seven lists (26%), and the
members' distance took time by the square of the suspects.

A pass that finds nothing begins a *lull*, which is not saved. So members that differ in it must not differ in their catalogs. The catalog's tests
now apply every command in a lull to a copy that knows of none. A fuzz seed found that a command with two fields passed for a raise.

## Shared entries

While one entry of raises or confirmations is on its way through the log, the leader holds later ones for the next, for a tick at most.
Neither kind changes a primary or a seal, so the entry does what several would, and no model changes.

| 600 simulated servers | before | after |
|---|---|---|
| entries in 9 s at rest; the busiest member's cores | 5,400; 0.18 | 27; 0.11 to 0.16 |
| entries in 4 s of churn; cores | 6,786; 0.74 | 850; 0.52 |

The servers raise in step there, since one `init` gave them all their groups. Out of step they make up to two entries a tick.
**The aim of 0.3 cores is missed.** Each figure is one run on shared cores, and includes the other changes above. A run with the churn just after a restart,
beside other work, gave 0.74 again. We had blamed the entries, and they were a third at most. Of the rest, a quarter each is the catalog's own work and
the renewals with their briefs, which are encoded for each server. A fifth is the detector's tick, which churn does not cause.

**Not taken.** To hold a proposal until the last entry has been applied, with no limit, would add a sync to each transfer on slow disks.
Registrations do not share entries: one's delta assumes that it is alone in its entry.

## The wait before a restart

We expected a second of needless waiting. There were 0.5 s of listening and 0.2 s of an election's timeout.

- **The listening stays.** `spec/starts.pml` finds a wrong answer unless a restart waits while it hears a witness. It has no time, and the half
  second is what makes a running witness a heard one. It could end once every listed server has spoken. But an old disk does not list the servers that came
  later, and those are the best witnesses. Nor would all of 1,000 ever have spoken.
- **The timeout is gone,** once every member has entered the same era. With fewer, a latecomer would take a later era and undo the election.
  A first version did not ask that the connections be prompt, and failed `TestRestartEndsThoughTCPIsLateBesidePromptUDP`.
  The median restart of six simulated members fell from 719 to 550 ms, and that of four from 733 to 568, in 30 seeds each.

## On real processes

Nine servers, 100,000 groups and 10 million tenants, on 32 quiet cores: `experiments/scale`, three runs in turn. The later commit has other changes too.

| longest wait, ms | bdc97298 | 52cc29cb | aim |
|---|---|---|---|
| a blackout of 1 s | 2,459, 2,446, 2,543 | 2,437, 2,270, 2,341 | 3,000 |
| a killed server | 122, 106, 130 | 110, 103, 111 | **60** |

In five of the six runs the dismissal began only after 60 to 70 ms, which is untraced. The case of 10 million random IDs gave no figure: neither build had
created them in the 45 s that we allowed, and both changed their leader 20 to 30 times meanwhile. So its blackout, last timed at 3.1 to 3.2 s, is not shown to meet the aim.

## What stands in the way

- **A blackout** is now mostly the members' load. Half of that is `owners.Table.Lists`, which inverts the table of tenants.
- **A failover of 11,000 groups** spends 18 ms in naming successors, a third of it in the index of groups by primary, and 6 ms in encoding and decoding.
  Nothing was changed there.
- **The balancer's round** is still one step, and **reports** still list every group. `Planner.Report` is 7% of a member's time at 1,000 servers,
  and half of that is looking up the tenants that a report names.
- **A confirmation of seals** still passes over the sealed transfers, at 0.4 ms with 4,000 queued. Sharing makes such entries fewer.
