# An overload outlasts its cause (open)

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it shows.** After the store or a zone has been away for 20 s, a fleet that was 50 to 80% busy stays overloaded
  for as long as the load lasts. Calls are owed service for 46 to 61 s, and hundreds of healthy servers are revoked:
  `SERVER_CPUS=5,6 taskset -c 0-4 experiments/strain/run.sh ./tso store 14000`.
- **Cause.** Six loops, listed below, each turn delay into more work.
- **State.** Not fixed. A draft, called *the branch* below, weakens the first five. In 7 of 12 runs calls were then owed
  5 to 9 s. It was held back because it makes two of the simulator's tests less reliable. It is kept as
  [a patch](bug-lasting-overload.patch) against commit 0b1a443.
- **Tests,** all marked as known bugs: `TestPrimariesThatAnswerWithoutALeaseCostFewCopies`,
  `TestBacklogOfAnOutageDoesNotStarveAPopularTenant`, and the three `HalfBusyFleet` scenarios. Only the script shows the
  sixth loop.

---

## The loops, and what the branch does

A *copy* is a late tenant's request to a standby, which forwards it to the primary. The retry budget is *short* when
some server has had to wait for a token that no reply earned.

| | the loop | on the branch |
|---|---|---|
| 1 | After an outage every tenant is late, and sends copies. The budget counts datagrams, and each holds up to 11 copies. | While the budget is short, copies go only round a primary that is silent or was replaced, apart from two trials a second. A large backlog's timers slow down. |
| 2 | When rounds are late, a server says *parked* to every request, which adds half to its packets. | It does so only when rounds take over 500 ms. |
| 3 | A quiet client has too few samples to follow a growing queue, so it retries each call several times. | Timeouts allow more for the round, and twice the latest round trip when tokens are few. |
| 4 | Overloaded servers are revoked as silent, and the healthiest gets all their groups. | In a *storm* the store waits 2 s before it suspects a server. A server with a quarter over its share is the last choice as a successor. |
| 5 | Every client waits for the same popular tenants. The shedder refuses those, 5,000 to 8,000 times a second, and they come back. | Each tenant that asks makes room for half a request over a share. |
| 6 | Under TLS, the search dials servers that are merely slow, and the handshakes make them slower. | **Nothing yet.** |

The branch's cost: a real death takes 2 s during a storm, a hidden primary is left up to 1 s later while the budget is
short, every timeout is longer by a few rounds, and a flood gets more when its neighbours are many.

## Real processes

Each figure is the longest wait while service was owed, in seconds, in one run with six members. Four ran side by side
on a 32-core VM whose host withheld CPU at times, and the worst runs came at those times. The clients' and members'
cores were about 82% busy at both rates. The build is a draft of the branch, from before rounds were paced and before
the last change to timeouts.

| | 14,000 a second | with TLS | 20,000 a second | with TLS |
|---|---|---|---|---|
| `store` | 6.8, **24.5** | 7.3, 8.8 | 5.1, 7.7 | **10.2** |
| `zone` | 6.4, **11.2** | **over 42**, twice | 5.7 | **over 37** in ten runs of earlier drafts |

So seven of these twelve runs were in time. The sixth loop was found with `zone` under TLS at 14,000, on a later draft:

| one run each, side by side; callers gave up after 34 s | wait | connections | healthy servers revoked |
|---|---|---|---|
| without the branch | over 36 | 9,081 | 512 |
| the branch | over 36 | 10,356 | 58 |
| and [the bound on a turn](bug-handshake-turn.md) and [its companion](bug-retries-wait-for-ticket.md) undone | over 36 | 10,617 | 43 |
| the branch, and the search never dials | **5.5** | 2,101 | 5 |

## The simulator

Without the branch, the `HalfBusy` scenarios keep the 10 s under seeds 1 to 8, now that a server serves by late rounds.
But calls wait for up to 7.7 s, and one server leads up to 175 of 360 groups. With a draft of the branch, under seeds 1
to 4, that was 3.8 s and 42 groups. Most of the gain is from loop 2.

Two tests pull the timeouts opposite ways. These are their failures under many seeds:

| | `TestOverloadOfManyQuietClientsEndsWhenALostZoneReturns`, 42 packets | `TestSlowServerIsGivenLess`, with its seed varied |
|---|---|---|
| without the branch | 1 of 8 | 0 of 12 |
| timeouts a little longer | 6 of 12 | passed under its own seed |
| as on the branch | 1 of 18 | 4 of 12 |
| the same, but only for servers that are seldom asked | 3 of 18 | 5 of 12 |

The quiet fleet relapses by itself for 2 s about every 10 s, with or without the branch, and longer timeouts make that
rarer. The balancer learns that a server is slow only when it has been revoked twice (`placement/capacity.go`). We
reason that with fewer retries the slow server limps on, and is not revoked.

## What did not help

- Beginning to withhold copies only once some server serves again: 22 to 43 s, in runs that also lacked slower timers.
- Pacing early rounds by the lease, sending no refusal after *parked*, no forwarding by a server that is behind, and
  asking the store for a route only every 3 s. No gain stood out from the noise, which is large.
- Taking a late datagram as a reason not to dial its sender. The connections were as many.

## What to try next

1. Let the balancer learn a server's capacity from its late rounds, without a revocation. The branch can then land.
2. Bound the dials. A client that has lately had any datagram from a server knows that UDP works, and needs a stream
   only for a tenant all of whose servers are silent. Let a dial that proves needless double the time to the next.
3. Charge the budget for each copied request. Primaries that are silent only for their queues still draw 5,000 to 8,000
   datagrams of copies a second. Any reply from a server that has timed out twice also gives a token back.
4. Count revocations against a fixed allowance, so that a storm is bounded before it is recognized.
