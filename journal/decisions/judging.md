# Judging a server by its service

Date: 2027-01-04

- **Problem.** The store had seven rules for judging a server, and still kept one whose link was slow or lossy.
- **Choice.** One measure, the share of a server's renewals that are bad, is compared with the other servers'. A server
  is not replaced if load may be the cause.
- **Deciding figure.** In the simulator, with one lossy server, its group reached a healthy one within 7.4 s of a
  restart, where it had taken up to 23 s. With 15% loss everywhere, 6 runs of 200 replaced a server, against 58.
- **Superseded in part.** A server's load is now [remembered for a few seconds](../bugs/overload-looks-light.md).
  The balancer [no longer hurries](busy-recovery.md#load-returns-gradually) for a returning
  server. After a restart, a vacant group [waits 300 ms](dead-ends.md#the-sums).

---

The store had seven rules for judging a server, each added for one miss, and they still kept a server whose link was slow, or lost
under 22% of its packets. An [adaptive lease](adaptive-lease.md) makes that worse, since it stretches to suit a bad link. It also makes needless failovers
commoner, and each one cost a server its groups for 10 s or more. All figures are from the simulator unless they say otherwise.

## The rules

| | 2a711d3, and until this change | now |
|---|---|---|
| rules that revoke | 5: silent; unready, in a row or on and off; behind; lossy; and looser limits for a crowd | **2**: silent; failing |
| other rules | 2: degraded; falling silent, which drops claims | the same 2 |
| named constants in those rules | 11 | 8 |
| numbers written inline | 3 | 5 |

So the rules fell from seven to four, and the numbers only from 14 to 13. Two of the eight are multiples of a third. The failing rule has two cases, for a lone
server and for shared trouble, and we could not do with one: see the cascade below. Claims are counted on neither side, and keep their four constants.

A renewal crosses a server's link as a request does. So each renewal now says whether that member's grant for a recent round was lost or late, and a member keeps one
moving average for each server: the share of its renewals that were *bad*, for that reason, or because the server could not serve or its view was behind.
Each member judges its own link, so the majority that a revocation needs is also a median: one dead member or one cut link condemns nobody.

We did not use the standbys' evidence, and only reasoned about it. A standby hears of a primary only when clients' calls are already overdue, and an idle server gives none.
Renewals give five samples every few milliseconds, whatever the load. Claims remain for what renewals cannot see: a primary that reaches the store and nobody else.

## One bad link

Nine servers, 4,000 requests/s, ten seeds a cell. The loss and the delay apply each way, with jitter of up to half the delay. Each cell is the longest wait of the
server's tenants in ms, median / worst. The fixed lease of 250 ms stands for an adaptive one on a busy machine. Other tenants waited 2 ms at most throughout.

| loss, delay | fixed lease, before | after | adaptive lease, before | after |
|---|---|---|---|---|
| 5%, 20 ms | 381 / 436, kept | 583 / 1,080, kept | 355 / 420, kept | 329 / 593 |
| 20%, 20 ms | 644 / 780, sometimes kept | 561 / 632 | 237 / 686, sometimes kept | 333 / 483 |
| 50%, 20 ms | 867 / 994 | 577 / 685 | 183 / 617 | 211 / 491 |
| 10%, 50 ms | 858 / 943, kept | 684 / 727 | 250 / 258 | 248 / 274 |
| 10%, 100 ms | 1,007 / 1,049 | 702 / 889 | 251 / 289 | 271 / 296 |
| 50%, 100 ms | 1,077 / 1,130 | 816 / 848 | 201 / 272 | 207 / 271 |
| 50%, 300 ms | 281 / 298 | 280 / 296 | 36 / 40 | 38 / 201 |

"Kept" means that the server still had its groups after 4 s. The client and the lease's estimator changed between the two sets of runs, so only large differences count.
The first row's rise came with the client's slower retries; with the earlier client and the new rules it was 376 / 388. A short lease does most of the work: a delay that appears at once
looks like silence. The new rule matters for loss with little delay, and wherever the lease is long.

On real processes, on a busy shared machine, with nine servers at 5,000 requests/s and eight trials: `tso bench --fault bad-link` (20%, 20 ms) gave 641 / 692 ms, and
`very-bad-link` (30%, 100 ms) gave 305 / 396. Other tenants waited no longer than when steady. **Where the lease is at its cap, the median misses our aim of 500 ms.**

## The seed that stayed open

In seed 40248332457480 at 2a711d3, a restart under a 3 s lease gave a group back to a primary that lost 28% of its messages. We ran that story 400 times for each row, with losses of 20 to 70% and
delays of up to 1 s, and timed how long the group took to reach a healthy server, from the start of the restart. The watch ended at 23 s.

| lossy servers, of four | before: median, 90th percentile, 99th, worst | after |
|---|---|---|
| one | 6.2, 10.1, 19.6, 23 s | 5.2, 6.0, 6.7, 7.4 s |
| two | 6.5, 10.5, 19.2, 23 s | 5.8, 7.1, 8.0, 8.3 s |
| three | 6.9, 13.8, 23, 23 s | 6.2, 7.3, 8.1, 10.2 s |

A lossy primary still serves, by luck: a new client's call took 9.0 s at worst before, and 8.2 s after. While several servers are lossy, a loss of about 16% each way
is tolerated, so one just above that is slow to be found out. Our first version sent the group on to another lossy server that had just registered again, because that incarnation had no bad
record yet. Now a new incarnation counts as degraded until it has shown otherwise.

## Loss everywhere

Averages over a dozen renewals are noisy, and some server is always the worst. So one renewal of the suspect is compared with several in a row of the other server.
Runs of 20 s in which a server was deposed, of 200, with four servers and a 3 s lease:

| on every link to the store | the old rules | three in a row | **six in a row** |
|---|---|---|---|
| 15% lost each way | 58 | 26 | **6** |
| 25% of renewals lost | 1 | 0 | **0** |
| grants up to 2.5 s late | 0 | 4 | **0** |

## The cascade that we built

An overloaded server loses grants just as a bad link does. We expected the comparison to be guard enough, since under overload all servers are bad together. But a server that has just
been revoked is idle, and so is the best in the fleet, and beside it all the others were failing. Six servers, each port 83% busy with a queue of 8 packets; one is paused for 1 s:

| | runs with further revocations | the most in one run |
|---|---|---|
| the old rules, which did not see lost grants | 0 of 10 | 0 |
| shared trouble is given 2 s | 10 of 10 | 14 |
| and must be far worse: a margin of 0.5; or of 0.7 | 9 of 10; 10 of 10 | 12; 9 |
| a margin of 0.2, but no server is revoked that serves more than every healthy one; and the balancer relieves degraded servers | 2 of 10 | 4 |
| **the same with a margin of 0.3**, and a later balancer | **1 of 20** | **1** |

No threshold on the loss was enough. What stopped it is a fact about load: if no healthy server carries as much, load may be the cause, and a revocation cannot help. We then took parts away, in 40 runs
in which all six servers are overloaded for 10 s. The most revocations in a run were 3 as it stands, 7 without the fact about load (at a margin of 0.4), and 5 at a margin of 0.2. At 0.4 the story of the open seed once took 10.07 s;
at 0.3 it passed 930 seeds of 930. Judging a lone server quickly only if no other had failed in the last 4 s, which rows two to four had, gained nothing and is gone.

The quick rule for a lone server has a price. On real processes whose ports were 82% busy, it revoked six times in 3 minutes a server whose queue had been full for a few tenths
of a second. The store cannot tell that from a link that has turned slow and lossy, and sparing servers whose grants had queued spared such a link too.

Claims did the same harm. With all six servers overloaded, standbys took groups from one another until the load was uneven, and 7 to 19 servers were revoked in each of ten runs. A standby whose own
rounds are failing now waits 3 s before it claims, as a congested one does, and the same ten runs had no revocation.

### The cascade came back, in one run of 18

2027-01-05. `TestStallOfOneBusyServerBringsDownNoOther` failed under 11 seeds of 200, one of which CI runs.
The traces showed two causes. A server that had just returned or recovered reported its backlog, and that burst
passed for a rate that a healthy server can bear.
And a standby forgot its own lost grants after 1 s, though it then waits 3 s to claim. The second
column below is the price of each mend: runs of `TestServersThatAreAllLossyButOne…` in which a lossy primary stayed for over 5 s.

| | further revocations | a lossy primary stays |
|---|---|---|
| before | 11 of 200 | 6 of 600 |
| the balancer's averaged rates, in place of the latest report's | 13 of 200 | not run |
| spare a server that was the busiest at any time in the last 2 s | 6 of 300 | 76 of 600 |
| the standby remembers for 3 s | 10 of 300 | 4 of 600 |
| both of those | 1 of 300 | 73 of 600 |
| both, but only if it was the busiest by a fifth | 1 of 300 | 11 of 600 |
| **only a server that has had no trouble for 2 s shows what is bearable** | **7 of 400** | **6 of 600** |
| that, and the standby remembers for 3 s | 3 of 400 | 4 of 600 |

Our first guess, the third row, mended this scenario and broke the other, because among equals each server is now and then
the busiest. The standby's longer memory delays a claim that is due, if the standby was briefly cut off just before, and
`TestMemberThatHasNeverHeardAPrimary…` forbids that. So we took only the row in bold, which adds no state and no number.
It leaves one run in 57 with a needless failover, and we did not trace those seven.

## Coming back

A server used to wait 10 s after a failure, doubled by each further one within ten minutes, and the balancer made 64 handovers a second.

- The first probation is now 0.6 s, and each failure within 30 s of the last probation's end makes it four times as long. A failure during a probation only restarts it. Otherwise a few seconds
  on a bad link, in which a server is revoked again and again, would cost it minutes (reasoned).
- The balancer plans ten times a second while a server is coming back ([no longer](busy-recovery.md#load-returns-gradually)). Its handovers then begin no cooldown: with one, the first of seven servers to return was left with 44 groups, for a share of 33.
- A server that is too weak for its share was deposed before it could report congestion, and was given the same share again, for ever. A second failure now lowers its capacity by a quarter.

Three of nine servers are paused for 10 s, while all are 75% busy. Before, they had no groups for 11 s after their return, and p99 was still 48 ms at 13 s. Now they have their share after 1.2 s. p99 is under 50 ms
at 2.5 s, and normal, 8 ms, at 3.5 s. **That misses our aim of 2 s.** Half a second goes on the packets that had queued for the paused servers, and over a second on the clients' finding their new primaries.
Waiving the probation while the fleet is congested moved the groups 0.7 s sooner, doubled the p99 of the move, and ended no earlier, so we dropped it.

## What else a failover waits for

With 21 servers and an adaptive lease, in 20 trials each 3 s after the last, the longest wait was 62 ms at the median and 85 at worst when the successor died as it took over. For a zone it was 91 and 189, and 101 and 193 with two members, the leader among them.
So the choice of successors adds nothing. The grace during a change's transit stays, though grants no longer wait for the catalog: it is the *server* that cannot renew while it applies a large change.
The 1 s for which a vacant group waits also stays. It applies only when all three of a group's servers are gone, and clients then take a second to ask the store anyway.
