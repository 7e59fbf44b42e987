# Switching off the rules of the store and the server

Date: 2027-01-05

- **Problem.** The cores of the store, the catalog and the server have many rules that each came with one seed or one
  figure. We wanted 150 lines fewer, and guessed that later work had made a good part of those rules needless.
- **Choice.** We switched off 22 rules, and deleted two. That is about 30 lines. The guess was wrong.
- **Deciding figure.** The likeliest rule to go passed its stories under 24 seeds of 24. But those stories fix the
  lease. With the default, adaptive lease, they had 26 needless failovers without the rule, and 4 with it.

---

All figures are from the simulator or from a test's model.

## What went

**The refusal of one shed request in 64.** A datagram whose requests are all shed now never gets a reply, so the shedder
only says yes or no. A shed request is still refused in a datagram that is answered anyway, and on a connection. In the
model of `shed_test.go`, one tenant floods a server, beside others that use 0.3 of its capacity:

| the flood, in capacities | share of capacity served, before | after | share of the others' requests served, before | after |
|---|---|---|---|---|
| 2 | 0.79 | 0.81 | 0.999 | 0.996 |
| 4 | 0.55 | 0.60 | 1.000 | 1.000 |
| 8 | 0.38 | 0.41 | 0.71 | 0.76 |
| 12 | 0.37 | 0.40 | 0.48 | 0.52 |

The price is that the flooding tenant's clients hear less. At twice the capacity they have replies to 26% of the
requests, as before, and at eight times to 2.2%, against about 3%. We did not measure this with real clients.

**Forgetting the oldest watched tenant.** A server whose 128 places for watched tenants are full now forgets them all.
An operator who is still looking asks again, and may miss one report of a quiet tenant (reasoned).

## What had to stay

| rule | without it |
|---|---|
| No server is lone for 10 s after two were in trouble | See below |
| A standby whose own grants go missing is slow to claim | The three stories of busy servers failed under 6 seeds of 8, against none |
| A server that is busier than every healthy one is not revoked | With the first rule off too, 8 of 24 runs of those stories failed |
| A member excuses its own stall | A stall of every machine deposed a server under 20 seeds of 20 |
| A new process at an address shows that the old one is silent | A lone server stayed down under 10 seeds of 20. Its test used one of the other ten, and now runs eight |
| A round that asks for no grants misses none | A break of 150 ms caused a failover under 3 seeds of 20 |
| A revoked incarnation is sent no more deltas | A restart of the store sent each of 60 servers 14.2 KB, against 10.6 |
| Claims against a primary that is falling silent are dropped | A group went to a dead standby |
| A link counts as steady only after 1 s | Seven scenarios failed, and in three a lossy leader kept its place |
| A server keeps its upstream during a large delta; old commands are refused as busy; an outage clears a limit's debts | The scenario of each failed |
| A drain looks at the standbys first | A group went to another server than its test demands, and [the cost among 8,192 servers](commands.md) would return |

**The first rule** looked needless, since [its stories](returning-overload.md#deposing-the-overloaded) now pass without
it. So we counted the failovers of servers that were running, in 48 runs for each cell.

| lease | with the rule | without |
|---|---|---|
| fixed at 250 ms, as in the tests | 2 failovers; no run failed | 10; none |
| adaptive | 4; 4 runs failed | 26; 9 |

The four runs that failed with the rule all had a queue of 8 packets, and served every call in time. But 10 s after the
overload, a quarter to a half of the calls still met a full queue. We did not trace that.

## What no scenario needed

Seven more rules failed no scenario that we ran with them off. They come to about 35 lines. We kept them, because the
cause of each is still there, and we found no other rule that covers it.

- A hung leader falls silent. [An audit](audit.md) found it needed at 30% loss.
- A Raft message is dropped if it lags its sender's heartbeats by 1 s.
- An isolated renewal buys at most 1 s of silence.
- A server that has begun no round has not shown that it is ready.
- After trouble that all shared, a server need only be ready for half as long as the best.
- A member whose core has stalled tells servers to choose another upstream.
- A group that is no longer low may ask for another raise at once.

## What we only reasoned about

- **A drain as plain handovers** would save about 15 lines. But it would choose successors when it is planned, so a
  successor's death would fail the drain, and two drains at once could hand groups to each other's servers.
- **An idle member's slower tick** is 12 lines, and takes an idle `tso dev` [from 0.18 of a core to 0.15](lease-cost.md).
