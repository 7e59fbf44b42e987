# An independent check of busy servers

Date: 2027-01-10. The changes for speed since 0.3.0 had been tested only by their authors, and mostly in the simulator. Someone
who wrote none of them read them, and then recorded real processes under faults. **No answer was wrong, and nothing crashed.**
Two runs under the race detector were late, on cores that were full. One gap in promise 11 came of reading a judge.

## What was read

| change | how it could break a promise | found |
|---|---|---|
| the cache of standings | An entry outlives a seal, a deletion, an offset or an allocator. | `views` rises before a delta, a change of members, a new incarnation and a stop. |
| gathering at a busy server | A round confirms values that were taken after it began. | The rule is that of large fleets. Only the choice of a gatherer is new. |
| batched nonces | Two datagrams share a nonce. | Each batch draws anew, and a reply that leaves outside a batch draws its own. |
| the reader as timer | A deadline is missed. | An earlier deadline wakes the reader. |
| ousted servers | False news strands a tenant, or a reply with no entries is indexed. | The news changes no route, and such a reply is refused first. |
| the shedder | A flood starves other tenants. | Tested below. |

`core/store/health` was not read. The runs starve servers and members, which is what it judges.

## The record

Each process had a network namespace of its own, and a run had four cores in all. There were three servers, and four members
unless the table says otherwise. Eight Go clients, two agents, HTTP and gRPC called, with skewed load on some 630 tenants.
Meanwhile operators created, deleted, moved, advanced, limited, split, merged, handed over and drained. They abandoned many commands.

*Mild* faults are kills, SIGTERM, pauses, starvation, cuts from the store, partitions, one-way cuts and loss. *All* adds
blackouts, blocked UDP, failed, empty and old disks, and replaced members. A *roll* goes from 0.3.0 to this build, back, forward
again, and finalizes, with faults throughout. The builds were 39690a7c and, in the last two plain runs, 4ffeb85d.

| run | faults | answers with values | longest wait | gathered rounds |
|---|---|---|---|---|
| plain, members on too few cores to gather | 24 mild | 3,707,882 | 0.6 s | 0 |
| plain | 54 mild | 4,243,201 | 5.1 s | 175,500 |
| TLS, forwarders from 1,500 a second | 56 of all | 5,988,939 | 6.4 s | 226,500 |
| TLS, a roll, clients of 0.3.0 | 35 mild | 4,229,861 | 1.8 s | 66,500 |
| plain, six members, floods | 47 mild and floods | 2,507,872 | 1.7 s | not counted |
| plain, a roll, clients of this build | 37 mild | 4,054,735 | 3.2 s | not counted |
| race detector, TLS | 54 mild | 192,754 | 6.2 s | 0 |
| race detector, TLS | 59 of all | 197,023 | 7.0 s | 8,000 |
| race detector, a roll | 47 mild | 421,464 | **14.0 s** | 7,000 |

The first six got 24,000 to 60,000 answers a second. Rounds were counted by one added line of logging. Under the race detector a
server gets nowhere near `busyRate`, so those builds had it at 500. Each flood was shed by the million.

| promise | how it was judged | result |
|---|---|---|
| 1, 2, 3 | Every range against every other of its tenant, and each Go client's `StepsBack`. | Held. |
| 4 | The whole wait of each patient call, with no allowance for faults. | Held, but see below. |
| 5, 6, 7 | 1.4 million answers of "unknown tenant" and 15,628 confirmed commands against the values and later reads. | Held. |
| 8 | Only by what callers got. | Held. |
| 11 | The lead and lag of tenants that were never advanced. Shifts of 50 ms were not judged. | Leads up to 6.0 s, and lags up to `maxLag`, but see below. |
| 12 | Every pair of bounds against every value. | Held. |
| 9, 10 | No clock was wrong, and nothing was restored. | Not exercised. |

Three tenants were limited to 10 values a second for 4 s at a time. The median window gave under 70 values, and the worst 462.
Unused values and restarted primaries give such credit, so this shows little. No judge of limits was written.

**The judge can fail.** A build whose cache is never voided after its first few changes, and has no audit, broke promises 1, 2,
4, 6, 7 and 12 within 20 s. The race detector reported once, in the recorder's own call of gRPC's `ResetConnectBackoff`.

## Two late runs under the race detector

Neither is traced. In both, the logs show members that took seconds for each step.

- **The roll.** Eight calls waited 10 to 14 s, for tenants that were being created and deleted. A value lagged by 7.9 s. One
  member, and then two of the four, were being starved. The same plan without the detector, at ten times the load, waited 3.2 s.
- **`tso-lab chaos`,** with six members, five servers and 3,000 calls a second on four cores. After `halve-store` and
  `pause-primary` the cluster was still unhealthy 37 s later: leaders came and went, and a server did not answer `/readyz`. A repeat
  passed, with its cores 93% to 100% busy for most of the time. So did 0.3.0 under the detector, and this build without it at
  30,000 calls a second. So a cluster with no CPU to spare may stay down after an outage. One run of each cannot say whether 0.3.0
  does that less often.

## The gap

Two slow clocks among four running members of six hold timestamps back, unless the servers decide. That is known issue J59.
[The judges' entry](judges-of-seeded-runs.md#the-servers-vote-counts-toward-real-time) tells how it was found.
