# Overload waits in the client

Date: 2027-01-04

- **Problem.** An overload outlived its cause. Its queue stood in the network, where no server could shed it, and
  clients' retries made it longer.
- **Choice.** A client that sees a queue leaves gaps between a tenant's requests, so that waiting calls share one.
- **Deciding figure.** With a zone lost at 420,000 requests a second, the longest wait fell from 8.4 to 1.5 s, and
  unanswered calls from 50,419 to none.
- **Superseded.** The idea of a gap remains, but this client was replaced by [one request path](request-path.md) and
  [one retry budget](retry-budget.md). Clients [no longer report queues](end-to-end.md#what-went) to servers.

---

At a third of the peak a lost zone overloaded the other two, and the overload outlived it: messages a request
doubled, leases lapsed, and waits reached 15 s ([peak.md](peak.md)).

## Where the queue is (measured)

We offered one 4-core VM's echo server more than it could carry, from six others, with no retries. It answered a flat 160,000 a
second. Its socket never overflowed: the queue was in the network, one for each peer, and up to four seconds long. Some peers kept
5 ms while others starved. So a server can neither shed such a queue nor rely on seeing it, and a retry only stands behind its original.

We had been about to have servers slow their clients down when promises came late. That measurement ended it, unbuilt. Only the client sees this queue.

## A simulator that can be overloaded

Its machines had been infinitely fast. Now one can have a capacity and a queue (`internal/lab/sim/capacity.go`). With 30 servers, and 200
clients that ask each about as often as at the peak, the old client collapsed at once, and for good. That happened even with the survivors
of a zone at 90% on average. A simulated message takes a hundred times as long as a real one, so the model is the more easily tipped over.

Three things fed it. A timeout of 10 ms, shared by all servers, took every queue for a loss. Each retry brought a copy to a standby, and
then a relay. And a retry that was answered earned four more, so the budget grew fastest when half were lost.

## What we tried

A zone is lost for 10 to 12 s, with servers 75% busy before and a queue of 100 ms, or of 4 s in the last column. One seed each. The
model was refined between rows (9 servers in the first three, 30 after), so read the trend and not the digits.

| | longest wait, s | messages a request | recovers | longest with a 4 s queue |
|---|---|---|---|---|
| before | 8.9 | 2.2 to 2.4 | no | over 15 |
| a timeout for each server, and copies only after 50 ms | 9.4 | 1.8 to 2.1 | no | |
| and a retry earns only itself back | over 15 | 1.2 to 1.4 | no | |
| a gap between a tenant's requests, doubled at each slow reply (85% busy) | 3.4 | 0.8 to 1.0 | no | 10.1 |
| the gap in proportion to the delay (85% busy) | 2.3 | 0.8 | no | 6.8 |
| and relays that live 1 s, and few early retries | 4.8 | 0.9 to 1.2 | partly | 2.1 |
| calls *gather* for the gap, rather than follow the last request by it | 2.0 | 0.9 to 1.1 | partly | 2.1 |
| **shipped**: and one request at a time, with no retry while earlier ones are being answered | 1.4 | 0.9 to 1.1 | partly | 3.8 |

"Partly" means a median of 6 ms and a p99 of 200 ms at the end, with the balancer still at work.

- **Fewer retries alone made waits longer.** That was the fix we had planned. Load still exceeded capacity, and the unlucky waited 2 s a try.
  Something had to take *first* attempts away, and calls that share a request are the only thing that can.
- **Claims were half of it.** A relay that came back after 300 ms counted as silence, so standbys took groups from busy primaries. Each
  claim put its victim on probation, and the balancer then left it alone. A relay is now of use for a second.
- **Replies say how long the server held the request**, or a lapse or a failover would pass for a queue.
- **We made two bugs on the way**, which the stories caught: a tenant with no timer, and one whose newer calls kept putting off its retry.

## On machines

Six 4-core servers in three zones, eight client VMs, Zipf 0.7. One zone is killed for 10 s. One run a row, old and new alternately.

| offered | client | steady p99, ms | with the zone gone: p50, p99, longest, ms | at the end, p99 | needless failovers | unanswered |
|---|---|---|---|---|---|---|
| 420,000/s | old | 30 | 774, 4,016, 8,364 | 13,510 | 3 | 50,419 |
| | **new** | 20 | 9, 185, 1,450 | 28 | 0 | 0 |
| 600,000/s, too much even before | old | 7,366 | 1,247, 9,148, over 15,000 | over 15,000 | 17 | 207,115 |
| | new, without the last row above | 1,194 | 220, 4,988, over 15,000 | 2,840 | 0 | 20 |
| | **new** | 404 | 46, 4,776, 8,530 | 387 | 0 | 0 |

The load and the servers ended together, so the old rows' unanswered calls include their backlog. At 330,000/s p99 was 23 and 17 ms,
against the old client's 16 and 19 and the echo floor's 21 and 17. A threshold of 40 ms gave 17 and 17. Extra messages fell from 3.2% to 1.8%.

## Many quiet clients

The [audit](audit.md#overload) then broke it, with 300 clients of 12 calls a second each, and servers limited to 845 packets a second. A client
that quiet learns slowly, and what its budget earned by time alone was as much as its whole load. Each row adds to the last, and is one run.

| | excess dropped at the socket | promises share a 50 ms queue: longest wait; normal again |
|---|---|---|
| as above | never normal again | 11.9 s; not in 30 s |
| while losses are common, no copies to standbys for 800 ms | normal in 13 s | 9.2 s; not in 30 s |
| the gap is at least what a loss cost, and a paced request is not relayed | 14 s | 5.9 s; not in 30 s |
| early retries are hardly earned by time; anchors are refreshed at random times | 14 s | 6.4 s; not in 30 s |
| a primary refuses a relay in 300 ms, even one that waits for a round | | 6.1 s; **27 s** |

Ten of those seconds are a returning server's probation. The last column passed narrowly, and [failed in later runs](audit.md#fourth-round). When groups move back, each client needs a redirect and a new
anchor, and at this small scale the renewal rounds for those are a large part of a server's packets. So the return itself overloads them for a few seconds.
Forbidding early retries altogether while losses are common made no difference that we could see.

Every client used to refresh its anchors 56 s after it began, all together. We found that because a recovered cluster collapsed again at that second.

## Machines differ

At the peak, equal rates left some servers' VMs saturated and others 50% idle. So paced requests now say so, and a server that gets many is
given less (`internal/core/placement/capacity.go`). In the simulator, a server with three quarters of the capacity that it needs is relieved within 20 s.

- First we added ballast for each report of strain. After a zone's return the survivors all had it, and the newcomers were overloaded in turn.
  A remembered *rate* stops mattering as soon as there is room.
- A rate learnt while everyone was overloaded was far too low, and kept two of six servers half empty. Now nothing is learnt then.

## A review

A second person read the client, and timed the simulator's recoveries ([simulator.md](simulator.md#the-clients-part-in-the-tail)).
No lane can be left without a timer, and "ask after the call" holds. These were real, and each has a test that failed before:

| fault | now |
|---|---|
| A refused call was never asked for again while its tenant's later calls kept succeeding | The timer follows the oldest call, not the oldest request |
| A tenant that found its group asked again for all its waiting neighbours: 20,300 requests for 200 | Only a new primary does that |
| 5,000 waiting tenants made 5,000 ticks, each through all of them | Ticks are a microsecond a tenant apart |
| A timeout of 2 s outlived its queue, and then held up a failover | A queue is forgotten after 3 s without news |
| Calls too large to share a request gathered all the same | They do not |
| A primary that served others, but lost one tenant's requests, was never passed by | After a second that tenant is relayed, and ignores the gap |
| A tenant that had left a dead group shared four questions a second to the store with hundreds that stayed | Each asks once when the store shows a change |

We first halved the gap and timeout for each second without news. That raised p99 under overload from about 500 to 650 ms where clients have
many tenants, on each of three seeds. Forgetting after 3 s does not. With a 4 s queue, losing a zone also costs a sound server its lease in 2 of 12 seeds; it was 5 before.

### When the store restarts

All members lose power, and 12 servers of limited capacity stay up. One seed each; before and after the review.
Messages are requests plus relays, for each call.

| clients, and calls a second each | outage; servers busy | messages in it | in the next 2 s | and the next 3 | median wait after the store starts, s |
|---|---|---|---|---|---|
| 30, 200 | 5 s; 30% | 2.8, 1.6 | 2.3, 3.2 | 1.0, 1.1 | 1.3, **1.6** |
| 300, 20 | 3 s; 50% | 5.7, 3.3 | 4.7, 3.3 | 2.6, 1.9 | 3.4, 2.4 |
| 600, 10 | 3 s; 30% | 6.3, 4.7 | 5.9, 3.6 | 2.4, 1.5 | 2.8, 2.0 |
| 1,500, 1 | 3 s; no limit | 20.6, 15.1 | 24.7, 16.8 | 1.8, 1.3 | 0.9, 0.8 |
| 1,500, 1 | 3 s; 10% | 12.5, 11.1 | 17.0, 17.5 | 7.3, 8.3 | 3.0, 2.9 |
| 1,500, 1 | 2 s; 30% | 9.7, 8.9 | 23.0, 18.6 | 33.6, 24.5 | **neither recovers in 15 s** |

The budget now counts messages and not retries. No retry is free while no server serves. A primary that refuses is not asked through a relay too,
and a refused relay is held no longer than any request. At most two of the store's members are asked at once, where it was all that were silent.
The busiest clients recover a little later for it; we did not find out why.

**The last row is open.** A client that calls once a second earns ten retries in that time. Cutting what it can save from 64 to 24 did not help.
We reason that it would take about two messages a second a client, which is too few to keep the 10 s when several things fail in turn.

## What it costs (simulated)

| | old | new |
|---|---|---|
| 1% loss, or 25 ms of jitter: p99 | 12, 33 ms | the same |
| 15% loss each way: p99 | 66 ms | 352 ms |
| the round trip rises from 2 to 80 ms, and stays: median over the next 10 s | 80 ms | 186 ms |

A longer path looks like a queue until the client has got used to it, at 2 ms a second.

**What it cannot do.** Calls share a request only if they are for one tenant. Where each client asks for each tenant once in several seconds,
there is nothing to share: with the survivors at 112%, waits passed 10 s. At 90% they stayed under 2 s.
