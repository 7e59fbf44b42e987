# Fair shares and limits

Date: 2027-01-04

- **Problem.** A group's tenants share one counter, so one greedy tenant could drag its neighbours 5 s ahead of real
  time, and keep them waiting.
- **Choice.** A tenant may take only a share of what its group has left of a budget. An operator can also set a limit
  for a tenant.
- **Deciding figure.** The neighbour's longest wait fell from as much as 9,306 ms to 24 at most, and its lead on real
  time from 5 s to under 40 ms. The alternatives were only reasoned.

---

A group's tenants share one counter, which the clock moves by 262 million values a second. Four thousand requests of the largest size
take as many. A review found that one tenant, or anyone who replays one of its datagrams, could so drag its neighbours to the horizon, 5 s
ahead, and then keep them waiting at the ceiling. The shedder did not notice, because it counts requests and the server was far from busy.

**The rule.** A tenant's share of recent values is a quarter of what its group has left of a fixed budget. The budget is 200 ms of the counter, and
what has been taken is halved every 250 ms. So a group never gets more than 300 ms of the counter at once, and then 0.4 of the clock's speed. That bounds the
drag, and any lead that a failover gave must shrink. The same rule is applied to the room below the ceiling, where a share is four times what is left.
This is the "dynamic threshold" by which switches share buffers (Choudhury and Hahne, 1998). It needs no count of active tenants, and no queue.

We only reasoned about these alternatives:

| option | why not |
|---|---|
| a counter for each tenant | The ceiling belongs to the group, so a greedy tenant would still raise it, and the next failover would drag the rest. |
| one rate limit for the group | It bounds the drag, but the greedy tenant takes every token, and its neighbours wait. |
| an equal, fixed share | In a group of 250,000, each tenant would get 420 values a second. |
| fair queueing of parked requests | A flood fills the lists that other tenants' requests need. A refusal holds no memory. |

**Measured** on real processes, with four cores of a heavily loaded machine and 2 s for each cell. "Before" is one run with the rule switched off, under a lease of 3 s;
"after" is the worse of two runs under the default lease. With no attack the longest wait was 1 to 3 ms. No group changed hands, and no process passed 31 MiB with the rule on.

| the greedy tenant asks by | the neighbour's longest wait, before | after | its lead, before | after |
|---|---|---|---|---|
| datagrams | 2,942 ms | 3 ms | 4.99 s | 37 ms |
| datagrams, through forwarders | 2,038 | 12 | 4.98 | 16 |
| one replayed, encrypted datagram | 9,306 | 4 | 5.00 | 33 |
| the same, through forwarders | 2,070 | 9 | 4.95 | 16 |
| a stream | 3 | 10 | 5.00 | 39 |
| streams, through forwarders | 8 | 9 | 4.99 | 16 |
| HTTP | 7 | 11 | 1.72 | 9 |
| HTTP, through forwarders | 8 | 24 | 2.77 | 7 |

Under a flood at every server, in the 2 s after a failover, the neighbour waited 4 and 8 ms. After a restart of the store it waited 5 to 12 ms in 8 runs of 12, and 203 to 406 ms in
the others. In the three of those whose failovers we counted, the starved machine had failed servers over again. We did not separate that wait from another cause: a failover in the second after a restart
leaves a group only 1,024 values, which a greedy tenant can mostly take. In the simulator, where nothing is starved, the neighbour waited under 1 ms after a failover, a restart, and
twenty handovers; beside nineteen greedy tenants it was 165 ms ahead.

A request costs the server's core 102 ns where it cost 89, with or without a limit on another tenant, and 115 ns under a limit of its own (medians of five runs on that machine).
A whole request costs about 13,000 ns. Nothing is allocated, and tenants are counted singly only once their group takes about three million values a second.

**Wrong guesses.**

- The first rule let a tenant take as much as was left. Nineteen tenants that asked one after another then left nothing, since each took half of the rest. With a quarter they leave 1.4%.
- That rule also gave one tenant only half the room after a restart, which failed an older test in which a lone tenant needs 6.5 of the 8.4 million values. Hence the looser share of the room.
- We expected equal shares. They are equal within 10% when the tenants' requests interleave. If each takes all it can before the next asks, the first of 19 gets eight times as much as the last.

**What is left.** Some dozens of greedy tenants in one group can empty the budget until the next halving. Their neighbours wait then, but the bound on the lead holds for any number.

## Limits

An operator's limit uses the same place in `issue`, the same refusal, the same pause in the client and the same report. Only the counter differs. A count that halves would
forgive a debt too quickly: under 100 values a second, a request for 65,536 would pass about every 3 s. So a limit is a leaky bucket, which may go into debt, because a combined request can be larger than any bucket.

That debt once refused a tenant at half its limit for up to 74 s after an outage. Unused values are now kept for 10 minutes (2027-01-05). We reasoned that a cap on the debt
would not help many clients with a small backlog each, and that credit for a primary's own downtime would miss clients that were cut off from it.

A forwarder says how many requests it has combined, or a limit on requests would not hold behind a load balancer. It passes a refusal on at once. If it paused as
a client does, it would gather callers for 200 ms and then have them all served by one request.

The refusal is 503 or `UNAVAILABLE`, like every other, and not 429: clients that already retry need no new case.

## Gaps

The gap between two of a tenant's timestamps shows what its neighbours took. Random gaps would only add noise, which an observer can average away. A counter for each tenant
would close the leak, but costs a lookup and a record for every tenant, on the one path that must be beyond doubt. We left it, and [threat-model.md](../../docs/threat-model.md) gives the remedy.
