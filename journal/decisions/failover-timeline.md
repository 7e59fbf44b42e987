# Where a failover's time goes

Date: 2027-01-10

- **Problem.** At the peak a killed server cost its callers 59 to 113 ms, and a zone 185 to 550. One stall of the store, or
  one large command, made the next failover take 0.3 s.
- **Choice.** A raw client fails over as the library does. A client leaves a silent forwarder at once. A leader that hangs up
  is replaced at once. A lone stall does not lengthen leases, and a large change excuses only what it was seen to cost.
- **Deciding figure.** Successors served 22 ms after a kill. The rest was the clients', and most of that the generator's.

## The timeline

`tso bench --raw --secure --members 6 --servers 12 --server-procs 1 --clients 8000 --raw-threads 14`, on a VM of 32 cores, at
450,000 a second, or 400,000 for a zone. `experiments/timeline` has the trace. Times are ms after the fault, in three runs of
39690a7c. The zone takes the leader with it.

| | `kill` | `pause` | `kill-zone` |
|---|---|---|---|
| the first connection closes | 11 to 13 | | 6 to 14 |
| members suspect | 11 to 14 | 25 to 32 | 31 to 37 |
| a new leader | | | 59 to 88 |
| `Dismissing` is applied | 14 to 18 | 31 to 37 | 71 to 93 |
| `Dismissed` is applied | 19 to 24 | 36 to 42 | 82 to 104 |
| successors serve | 20 to 25 | 37 to 43 | 88 to 106 |
| longest wait | 101, 79, 77 | 95, 83, 72 | 233, 160, 159 |

**A wrong guess:** that gathering cost a failover time. No trace showed a call that waited for a gatherer. It was not run without.
The longest calls were all of very busy tenants whose *forwarder* had died. Their clients call once in 18 ms on average, so the
unluckiest hears no news for over 100 ms, and has only its timeouts.

## Figures

| longest wait, ms | `kill` | `kill-zone` |
|---|---|---|
| 39690a7c | 101, 79, 77 | 233, 160, 159 |
| with only the generator mended | 44, 50, 39 | 165, 154, 138 |
| in turn with that: and the election, the first rule for forwarders, and a shorter timer for them | 99, 42, 52 | 102, 141, 111 |
| 8e8bcede, on another host, and with other changes to the client | 42, 49, 41 | 92, 100, 108 |

**So `kill` gained nothing but a truer generator.** The zone's gain of about 50 ms is the product's.

## What each change gains

Simulated figures are of `sim/failover/waits_test.go`, under eight seeds or more.

| change | figure, ms | before | after |
|---|---|---|---|
| A leader that has hung up is given up as soon as a failover waits | simulated: a server is killed with the leader | 77 to 91 | 28 to 51 |
| | real: a zone's new leader | 61 to 86 | 41 to 51 |
| A forwarder is left at its first timeout, and never for one that is silent too | simulated: a zone is killed | 34 to 93, and over 75 in seven of eight | 34 to 65 |
| A forwarder that has acknowledged is left once it misses a retry, which is not put off | real: such calls, when it is killed | 99, 42, 52 | 41, in one run |
| A lone delay that outlasts the lease does not lengthen it | simulated: a server is lost 1 s after a stall of 70 ms | 249 to 256 | 55 at most |
| | real: 3 s after it | 268, 258, 273 | 32, 13 |
| A large change excuses silence only as long as most servers took | simulated: after 50,000 creations | 214 to 233 | 36 to 51 |
| | real, on four busy cores: after 20,000 | 325 | **300** |
| A detour is kept though its standby was lately in trouble | simulated: one seed of the stall above | 114 | under 55 |

**The large command is a miss on real processes.** There most servers did take 100 to 250 ms to confirm it, and the dead one had
not. That time includes the members' own work, which could be left out. It was not run on a quiet machine. The first tenants of
a cluster keep the whole allowance, for servers that have not confirmed them.

A zone that loses power still costs about 130 ms in the simulator, since servers that stop together are
[borne for 120](quick-failover.md). A scenario demands that a zone's stall of 90 ms cost no failover, and we kept that.

No threshold was added. The limit of 5 s on a stream of changes went from the detector.

## The generator

A shortcut waited out its timeout, and the core then sent the same request and began to wait anew. The core never heard of the
answers that make up for a false alarm, so it seldom sent an early copy. And one call with a long timeout held up the retries of
all behind it. Now the core takes a call over as timed out (`core/client/outside.go`), and a test compares that with its own.
A shortcut's timeout is still never less than four of its thread's round trips, which the library's can be.

Shortcuts give a core no round trips. So a run with a fault takes none, if it has a thread for every 20,000 calls a second.

## The target's shape

`experiments/peak/one-machine --servers 15 --rate 60000 --raw-threads 6`, where each client calls about once a second.

| longest wait, ms | `kill` | `kill-zone` |
|---|---|---|
| 8e8bcede: successors serve | 48, 52, 50 | 138, 140, 156 |
| 8e8bcede | 320, 204, 365 | 288, 216, 349 |

The longest calls waited out two timeouts of 100 to 200 ms, which their clients had learned while all 50,000 were connecting.
**That misses the aims of 100 and 250 ms.** The run came before fault runs went without shortcuts, and was not repeated.

`experiments/quiet-rounds.patch` has a quiet client forget a slow round at its next quick one. With 12,000 such clients on eight
cores, and no shortcuts, a kill cost 51 and 74 ms, against 113 and 115. It is left out because
`TestStallOfOneBusyServerBringsDownNoOther` then failed under 2 seeds of 32, one of them CI's. That scenario fails under 1 of 32
without the patch, with the old rule for leases or the new, and the cause has not been traced. One run with the patch also failed
`TestOverloadOfManyQuietClientsEndsWhenALostZoneReturns`, whose figures were much the same either way under eight other seeds.
Even with the patch, a path whose only sample dates from the crowd keeps it as its quickest.

## What failed

- **Whole cores for every call at the peak.** 14 threads fell behind at 450,000 a second, by 0.06 to 2 s.
- **Counting every delay only once it repeats.** That also covered stalls of 25 ms, but left busy servers less headroom. A stall of
  one brought down another in 3 seeds of 24, against 1 of 48 before, and 1 of 64 now. So a stall that the lease just covers still
  makes it up to 120 ms long.
- **Counting at once only the part of a delay before its round began.** Grants come out of order after a stall, so the store's
  stalls counted again.
- **Leaving a forwarder that keeps acknowledging.** Its clients would only wander while the primary is down.
- **A forwarder's first timer of one timeout and 8 ms, in place of two timeouts.** It took 10 ms off such calls, but they were not
  the longest.
- **Keeping a large delta's own stall out of the lease.** The leases had stayed at 30 ms anyway.
