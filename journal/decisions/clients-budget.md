# What a client's remedies cost, and the tail at a weak server

Date: 2027-01-10

- **Problem.** On shared machines, p99 was three times an echo's and the longest wait four times. And a repeat costs a server as much as
  its original, which was thought to keep overloads going (P160).
- **Choice.** Neither pacing nor repeats change. Three changes were built, and all lost. Fewer acknowledgements [starved clients with small
  datagrams](../bugs/small-datagrams-went-unacknowledged.md). A gap that follows one late reply took a stall for a full link. To drop repeats gained too little.
- **Deciding figure.** Where simulated links lose speed, the first took p99 from 747 ms to about 410, and the second from 693 to 497. But the first cost one client 46 s,
  the second made a stall of 150 ms cost 751 ms, and [on many machines](peak-without-moves.md) neither gained anything that could be told from the hosts' noise.

---

Figures are the simulator's scoreboard unless they say otherwise. Rows in bold were in the product for a while; `experiments/repeats` has them.

## Each remedy, and its bound

A plain call costs its server two packets, and 12 to 20 µs on one machine. Packets are counted from the code and checked in the simulator's traces; no remedy's
CPU was measured by itself. The bounds are those of `go doc ./internal/core/client`.

| remedy | costs its receiver | the client's bound | the receiver's bound |
|---|---|---|---|
| a repeat | 2 packets, **as much as the call**; none if it rides with a new call | a token: one for 8 served requests, 8 saved, and 5 a second, or 1 when patient | none, but for a flood |
| a watch | 1 packet at a standby with a queue; otherwise as a copy | a token, and after 8 one a second | kept for 300 ms |
| a copy | 7 packets, at two servers | the same, unless the primary is bypassed | 50 a second, only while it has no lease |
| a request to forward | as a copy | 2 a second; after 8, one in 2 s while any server answers | none |
| the reply *parked* | a packet more, for the server | | one for a datagram of two values, or while the request cannot be served |
| a question to the store | 2 packets at a member | one a second after 8, from a quiet client | none, but for a flood |
| a question for the members | 2 packets at a server | one a second, only while the store is silent | none |
| a dial | a handshake: [about 1 ms](fleets-budget.md), or 50 to 80 calls | 2 a second, or one in 2.5 s when patient | [a tenth of its CPU](behind-is-not-blocked.md), while behind |
| a new port | nothing at a server; a socket at the client | 4 ports; a move needs over 1 s of losses; one try to bind a second | |
| a claim, by a standby for a client | a log entry and a handover | an impatient client's copy, one a second | after 0.7 s of silence, or 3.4 s behind a queue |

So only dials are bounded as a share of the receiver's time. The tokens that are earned are an eighth of the load. The trickle and the saved tokens grow with the number
of clients, and are bounded only by patience.

## The tail at a weak server

`stolen-cpu` has 12 servers, each of which 160 clients ask six times a second, as at the peak. Links are 70% busy, and queue 60 or 150 ms. Each second one loses 20 to
60% of its speed, for 2 s. Its first form, with 24 servers, gave a p99 of 320 to 370 ms against the echo's 130 to 200, and longest waits of 1.3 to 1.6 s, much as on real machines.

Of the slowest call in 2,000, with the short queue, 150 ms passed before it was sent, 720 in retries, 150 on the way and 30 for its round. With the long queue each of
the first three took 270 to 300. Traces showed why:

1. The server answered twice for each datagram that held two calls.
2. The gap follows a mean of eight samples, which is over a second's. It was 20 to 100 ms when 300 were needed. So the link filled, and timeouts and patience did the
   pacing, at 500 to 700 ms for an unlucky call.

| queue of 150 ms, balancer paused; 2 to 4 seeds | p99 | a second's longest | the echo's p99 |
|---|---|---|---|
| before | 747 | 827 | 296 |
| a backlog is 5 values | 603 | 614 | 204 |
| **8 values** | 413 | 440 | 159 |
| no backlog is acknowledged, which would bring [an old bug](../bugs/window-shut-by-slow-rounds.md) back | 525 | 528 | 176 |

The last two rows differ by chance, which shows how rough these figures are.

| with that, and the balancer at work; means of 8 seeds | p99 | a second's longest | the echo's p99 | why not |
|---|---|---|---|---|
| the gap follows the mean alone | 693 | 931 | 272 | |
| and 12 times a delay that the round bears out | 451 | 662 | 227 | with jitter and 1% loss, 24 calls of 18,000 took over 200 ms, and not 12 |
| only beyond the usual delay of all paths | 425 | 618 | 192 | **it hid a weak server from the store** |
| and beyond the path's own | 559 | 753 | 253 | half of the gain |
| **and beyond 25 ms** | 497 | 692 | 224 | |

