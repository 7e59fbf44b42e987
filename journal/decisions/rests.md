# Idle servers rest

Date: 2027-01-10

- **Problem.** 600 idle servers and their store took about 16 cores: see [idle.md](idle.md). Each server had 24 rounds, a
  raise and six reports in each second. And a caller whose idle primary had paused waited 250 ms.
- **Choice.** An idle server announces a rest with each renewal, and renews three times a second. Its renewals and grants
  carry its raises, which all share one entry. Members rouse it when somebody waits for it.
- **Deciding figure.** 600 servers and their store take 3.7 to 5.0 cores. That was in half of six runs. One
  took 5.3 to 6.1, one stayed awake and took 23 to 31, and one had not started after 85 s.

## Measurements

[experiments/idle](../../experiments/idle) with `-servers 600 -calls 50`, on 32 quiet cores. Each run has three samples
of 2 s. The figure of 16 cores is from the earlier entry, and was not taken in turn with these.

| run | servers' cores | store's cores | first call: median, longest | second call | failovers before any fault |
|---|---|---|---|---|---|
| 1 | 3.5 to 3.8 | 1.5 to 2.4 | 1.7 ms, 547 ms | 0.9 ms | 40 |
| 2 | 2.2 to 2.3 | 1.4 to 1.9 | 1.0 ms, 1.9 ms | 0.6 ms | 9 |
| 3 | 2.3 to 2.6 | 1.5 to 2.0 | 1.1 ms, 2.2 ms | 0.6 ms | 6 |

Three later runs had random first rests, and a host that made the machine wait for 96, 55 and 10 core-seconds. The first had not
started its servers after 85 s. The second took 4.3 to 5.0 cores, after 5 failovers. **The third never came to rest:** 10 s after
`tso init` it took 23 to 31 cores, and had had 131 failovers. Its paused servers took 1.0 to 1.4 s. An awake fleet of 600 nearly
fills 32 cores, loses grants for that, and so stays awake. That loop is what stands in the way, and its trigger was not traced.

A first call includes a redirect, since its client has no route. Run 1 was profiled just before its calls.

Rests and shared raises were not timed apart. What is left of a server's 4 ms a second, by a profile of 60: the reader and
its rounds 36%, the scheduler 20%, Go's monitor thread 19%, and the mark's file 17%.

### A paused idle server, from the first call

30 servers on four cores of a busy machine, in turn with the build before rests. Times are in ms.

| the client | before | now |
|---|---|---|
| has asked that server before | 267 to 275 (3 calls) | 72, 79 and 264 |
| has never asked it | 251 to 297 (8 calls), and once 53 | 102 to 127 (9 calls) |

A client waits 50 ms for a server that it has never timed, and 10 for one that it has. The roused lease is 30 ms or more, and
two commits follow. The 264 was not traced. Simulated, with 12 or 150 servers, every kind of failure takes under 100 ms.

In the three runs with 600 servers it took 0.2 to 1.6 s. Those runs had had needless failovers, which can spend the store's
allowance, and their servers' rests were in step. Their causes were not recorded. Where they were, with 30 and 60 servers on four
cores, nearly all were of servers that "keep stalling". The old build had 3 in three runs of 30, and this one 3. With 60, beside
other work, they had 10 and 19 in one run each.

## Why a rest, and not a long lease

The sketch in idle.md had a lease of 2 s. But the catalog caps an adaptive lease at 250 ms, and the detector's rules are
multiples of the lease, so all would have stretched eightfold. A rest changes none of them: it is time that does not count.
To rouse a server is to pretend that it has just asked for a short lease, after which the usual rules apply.

- **In a large fleet** trouble no longer ends a rest: see [least-rest.md](least-rest.md).
- **No state says that a server rests.** Its next round is put off for as long as it has nothing to do. A request, a delta,
  a lost grant or an unanswered mark each make that false, so no path can forget to wake it.
- **A third of a second.** Members listen for servers for 0.5 s before they restart the store, and a new member is ready
  after 0.4 s. Both hold as they were. Half a second would have saved about 0.4 cores, by the cost of a round.
- **Three sentinels.** Silence counts only while some other server is heard. If rests counted as being heard, a cut at the
  store would condemn whichever server was due first. If they did not, and all rested, nobody would be suspected. So the
  three with the lowest incarnations never rest. A fleet of three gains nothing.
- **A standby's renewal names the awaited primary.** A message of its own would have needed a limit, since an overloaded
  fleet awaits everybody. A renewal names one primary, so if many fail at once, the rest wait for their rests to end.
- **Ceilings are still raised.** To raise only on waking would cost the first call a commit, and stop the bounds' minimum.
  The shared entry has 8 bytes for each server, twice a second. If its news fails to come, the server's own raise falls due.
- **Reports.** Each member makes up the empty report of a resting server, so the balancer and `tso top` are unchanged.

`spec/rests.pml` found nothing in the built rules, but writing it showed that a member must repeat its message: a short cut
can lose all six. `tso-lab sim --rests` has servers rest between the calls of seeded runs.

## Wrong guesses

- **No rest for 10 s after any dismissal, or while the server has lately stalled.** On a busy machine few then rested,
  and an awake fleet adds to the stalls. Both conditions went. Some of that loop remains: a server that loses grants stays
  awake, and 60 servers on two cores once stayed so for a minute, at about twice the usual cost of an awake one.
- **Rests of equal length.** One delta wakes all servers at once, and they stayed in step. The first rest is now random.
- **Half a lease after a closed connection,** as for a busy server. An idle one must first be reached, so it gets a whole one.

## What it costs

A silent idle server that nobody calls is replaced after up to 0.55 s, where it took 0.25. A resting server's estimate of
the store's time is up to a third of a second old, and so off by 13 ms if its clock runs 4% fast.

## Light load is still missed

Twelve servers and six members at 12,000 requests a second, in three runs on 32 quiet cores. At 600,000 they took 12.8 to
13.5 cores, so the aim of 20% allows about 220 µs a request.

| early rounds | server, µs | store, µs | of the full load's CPU | median wait, ms | longest, ms |
|---|---|---|---|---|---|
| to every member, as today | 195 to 219 | 183 to 201 | 33 to 40% | 0.44 to 0.53 | 2.0 to 6.1 |
| to those that the last round needed | 176 to 196 | 154 to 170 | 30 to 35% | 0.44 to 0.54 | 2.7 to 4.3 |
| gathered | 125 to 132 | 188 to 198 | 28 to 31% | 0.63 to 0.66 | 2.9 to 3.8 |

The second is `renewEarly` with `sparing` on whatever the pacer says, and the third is `GatherFrom = 2`. Neither is taken.
The second leaves no spare grant, so one stalled member would hold requests until the next routine round. The third adds
two fifths to the usual wait. Both together cannot reach the aim: a member spends about 30 µs on a datagram that wakes it,
four must see each round, and a server with one datagram each way still takes 125. Only requests that share rounds would do.
A millisecond apart at each server, they would have to wait several times as long as they do.
