# An overload outlasted its cause

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** After the store or a zone had been away for 20 s, a fleet that was 50 to 80% busy stayed overloaded
  for as long as the load lasted. Calls were owed service for 46 to 61 s, and hundreds of healthy servers were revoked:
  `SERVER_CPUS=5,6 taskset -c 0-4 experiments/strain/run.sh ./tso store 14000`.
  The review found it.
- **Cause.** Eleven loops, listed below, each turned delay into more work.
- **Fix.** A client now wastes at most one datagram for every eight requests that are served, plus a trickle. Copies and
  dials have bounds of their own, and an overloaded server sends one reply for each request.
  [internal/core/client/doc.go](../../internal/core/client/doc.go) has the bounds.
- **Cost.** Timeouts allow for more rounds, so a failover is a little slower. A client whose budget is spent leaves a
  hidden primary later. A flood gets more when its neighbours are many. A server uses up to 32 MB more memory.
- **Tests.** `waste_test.go` and `TestPrimariesThatAnswerWithoutALeaseCostFewCopies`, in `core/client`;
  `overload_test.go`, in `core/server`; `TestBacklogOfAnOutageDoesNotStarveAPopularTenant`;
  `TestConnectsThatEndTogetherBringOneHandshake`; and the simulator's three `HalfBusyFleet` scenarios.

---

## Measured

The longest wait while service was owed, in seconds, with 24 servers on 2 cores and the rest on 5. Four runs went side
by side on a VM of 32 cores. The runs of c967ba4 ended their load at second 45 and not 60; a third series of them was
cut off unfinished. The fix was measured before [acknowledgements came back](window-shut-by-slow-rounds.md).

| | c967ba4 | with the fix | under TLS: c967ba4 | with the fix |
|---|---|---|---|---|
| `store 14000` | 35.7, 37.9 | 2.7, 2.5, 2.4 | | 3.3, 3.3, 2.9 |
| `store 20000` | | 2.9, 3.0, 2.8 | 43.5, 45.2 | 3.7, 3.2, 3.8 |
| `zone 14000` | | 1.9, 1.8, 1.8 | 46.8, 41.3 | 3.7, 3.4, 2.9 |
| `zone 20000` | 40.6, 38.8 | 1.9, 2.6, 1.8 | | 4.0, 4.1, 3.9 |

One more run of each, with those acknowledgements, took 2.4 to 4.2 s, and 3.7 to 6.5 s under TLS. Up to 8 sound servers
were still deposed, where it was 345 to 540.

**Where it was still late,** in single runs of nearly final drafts. When the host withheld a sixth of the CPU, the runs
at 20,000 under TLS took 12.1 and 12.6 s. With 60 servers on 6 cores, 8,000 clients on 10, and 30,000 calls a second,
`store` took 7.8 and 10.0 s and `zone` 8.5 s; under TLS they took 40 and 20 s. The host withheld CPU in those too. Where
it was measured, the clients' own processes were seconds behind, and under TLS they opened some 50,000 connections.

**A failover.** With 120 primaries killed under 100,000 requests a second, the longest wait in the median of three
trials rose from 52 and 49 ms to 58 and 56 ms. In a third pair, on a disturbed host, it was 116 and 96 ms. A server's
memory rose from 33 to 65 MB. The median wait and the CPU for a request did not change.

## The loops

A *copy* is a late tenant's request to a standby, which forwards it to the primary.

| | the loop | what ends it |
|---|---|---|
| 1 | After an outage every tenant is late, and sent copies. A token bought 11 of them, and they also rode with new calls. | A datagram carries one copy at most, unless its primary has fallen silent or been replaced. Without saved tokens, a brief wait brings none. |
| 2 | When its rounds were late, a server said *parked* to every request. When they were later than the longest adaptive lease it said *no lease*, which sent its clients to the standbys. | It says *parked* to a lone call only when rounds take over 500 ms. Under the longest adaptive lease, it says *no lease* only after a second without a round. |
| 3 | Each prompt reply earned two retries, and any number of retries left for free ahead of a new call. | Eight served requests earn one retry. New calls have a queue of their own. Timeouts allow more for the round. |
| 4 | Overloaded servers were revoked as silent, and the healthiest got all their groups. | [An allowance of revocations](revocation-storm.md). |
| 5 | Every client waits for the same popular tenants. The shedder refused those, 5,000 to 8,000 times a second, and they came back. | Each tenant that asks makes room for half a request over a share. |
| 6 | Under TLS the search dialled servers that were merely slow, and the handshakes made them slower. A member's silence in the outage also cast doubt on the new ticket. | A late datagram ends a silence. Once silent processes answer datagrams again, a client dials once in 5 s at most. One member's answer ends every member's silence. |
| 7 | Early rounds took all the room that requests left. | [They pause behind a queue](short-queues.md). |
| 8 | Tokens must reach every server in 3 s. Spent on copies, they came to half as many as a quiet client's calls. When a partition healed, copies also filled the first datagram to every server. | Copies have a ration of their own, and flow freely only to a standby that serves. A client that finds several servers slow takes silence for a queue. A server without a lease forwards 50 a second. |
| 9 | A socket's queue could be longer than clients wait for a reply, so that all its answers were wasted. | [A queue that has stood for 2 s is dropped](starved-shedder.md). |
| 10 | A server collected its small heap about once a second, and with no CPU to spare each collection was a stall. | 32 MB of garbage may gather first. |
| 11 | Under TLS, a busy client took its own delay for the members'. It dialled all six for one ticket, and shook hands with each. Its spare vouchers also fell due together. | One handshake at a time. Replies that have arrived are read before a silence is judged. A spare voucher waits after an outage. |