A client that paces well leaves the server no queue, and the store relieves a server by its queue. With the third row, `TestSlowServerIsGivenLess` still had a p99 of 80 ms
after 20 s under one seed of 16, where it is usually 7. That row was in the product for a quarter of an hour.

**Wrong guesses.** To pace by the latest sample alone, while acknowledgements were still sent, made the tail longer. So did two datagrams in flight behind a queue. A timeout
that follows the last whole round trip changed nothing.

**Costs,** both of the rows that had no floor of 25 ms. Where members and clients are often late but no server has a queue (`stolen-cpu-everywhere`), p99 went from 157 ms to 150,
and the longest wait from 314 to 380. Real processes on 32 cores ran in turn, with and without both changes and [the tokens' one](../bugs/tokens-spent-on-dead-primaries.md):

| ms | without | with |
|---|---|---|
| 900,000 a second: p99 | 13\*, 23\*, 16 | **189**\*, 14, 13 |
| longest | 34\*, 104\*, 44 | **818**\*, 37, 33 |
| a zone falls silent at 400,000: p99 | 16\*, 20\*, 20 | 13\*, 13, 13 |
| longest | 136\*, 120\*, 132 | 119\*, 156, 119 |

A star marks a run in which the host kept the machine's CPUs waiting for about 50 s in all. The 818 ms was not traced. It may be the host's doing, or the steeper gap's.

## Cheaper repeats gained little

In `surge-60%`, 1,000 quiet clients come out of an outage of 5 s. `experiments/repeats` has the switches.

| means of 12 to 16 seeds, or medians of 8 (†) | s until waits are normal | slow calls, % |
|---|---|---|
| as built | 10.4 | 57 |
| a server with a queue drops a request with the flag *repeat*, if it has just served that client and tenant | 9.8 | 54 |
| the same, but only if the client says that the server has had exactly these calls, and counts no loss | 10.3 | 57 |
| no refusal that only repeats the acknowledgement's reason | 11.5 | 50 |
| the last two together | 9.5 | 44 |
| the second and the fourth | 8.9 | 43 |
| a standby that is behind only keeps copies, but for a share † | 10.8, against 9.5 | 54, against 48 |

- The flag *repeat* says that anybody has been asked, so the second row also dropped first requests that followed a copy. At 130% of capacity the longest wait rose from 477 ms to 1,068.
- To reuse a request's ID was not built. An ID is its datagram's and its place there, and a repeat shares its datagram with new calls.
- **Silence is no cheap way to say "behind".** Clients take it for a failure, and search. With all three rules, 9 seeds of 20 did not recover, against 4.
- Repeats are only a tenth to a fifth of what arrives after the outage, and to drop one saves half of its cost. Two new rules and a table on the request's path did not seem worth a second in ten.

P160 stays open. Under seeds 1 to 30 its test fails only under the six at which clients are told their zones, and with the balancer paused under one of four of those. While servers are
behind, deltas and their own repeats of proposals and marks were up to a third of their packets. With no outage, a quiet crowd still overloads servers that are 75% busy, by one watch for most calls.

## Slow servers that are cut off

CA5 is the other side of patience: see [its entry](../bugs/two-slow-primaries.md). The figure is late clients of 400, in a run.

| | late | `surge-60%` |
|---|---|---|
| before | 17 to 29 | |
| a member's answer on a stream alone lifts the search's restraints | 1 to 5 | no change |
| and so does a server's, and a member is dialled early | 0 to 1 | **normal after 14.6 s, and not 7.9** |
| a prompt answer to any dial ends all patience, and a tenant searches after 3 s | 0 to 3 | **never normal** |
| **the second row, and the search slows only once it has dialled a member** | 0 to 1 | no change |

Those still late join the search after 5 to 8 s, since a primary's "no lease" counts for only a second, and a patient client asks every two.

## What stands in the way

- **Two crossings.** A call crosses a server's queue twice, and an echo once. So where that queue is the wait, twice the echo's is the floor, before any gap.
- **The gap shortens the echo's wait too.** A link that has lost 60% of its speed needs gaps of about 300 ms. Better pacing lowers our wait and raises the multiple: a slope of 8 on the
  latest sample gave a p99 of 205 ms against the echo's 66, in one run of the first form, where it had been 401 against 207. Only moving load off the server lowers both.
- **The store cannot see a gap.** If requests said how long they had waited in their client, clients could pace harder and hide nothing.
