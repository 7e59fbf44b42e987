# A paused host sent a Go client's timestamps back

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** A host that ran a client and its primary was paused for 4 s, clocks included. The client's next
  timestamp was 3 to 6 s below one that the successor had issued. Equal freezes at different times did the same, and so
  did clocks that ran 15% wrong, a fast clock that then froze, and a server that was restored within its lease.
- **Cause.** By default the primary answered from its lease, and the client could only compare that clock with its own.
- **Fix.** Every request waits for a round of renewals that began after it arrived. Leased requests and anchors are
  deleted. Nothing cheaper is safe: pause all who take part in a call, with their clocks. If a majority and one server
  are left, they must serve the tenant, and the paused ones cannot tell that they have.
- **Tests.** `wrong_clocks_test.go` and `wild_clocks_test.go` in the simulator, whose seeded runs now draw any freeze;
  `TestPausedHostOfAGoClientAndItsPrimarySendsNothingBack` on real processes.
- **Seen to fail.** With requests answered from the lease again, `TestServerRestoredWithinTheReplyWindowRepeatsNothing`
  gets a duplicate, and `TestOldDisksWaitOutALeaseThatTheyNeverKnew` goes back 5 s. That is a planted bug.

## What it costs

An independent check measured a prototype at 100,000 requests a second. The median wait rose from 0.6 to 1.3 ms, and a
failover from 37 to 45 ms. A request's CPU rose from 35 to 86 µs in the servers, and from 8 to 40 µs in the store. An
outage of the store stops callers at once, where a lease gave them 30 to 250 ms. A round that loses its majority holds
its requests until the next routine one. In a flood the queue is now in the replies, so the shedder counts those too.

The store's load is bounded. Each server keeps to its share of 40,000 renewals a second for each member, where a grant
path can answer about 90,000. That adds up to 1.5 ms to a request among 60 busy servers, and 15 ms among 600.
`TestBusyFleetKeepsItsLeasesAndItsShareOfRenewals` runs both fleets. So did `tso-lab bench leases`, on four real
members for 3 s, without TLS and under the shortest leases: 39,600 and 39,900 renewals a second, a third of a core for
each member, and no lapse.

Commit 63b5795, which also had a fourth member, then ran in turn with e69f4ed at that rate. A dagger (†) marks a run in
which the host withheld a quarter of the CPU. No answer was wrong, no call went unanswered, and no failover was
needless. [earlier-figures.md](../earlier-figures.md#what-safety-cost) has the method, and the series of a later build.

| | e69f4ed, three members | 63b5795, four members |
|---|---|---|
| median wait, ms | 0.65, 0.64, 3.1† | 1.6, 1.5, 1.5 |
| p99, ms | 3.5, 3.2, 25† | 4.7, 4.2, 4.7 |
| under TLS: median wait, ms | 0.81, 0.65, 2.8† | 1.6, 1.6, 2.3 |
| under TLS: p99, ms | 4.3, 3.2, 1,772† | 4.3, 4.3, 12 |
| CPU a request in servers, µs | 39, 37, 36† | 82, 83, 81 |
| in the store | 5.5, 5.4, 5.6† | 31, 32, 31 |
| in clients, with the load generator | 94, 94, 96† | 93, 94, 92 |
| 120 primaries killed: longest wait in the median of 5 trials, ms | 39, 42, 102† | 49, 59, 50 |
| in the worst trial | 72, 47, 180† | 54, 113, 58 |

## Tests that had to change

- Tests that a lease ends before its successor serves used to ask the old primary, which now never answers. They ask it
  whether it is ready.
- Two tests demanded that callers not wait for the store. They now bound the wait by the round trips to it.
- The quiet fleet's queues no longer drained, which was [another bug](short-queues.md).

**Attacked.** An independent check found no wrong answer by reading how values that are taken early meet seals, offsets,
revocations and forwarding. It went through the replaced tests, and made the quiet fleet's ports pay for every grant
again, as they did before.