## What did not help

- Mending only the first seven loops passed every test in the simulator, and `zone` still owed calls for 45 s. The
  simulator charges for packets, and a forwarded request costs a real server several times as much as a direct one.
- An earlier draft withheld copies while the budget was short, but left the budget's income and the dials as they were.
  It was in time in 7 of 12 runs, and a zone under TLS took over 42 s.
- Taking any copy that served a call as proof that its primary is out of reach. The copy had often only had a token
  sooner than the tenant's own retry. With that, and with *no lease* as before, a zone under TLS took 13.7 s, in one run.
- Beginning to withhold copies only once some server serves again: 22 to 43 s.
- Sending no refusal after *parked*, no forwarding by a server that is behind, and asking the store for a route only
  every 3 s. No gain stood out from the noise, which is large.

After the fixes for lossy paths and for crowds under TLS, commit f1707e7 and b091486 ran the script in turn, three times
each, at 20,000 a second on a shared host. The servers were 98 to 100% busy. The longest owed waits, in seconds:

| | b091486 | f1707e7 |
|---|---|---|
| `store` | 4.6, 3.7, 3.3 | 3.6, 5.1, 2.7 |
| `zone` | 2.5, 3.5, 2.9 | 4.0, 4.6, 2.2 |
| `store`, TLS | 8.1, 5.0, 5.1 | 5.8, 5.9, 5.0 |
| `zone`, TLS | 6.6, 4.7, 4.3 | 9.6, 9.2, 4.5 |

## Measured again

On 2027-01-06 the script ran at 20,000 requests a second, with servers 99 to 100% busy. Commit 44bc41a ran in turn with
036c161, and then with 852e36f, three times each. The figures are the longest wait while service was owed, in seconds. A
dagger (†) marks a run in which the host withheld a tenth of the CPU.

| | 44bc41a | 036c161 | 852e36f |
|---|---|---|---|
| store | 4.4, 3.0, 2.8, 5.6†, 3.1, 3.4 | 3.4, 3.5, 3.0 | 3.9, 3.9, 3.0 |
| store, TLS | 5.9, 4.9, 3.6, 7.4†, 5.2, 5.4 | 5.5, 5.4, 5.0 | 5.8, 5.7, 4.9 |
| zone | 5.5, 3.3, 2.2, 4.0†, 2.4, 1.5 | 2.1, 2.1, 2.0 | 2.5, 2.9, 3.1 |
| zone, TLS | 5.8, 5.1, 3.8, **10.7**†, 4.3, 3.5 | 5.7, 4.8, 3.0 | **11.7**, 4.2, 4.3 |

The run of 11.7 s was not traced. Under TLS the later builds accept more connections after the fault: about 5,000
against 3,000 for the store, and 7,300 against 6,000 for a zone. The fixes between them let clients dial more.

After the last fixes to the client, commit 1995cc3 ran in turn with 31927c0, three times each, at the same rate. Four
runs shared the machine, on separate cores.

| | 31927c0 | 1995cc3 |
|---|---|---|
| store | 4.7, 4.8, 3.3 | 3.6, 3.2, 3.5 |
| store, TLS | 6.4, 5.9, 5.7 | 6.1, 5.2, 6.3 |
| zone | 2.7, 3.0, 2.5 | 5.3, 2.3, 1.9 |
| zone, TLS | 9.8, 5.8, 5.9 | 8.5, 5.3, 3.5 |

The script of `TestCrowdUnderTLSIsServedSoonAfterAnOutageOfTheStore`, with 60 servers and 8,000 clients, then ran three
times on each build, with the servers 97 to 98% busy. The longest owed waits were 15.2, 14.4 and 16.9 s at 31927c0, and
11.1, 11.1 and 9.3 s at f85170c. So that bug is still open. No answer was wrong.
