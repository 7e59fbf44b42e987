# Failing over on evidence

Date: 2027-01-08

- **Problem.** A killed server cost its tenants 55 ms, and a lost zone 1.3 s, because the store took more than three
  failures for an overload. A primary on a steadily slow link was never replaced.
- **Choice.** No successor waits for a lease. A closed connection halves the silence that is borne. Servers that go from
  health to silence while the rest stay calm are replaced together, after 120 ms. Servers are compared by their round
  trips. A silent server still gets its whole lease, of 30 ms at least.
- **Deciding figure.** On an idle machine, live servers were silent for up to 22 ms. So a pause cannot cost 25 ms without
  needless failovers.

---

Real figures are from an idle VM of 32 cores, by `experiments/failover/row.sh`, unless a line says otherwise.

## No wait for the lease

Every answer needs a new round from a majority, so a member can release a server as soon as it has stopped granting.
`spec/store.pml` and `spec/members.pml` now read no clock, and the model that showed leases not to overlap is gone. The
two entries stay: the model gives a wrong answer with one. A restart of the store still waits for its grants, and so does
a second change of members, which the model no longer needs; neither is on a failover's path.

By arithmetic this saves 7.5 ms under the shortest lease. It saves up to 265 ms for a server whose lease has just shrunk,
as after it was handed groups, since its last long grant had to run out.

**A wrong guess:** that nothing else would change. Members had suspected a long lease's server after nine tenths of it, to
have the first entry ready. That now chose successors sooner than a scenario allowed, and before the old lease had ended.
So the silence borne is the whole lease, which also rides out longer stalls.

## How short a silence?

We logged each gap between the renewals of a live server under the shortest lease, at the store's leader. They are due
every 10 ms.

| runs | 14 to 16 ms | 17 to 19 | 20 to 22 | more |
|---|---|---|---|---|
| 20 servers at 100,000/s, six of about 25 s | 30 | 3 | 0 | 0 |
| 60 servers at 20,000/s, six of about 13 s | 349 | 55 | 5 | 0 |

For a pause to cost 25 ms, a silence of about 15 ms would have to end a server. Even 20 ms would have dismissed a few live
ones a minute. Standbys' hints do not help either, by reasoning: a stalled server leaves a standby unanswered just as a dead
one does, and a majority's silence already rules out lost packets. So we left the lease alone, and **miss that aim for
pauses and for machines that lose power.**

A process that dies does leave evidence that no stall leaves: its kernel closes its connections, here 5 to 6 ms after the
signal. A live server may close one too, to get a new key. So a member also wants one renewal missing, and the leader wants
a majority. A fixed lease ignores this, since its operator has said what to bear.

## A lost zone

The allowance of three counted every dismissal. Now it counts those that load may have caused: the server was in trouble
first, or came back within the 0.9 s that a patient member would have waited. Beyond three at once, servers are
replaced if each stopped abruptly, the calm servers outnumber the troubled ones, and they are at least as many as the lost.

- Members call the election while they bear that silence, so a lost leader adds nothing. On four shared cores, with 15
  servers: the new leader at 81 ms, `Dismissing` at 129, `Dismissed` at 140, the last successor at 167.
- Servers renew at different moments, so the first three of a zone passed for lone failures, and a stall of 90 ms cost up
  to three failovers, as it had before. Servers that are overdue now count toward the three, and it costs none.
- **A wrong guess:** that the store was the whole of the 1.3 s. With the store done, calls still waited 0.8 to 1.2 s. Quiet
  clients had spent their retries on the dead primaries.

With a draft of the client that keeps its retries for the standbys, 60 servers and 20,000 requests a second, the longest wait
was 153, 183 and 165 ms for a killed zone, and 182, 191 and 168 for a paused one. A killed zone had cost 1,279 to 1,414.
Its return cost 102 ms, in one run.

## The parts of one failover

These are the medians of three runs with 120 primaries at 100,000 requests a second, in ms, before the client changed.

| | killed | paused |
|---|---|---|
| until `Dismissing` is applied | 19, 17, 17 | 40, 36, 36 |
| until `Dismissed` is | 4, 4, 5 | 6, 4, 5 |
| until the last successor knows | 7, 12, 6 | 13, 10, 6 |
| the longest wait | 41, 40, 36 | 67, 64, 65 |

Each link compressed the same delta, with a compressor of its own. They now share the work. On four shared cores the last
successor then knew 6 to 9 ms after the leader, against 15 in one earlier trial. On 32 cores no gain showed.

## A slow link

A server on a slow link stretches its lease and misses nothing, so no measure saw it. Its renewals now carry its round trip.
One that stays 40 ms above the median for 375 ms counts as bad, and the existing rules do the rest, with their guards against
overloads. A member could have timed the rounds itself, but only to the 40 ms between a quiet server's renewals.

## A claimant's respite

A far server that alone could reach some clients was spared for 10 s after its last claim. The balancer took a group from it
after 5 s, and the dismissal then cancelled its next claim for that group. Now each loss of a group begins the respite anew.
The scenario's longest wait was 9.6 s in 60 seeds, and over 10 s in earlier ones; it is now 7.2 s in 80.
