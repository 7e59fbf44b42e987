# The promises, checked from outside

Date: 2027-01-05

- **Problem.** The project's own tests share its authors' assumptions, so the promises need a check from outside.
- **Choice.** An independent check ran real processes under load and faults, with a recorder and a checker of its own.
- **Deciding figure.** At commit 72196b5, 2.6 million answers held no duplicate or reversal. There were two ways to miss
  the promised 10 s.
- **Superseded in part.** Both misses have been mended: see [the detour for TiKV's client](detour.md) and
  [one handshake for each client](one-handshake.md). [A later run](#the-same-check-on-quiet-machines) still finds
  TiKV's client late under several faults at once.
  [A second check](#a-second-check-with-a-new-harness) covers agents, restores and revocation, at commit 6d102bf.
  It failed the 10 s, and so did [its repeat](#the-second-check-repeated) at commit 3de66b1.
  [A third check](#a-third-check-before-and-after-the-fixes) ran at commit bbf4a7d, and now lives in
  [test/outside](../../test/outside). [Part of it was repeated](#part-of-the-third-check-repeated) at commit acef810, and
  [all of it](#the-third-check-repeated) at commit c967ba4, and [twice more](#the-third-check-around-the-testers-finds).
  It ran with [a fifth seed](#the-third-check-with-a-fifth-seed) at commit 31927c0.
  [An eighth seed](#the-third-check-with-an-eighth-seed) ran at commit 8c4a9bc.
  It has since gained [the promises of cluster version 3](#the-promises-of-cluster-version-3), and
  [two episodes stay late](#two-episodes-that-stay-late).
  [All of it ran](#the-whole-check-of-cluster-version-3) at commit ba71015a, and
  [again](#the-whole-check-after-the-work-on-speed) at commit a472c20c, where it found one new way to be late.
  [Further episodes](#failovers-that-are-ahead-and-the-bounds) found a false bound.
  [Seed 31](#the-check-with-seed-31) found another at commit 34229a0b, and a new way to be late.
  [Its mending](#mending-the-check-for-020) added three episodes, two of which fail.
  [The new rules of recovery](#the-new-rules-of-recovery-and-five-traces) held in one shape.

---

An independent check ran commit 72196b5 as real processes, under load and faults, with a recorder and a checker of its
own. In 2.6 million answers it found **no duplicate, no reversal and nothing confirmed that was lost**, also with frozen
clocks. It found **two ways to miss the 10 s**: TiKV's client waits 12 to 15 s when a zone is hidden from it, and a
crowd of Go clients under TLS waits 12 to 20 s when UDP is first blocked. The machine was busy, so waits are only hints.

## The promises

| the requirements and the documents promise | result |
|---|---|
| No duplicate, and real-time order, over every protocol | held |
| Only a redirect, a retryable refusal or silence when it is unsafe | held |
| "Unknown tenant" is true of some moment in the call | held |
| Service within 10 s of a majority and one member of the group being reachable | **missed**, in the two ways below |
| A confirmed command stays done; later timestamps exceed an advance | held for 218 commands, none of which failed |
| A member with an empty, old or damaged disk returns by itself | held |
| One wrong clock drags nothing along; nothing is 7.5 s ahead | held |
| Members can be changed while the cluster serves; SIGTERM exits with 0 | held |
| Within 1 s of real time after 15 s; backup and restore; `--strict`; revocation and the threat model | not checked |

## Method

Three members and six servers in three zones each had a network namespace and a clock. Calls were made in an open loop
by 210 Go clients, about a quarter of them confirmed, and by HTTP, gRPC and TiKV's client. Probes kept asking each
server, as clients with stale routes would. One tenant had 39% of the calls, and was forwarded (`--forward-above 200`).
The clock was put under Go's runtime, so a frozen process's timers froze too, which `internal/lab/faulty` does not do.

The faults were kills, power-offs, stalls and restarts; frozen, stepped and drifting clocks; cuts, one-way links, 10%
loss and blocked UDP; empty, old and damaged disks; 20 s without the store; a zone cut off; transfers and advances during
failovers; changes of members; and three failures at scale: a server with 120 primaries dies, a primary stalls for 4 s on
a lease of 3 s, and a merge meets a failover. No delay was added, and no unsynced write was lost.

**The check can fail.** Each run planted eight breaches in its own record, a duplicate, a reversal and a late answer
among them, and found them all. Three bugs were also planted in the product, and each showed as reversals: a client that
trusts a frozen clock, a request that is not confirmed, and a transfer that drops its floor.

## The runs

The first four had 720 groups, 7,200 tenants and about 1,200 calls a second. Waits are the longest, in seconds, while
service was owed. Five shorter runs, for reproductions and random mixtures of faults, gave 327,464 more answers.

| run | episodes | answers | Go | HTTP | gRPC | TiKV's client |
|---|---|---|---|---|---|---|
| default lease | 39 | 396,547 | 3.8 | 5.7 | 3.7 | 9.0 |
| default lease, TLS | 42 | 440,665 | **11.7** | 7.7 | 7.4 | **12.2** |
| `--lease 3s` | 42 | 555,965 | 4.1 | 6.0 | 6.1 | **15.1** |
| `--lease 3s`, TLS | 39 | 565,274 | **19.5** | **16.2** | 9.9 | **13.0** |
| `--lease 3s`, 2,000 groups, 40,000 tenants: the failures at scale, and no store | 5 | 288,550 | 4.8 | 5.3 | 5.0 | 7.6 |

The runs of 39 episodes came before a hidden zone was added. In the three failures at scale, Go clients waited at most
0.55 s under the default lease, and 3.5 s under `--lease 3s`. After 20 s without the store they waited 2.3 to 4.8 s.

Eight more runs were abandoned, six of them at the full size. The host was withholding half of the CPU, and some calls
waited for minutes while an echo beside them was up to 49 s late. They say nothing about the 10 s. Their records hold no
duplicate or reversal either.

## Findings

**TiKV's client misses the 10 s when a zone is hidden from it.** Cut only the clients from one store member and the
tenant's primary. The client waited 12.1 to 12.3 s, or up to 15.1 s with a standby hidden too, while Go clients waited
under 2 s and the echo under 0.2 s. It spends two or three timeouts of 3 s on leaving the silent member. The next member
sees a new connection, and names the hidden primary once more. Dead machines, or a deaf leader, cost it up to 9.5 s.
This was [mended later](detour.md).

**Under TLS, blocked UDP sets off a storm of handshakes.** Two hundred Go clients, in one process with three cores,
waited 19.5, 13.1 and 11.7 s in three trials of three. Where it was counted they dialled 4,400 to 5,200 connections; one
each would do. The clients used up their own CPU: their echo was 1 to 3 s late, an idle process's timer only 0.03 s, and
eight clients in another process were served in 3.3 s. Without TLS the wait was 2 to 3 s, with 245 connections, except
for 10.3 s in an abandoned run. The search seems to go on dialling while its earlier handshakes are still under way;
that is reasoned from the code, and not traced. Clients with CPUs of their own may fare better, and their servers worse.
Commit ed71a2e does the same: 13.6 s, and 6,317 connections. This too was [mended later](one-handshake.md).

**`--lease 3s` does not fix the lease,** as its help says it does. For 10 s after any failure the lease is at most 1 s.
So the episodes that need the whole 3 s waited that long first, and many others met the shorter lease.

## Changes to tests that were checked

Each was checked by breaking the product, or undoing the change, and running the scenarios.

| change | verdict |
|---|---|
| 1 s more in two scenarios of witnesses | **Stricter.** Without it, the deaf server's scenario passes on old leases, even with its fix taken out |
| 451e861 and faf1ee6: the excuse for clocks that differ | **Stricter**, since the excuse now ends. But both rules are in the judge, and the earlier end wins. For clocks minutes apart, `tellsTime` would end before the documented wait does; one rule would do |
| faf1ee6: a tied vote may wait 5 s longer | **Looser**, as the product's new margin needs: the old limit fails at 11.0 s. No margin sends a timestamp back, and one of 12.5% fails three scenarios |
| 6377e43: a restart takes the slower clock; a restore does not wait | As strict. Each bug is caught |
| 6377e43: a majority of the listed servers' clocks | **Another bug under the old name.** The new one is caught. The old one, taking out `servers++`, passes the short scenarios of clocks and restarts |

Those scenarios also pass if either `restartIfStuck` or `openEra` alone ignores its doubt. Each of these three lines
needs a scenario, or is not needed. No seeds were searched for them.

## The same check on quiet machines

We ran the same harness on six VMs of 8 cores, at commit 490ba75, with 2,000 groups. Four went through its 42 episodes:
with and without TLS, and with the default lease and one of 3 s. Two drew random mixtures of faults. There was no
duplicate, reversal, illegal refusal or lost command in 7.7 million answers.

| longest wait while service was owed, s | Go | HTTP and gRPC | TiKV's client |
|---|---|---|---|
| the episodes | 3.7 to 4.1 | 4.0 to 5.9 | 9.0 to 9.1 |
| the mixtures | 5.0 to 5.5 | 4.0 to 6.1 | **12.7, 19.0** |

The mixtures' misses were [traced later](pd-slack.md). The harness does not use the agent yet.

## A second check, with a new harness

Another independent check wrote its own load, recorder and checker, and ran commit 6d102bf once. In 303 episodes and
15.1 million answers it found **no duplicate, reversal, illegal refusal, lost command or revived key**. It **failed the
10 s in four episodes**, by up to 2.9 s, on a machine whose CPUs it had saturated.

Each member, server and client machine had a network namespace. About 160 Go clients and 9 agents (or 21 and 156) made
some 3,000 calls a second in an open loop, along with HTTP, gRPC and TiKV's clients, both directly and through agents.
One tenant was busy enough to be forwarded, and an operator gave commands throughout. The faults were the first check's
kinds, less drifting clocks, and also delay, repeated datagrams, revoked keys, restarts during a change of members, and
[stale clocks](stale-clocks.md). Every run ended with a restore. Seven clusters at a time shared 16 cores.

The table gives the longest wait in seconds while service was owed. HTTP and gRPC callers have a timeout of 1 s.

| members, and the run | episodes | answers | Go | HTTP, gRPC | TiKV's client | through an agent |
|---|---|---|---|---|---|---|
| 3 | 36 | 1,587,654 | 4.6 | 5.3 | 7.0 | 4.5 |
| 5, TLS | 38 | 1,771,591 | **10.5** | **10.6** | **10.6** | 6.6 |
| 5, lease 3 s | 36 | 1,723,787 | 5.2 | 6.9 | 9.6 | 5.1 |
| 3, TLS, lease 3 s | 38 | 1,841,961 | 8.4 | 8.6 | 8.3 | 7.4 |
| 5, TLS, lease 3 s, 2,000 groups | 13 | 838,672 | **10.1** | 9.9 | 6.9 | 7.1 |
| 3, TLS, 156 agents | 22 | 1,128,516 | 8.6 | **12.9** | 8.1 | 6.5 |
| 3, frozen and wrong clocks | 23 | 1,087,132 | 4.7 | 5.1 | 5.1 | 4.7 |
| the same, TLS, lease 3 s | 25 | 1,283,261 | 5.9 | 7.0 | 6.4 | 5.7 |
| 3, stale clocks | 8 | 447,237 | 4.6 | 4.8 | 5.6 | 4.6 |
| 3, changes of members | 11 | 465,492 | 3.7 | 3.8 | 3.8 | 3.8 |
| 5, changes of members, TLS | 13 | 585,652 | 3.9 | 3.9 | 4.1 | 3.8 |
| 5, mixtures | 19 | 1,173,898 | 5.3 | 9.9 | 8.7 | 3.7 |
| 3, mixtures, TLS, lease 3 s | 21 | 1,214,625 | **12.9** | 11.0, excused | 7.9 | 6.5 |

**The misses** were 332 of 15.0 million calls, all under TLS. Two followed restarts of the store, one came with blocked
UDP, and one with 52 agents restarting. In each, the load's own calls began up to 1.7 to 4.3 s late, and handshakes
failed, while the logs show new primaries within 4 s. So the clients probably lacked CPU, which the guarantees exclude.
To test that, those kinds of episode ran once more with three clusters at a time, and these callers waited 6.7 s at
most. The random draws differed, so that is no proof, and the verdict stands.

**The checker's excuses.** It makes none for a busy machine.

- No service is owed without a majority, while old disks make the majority, on a partition's minority side, under 35%
  loss, during a restore, to a caller whose agent is down, or to a probe that keeps asking one server.
- Three kinds of wait over 10 s are listed but not failed. TiKV's client is excused in mixtures and under 20% loss,
  which it did not need. HTTP and gRPC are excused in mixtures and when two of a group's servers freeze, which they
  needed once. Callers with timeouts of 2 or 3 s always are; they took up to 12.3 s, and 12.4 s with CPU to spare.
- Real time is not judged for the advanced tenant, after a restore, or after all clocks jump. A lag is excused in a time
  without service and for 10 s after it, and for 1 s after a member's freeze. "Within 1 s" went unjudged in two runs.
- Old clients may get `ErrWrongCluster` after a restore, and a revoked key has its 10 s. Any error of TiKV's client
  counts as retryable, unless it denies the tenant. An unconfirmed command may take effect or not.

**The check can fail.** It caught all 163 breaches that it planted in its records, and the stale clocks' reversal at
commit 32babac. It also caught three bugs that were planted in the product. Two of those, about frozen clocks, escaped
until the frozen primary was cut from the store at once, and some clients slept through the freeze.

**Earlier runs found four things.** A late grant set a server's time back by 1.4 s, which is mended. The other three
were met by narrowing the documents, and the harness follows the first two. Callers with a timeout of 3 s took 12.3 s
when members were silent. A stream's caller that asked only the first server of a route never got round a hidden
primary. And TiKV's client once took 10.3 s after one member was switched off.

**Not covered:** the peak load, lost unsynced writes, slow or full disks, drifting clocks, memory snapshots, `--strict`,
upgrades, tenants over their limits, a revoked member or authority, attackers, and hand-written datagrams.

## The second check, repeated

Two mends for safety followed that run. So an independent check, which wrote neither the oracle nor the harness, ran the
unchanged harness once at commit 3de66b1, on 32 CPUs instead of 16. It again found **no duplicate, reversal, illegal
refusal, lost command or revived key**. It **failed the 10 s in one episode**.

| | 6d102bf, 16 CPUs | 3de66b1, 32 CPUs |
|---|---|---|
| answers, in 303 episodes | 15,149,478 | 13,979,747 |
| late episodes, and late calls | **4, and 332** | **1, and 37** |
| longest wait of a Go client, s | **12.9** | 5.1 |
| of HTTP and gRPC with a timeout of 1 s | **12.9** | 6.4 |
| of TiKV's client | **10.6** | **12.1** |
| through an agent | 7.4 | 4.7 |
| of HTTP and gRPC with a timeout of 2 or 3 s, which is not judged | 12.3 | 11.5 |
| the most that the load's own timer ran late, s | 3.4 | 0.6 |

**The miss is not for lack of CPU,** since that cluster's load ran at most 0.3 s late. One zone was hidden from the
clients, with one member of three and two of a group's three servers. One of TiKV's clients lost 6 s before a live
member named it a server, and that was the hidden standby. Its next lookup, 2.5 s later, named the hidden primary again.
Only the third named the reachable server. Go clients waited 0.9 s. This is the first check's finding again, so
[the detour](detour.md) has not wholly mended it. It was not mended at this commit.

**More CPUs make an easier test.** The seeds, the rates of calls, the faults' timing and the checker were the same, but
fewer processes were starved. So this run does not cancel the earlier failure. The four earlier misses did not recur,
which fits a lack of CPU and does not prove it.

**The harness's two late changes** match the documents, but both ask less than before. Callers with timeouts of 2 or 3 s
are no longer judged, and no stream's caller keeps to the first server of a route. The excuse for HTTP and gRPC in every
mixture is wider than the documents' limit of one hidden server; this run did not need it.

**Reading the two mends found a backward timestamp,** which the harness did not. A member that froze takes a heartbeat
from before the freeze for fresh, for 0.5 s after it wakes. If one arrives just after that member is elected in a
restart, it brings back the [stale reading](stale-clocks.md) that `forgetClocks` dropped. The mend's own scenario, with
one heartbeat delayed by 44 s, sent a timestamp back under 2 seeds of 12 at commit 3de66b1, and under none with that
heartbeat lost. Those simulations shared the machine with the run's first minute. The other mend showed no fault.

That fault was then mended: [a reading must answer a later message](stale-clocks.md#the-argument-had-a-hole). The check from
outside has not been repeated since. The guarantees now name a hidden zone among the limits of TiKV's client.

## A third check, before and after the fixes

Date: 2027-01-05

Another independent check listed the promises as they stood at commit e69f4ed, without the documents' exceptions, and
wrote a new harness. Service is owed whenever a caller, a majority of the store and one server of the group can reach
one another. Each member, server and client machine is a process with its own network namespace. The load is about 2,700
calls a second, by every protocol, while an operator gives commands.

An *episode* is one script of faults, and a *run* is an episode on a fresh cluster. A run's *shape* is its number of
members, with `+tls` for TLS and `+lease` for `--lease 3s`. Stores of three or five had `--trust-clocks`. A run is
*starved* if the load put off a call by over 1 s. Its waits are then not judged, but its wrong answers count. If it
showed nothing wrong, the harness makes it once more, with fewer neighbours. No other run was repeated.

The whole check ran twice. **Both times its 32 cores were shared with builds and simulations.** For the first nine
minutes of the second, the load average was up to 490. The check was then given priority.

| | first | second |
|---|---|---|
| code | e69f4ed with drafts of some fixes, never committed | commit bbf4a7d |
| time | 22 min 4 s | 25 min 11 s |
| runs | 311 | 311 |
| answers | 25,607,144 | 25,603,888 |
| confirmed commands | 41,375 | 44,390 |
| broken runs | 30 | 19 |
| starved runs that were repeated | 18 | 37 |
| runs that stayed invalid | 0 | 4, all among the broken |
| promises not exercised | none | none |

### Every broken run

**Wrong answers and lost commands.** Both kinds are [known issues](../../docs/known-issues.md) that no design can fix. A
star marks a starved run, which is invalid as well as broken.

| episode | broken | first | second | cause |
|---|---|---|---|---|
| `old-membership` | no duplicate; no step back; confirmed commands stay done; an old disk catches up | 3+tls+lease, 4+tls+lease, 5+lease, 6+tls | 3+tls+lease\*, 4+tls+lease\*, 5+lease, 6+tls\* | A majority of disks from before a change of members start, cut off, and form a second store. |
| the same | within 1 s of real time | 4+tls+lease, 5+lease | 5+lease | Probably the second store, which starts seconds ahead. |
| `old-majority-clocks` | no step back; an old disk catches up | 3+tls+lease, 5+lease | 3+tls+lease\*, 5+lease | `--trust-clocks`, a bare majority with one old disk, and every clock a minute behind. |

**Waits over 10 s.** A *plain caller* uses HTTP or gRPC without an agent.

| episode | who waited | first | second | cause |
|---|---|---|---|---|
| `strict-restart` | all | 3+tls+lease, 5+lease, 6+lease: to 16.4 s | the same: to 15.0 s | A strict store waits for every member. |
| `clock-doubt` | all | 3+tls+lease, 5+lease: to 14.1 s | the same: to 15.2 s | An odd store waits if the clocks of its bare majority disagree. |
| `advance-interrupted` | one tenant's callers | 3: 16.3 s | 3: 16.3 s | An odd store suspends a tenant whose advance was under way. |
| `bare-restart` | one tenant's callers | 3+tls+lease: 13.5 s | held | The same, by chance. It is not mended. |
| `clock-one-wrong` | plain callers with a timeout of 3 s | 5+tls, 5+lease, 6+lease: to 12.7 s | the same: to 13.2 s | After a blackout they try two silent members twice, since their old streams broke. |
| `old-majority-control` | the same | held | 6+lease: 10.9 s | They spend three timeouts on silent members. |
| `advance-interrupted` | the same | held | 5+tls: 10.3 s | The same. |
| `successors` | TiKV's client | 3, 3+tls+lease, 5+lease: to 12.9 s | held | It was given hidden servers. [Mended](../bugs/pd-given-hidden-server.md). |
| `disk-slow` | all | 5+lease: 13.1 s | held | Hasty elections. [Mended in part](../bugs/hasty-elections.md). |
| `brief-120` | all | held | **4+tls+lease: to 15.5 s** | **New, and not mended.** See below. |

The misses in `clock-one-wrong` also count against "one wrong clock drags nothing along", though no timestamp was
dragged. The miss in `brief-120` also counts against "the promises hold when a server with 120 primaries dies".

**Timestamps over 1 s behind real time.** Order was kept.

| episode | first | second | cause |
|---|---|---|---|
| `cut-store` | 3+tls+lease, 5+lease | held | Ceilings were raised late after a cut, for a lag of up to 12 s. [Mended](../bugs/lag-after-a-cut.md). |
| `deaf-store`, `split-store` | 3, 5+tls | held | The same. |
| `mute-store` | 3+tls+lease, 5+lease, 6+tls | held | The same. |
| `off-servers` | 5+tls: 1.07 s | held | Probably a ceiling that a busy machine raised late. Not traced. |
| `mixture-wild` | held | **6+lease: 1.07 s** | Probably the same: the store had just changed its leader three times in 4 s. Not traced. |

Every other promise held in both. No process crashed or hung. With four or six members there was no wrong answer or lost
command outside `old-membership`.

**The slow failover.** In `brief-120` a server with 126 of 2,000 groups was switched off. Its failover should have begun
after 3 s. It began after 8.2 s, and ended after 12.1 s. The load average was about 240, and the followers kept losing
their leader, but the run was not starved by the harness's measure, so it counts. From 4 s after the fault, the balancer
proposed 64 to 71 moves a round, and up to 181 transfers were waiting. A server's silence is excused while large changes
are on their way to it, and while a member is stalled. So those moves probably delayed the suspicion, and then the
revocation. That is reasoned from the logs and the code, and not traced. One thing to try is to hold the balancer back
while a server is silent. Neither this miss nor the lag of `mixture-wild` has a test yet.

**The starved runs.** Each was repeated once, and is in the tables above if it then broke a promise.

- First: `crowd-no-udp` 3+tls+lease, 6+tls; `disk-full` 3; `disk-slow` 5+tls; `kill-servers` 5+lease; `kill-store`
  3+tls+lease, 5+lease, 6+lease; `off-store` 3, 5+tls; `power-cuts` 3+tls+lease, 5+lease, 6+tls; `restart-store`
  4+tls+lease; `restore-from-disk`, `strict-old-majority` and `successors` 5+tls; `strict-restart` 5+lease.
- Second: `advance-interrupted` 3, 4+tls+lease; `clients-cut` 5+tls; `clock-doubt` 3+tls+lease; `clock-one-wrong` 3,
  5+tls; `clock-stale` 5+lease; `clock-stale-frozen` 3+tls+lease, 5+tls, 6+tls; `freeze-both` 3+tls+lease, 4+tls+lease,
  5+tls, 5+lease; `freeze-members` 3+tls+lease, 5+lease, 6+lease; `freeze-primary` 3+tls+lease, 5+lease, 6+tls;
  `old-majority` 3+tls+lease, 4+tls+lease, 6+lease; `old-majority-clocks` 4, 6+lease; `old-majority-control` and
  `old-majority-empty` 3+tls+lease, 5+lease; `old-majority-forced` 3, 4+tls+lease; `old-majority-revoked` 3+tls+lease;
  `old-majority-witnessed` 3, 5+tls, 6+tls; `slow-primary` 3, 5+tls.

Starved callers waited up to 31 s, so an overloaded machine does miss the 10 s.

### Three added episodes

These cover faults behind the fixes that no episode had. The judge was unchanged. Each also ran at e69f4ed, in shape
3+tls, to show that it can fail.

| episode | at e69f4ed | at bbf4a7d |
|---|---|---|
| Another cluster takes a removed member's address. Go clients, agents, servers and commands start with the old list. | duplicates, steps back, undone commands and false "unknown tenant" | held in 4 and 6+tls |
| A drained server stalls and restarts, another is drained while stalled, and the store restarts. | a drained server was a primary again | held in 4 and 6+tls |
| A primary is revoked, unheard by it and by a minority. It runs on through a blackout and an old disk. | it served again | held in 4+tls and 6+tls |

In the first, plain callers and TiKV's client were given the true list, since
[nothing protects them without an ID](../bugs/stale-address.md#what-remains-without-an-id). Its run in 6+tls was starved,
and repeated once. Trials of the scripts in 4+tls showed no wrong answer. Those of the first were all invalid, one for a
mistake in the script and two starved.

## Part of the third check, repeated

Date: 2027-01-05

More fixes followed, to servers' renewals and claims, the store's restart with an empty disk, forwarding and revocation.
So an independent check ran part of the third check at commit acef810, with the same judge and seed. It had priority on
32 cores that it shared with simulations. It found **no new bug**. No run was starved, invalid or repeated.

| | four or six members | shapes 3 and 5+tls |
|---|---|---|
| episodes | those of the whole check | the twelve below |
| runs | 75 | 22 |
| answers | 6,108,240 | 1,813,516 |
| confirmed commands | 11,334 | 4,407 |
| broken runs | 4 | 2 |

The twelve are `brief-120`, `brief-stall`, `brief-merge`, `old-majority`, `old-majority-empty`, `disk-replaced`,
`members-replaced`, `hidden-zone`, `hidden-most`, `successors` and, under TLS only, `revoke` and `revoke-member`.

| episode | shape | broken | cause |
|---|---|---|---|
| `old-membership` | 4+tls+lease, 6+tls | no duplicate; no step back; confirmed commands stay done; an old disk catches up | As before: a majority of old disks form a second store. |
| the same | 4+tls+lease | within 1 s of real time: 5.3 s ahead | As before, probably the second store. |
| `strict-restart` | 6+lease | the 10 s, for all callers: 14.1 s | As before: a strict store waits for every member. |
| `clock-one-wrong` | 6+lease | the 10 s, for plain callers with a timeout of 3 s: 12.8 s; and so "one wrong clock drags nothing along" | As before: they try two silent members twice. |
| `brief-stall` | 3, 5+tls | no crash and no hang; and so "the promises hold when a primary stalls for 4 s" | A mistake in starting the check. See below. |

The first four rows are [known issues](../../docs/known-issues.md). The misses at bbf4a7d in `brief-120`,
`old-majority-control` and `mixture-wild` did not recur, which does not show that they are mended.

**The two runs of `brief-stall`.** In each, the paused server was ended by SIGHUP, and so was not ready at the end. The
check had been started in the background, and the shell that started it exited in that very second. A paused `sleep`
that was started in the same way was ended by SIGHUP too, while a running one was not. So the signal came from outside
the oracle. Both runs kept order and the 10 s, also through their second stall, but they count as broken. The episode
held in 6+lease.

**Not covered.** The runs with four or six members exercised every promise. Those with three or five did not exercise
disturbed clocks (two promises), a restore, `--strict`, blocked UDP or a rolling restart. Their other episodes and
shapes were not run, and nor were the three added episodes.

## The third check, repeated

Date: 2027-01-05

An independent check ran all of the third check once at commit c967ba4, with the same judge and seed. It took 19 minutes,
with priority on 32 cores that it shared with builds and single tests. Its 311 runs had 25,434,975 answers and 42,366
confirmed commands. **Sixteen runs broke a promise, all by known issues.** No run stayed invalid, and every promise was
exercised. The numbers are those of [the list](../../test/outside/PROMISES.md).

| episode | shapes | broken | cause |
|---|---|---|---|
| `old-membership` | 3+tls+lease, 4+tls+lease, 5+lease, 6+tls | 1, 2, 9, 10 | A majority of disks from before a change of members start, cut off. In the even shapes they served as a second store after 3.5 s. |
| the same | 4+tls+lease | 18: 5.9 s ahead | The second store restarts 6 s ahead. The breaches that were kept are its first answers. |
| `old-majority-clocks` | 3+tls+lease, 5+lease | 2, 10 | `--trust-clocks`, a bare majority with one old disk, and every clock a minute behind. |
| `strict-restart` | 3+tls+lease, 5+lease, 6+lease | 4a to 4e: to 15.5 s | A strict store waits for every member. Service returned 2 s after the last ones started. |
| `clock-doubt` | 3+tls+lease, 5+lease | 4a to 4e: to 14.9 s | An odd store waits if the clocks of its bare majority disagree. |
| `advance-interrupted` | 3 | 4a to 4d: to 16.3 s | An odd store suspends a tenant whose advance was under way. |
| `bare-restart` | 3 | 4a, 4c, 4d: to 13.3 s | The same, by chance. See below. |
| `clock-one-wrong` | 5+tls, 5+lease, 6+lease | 4d, and so 16: to 12.6 s | A stream's caller spends 3 s at each of two silent members. Its streams to the live ones broke in the blackout, so it passes those by, and comes round to the silent ones again. |

**A failed advance can still suspend its tenant.** In `bare-restart` the advance was given 0.15 s after a member was
switched off, and failed 0.4 s later. Its announcement stayed in the catalog, so a restart 1.6 s after that suspended the
tenant. The risk therefore lasts for as long as the member is down. Such an announcement is
[now withdrawn](../bugs/pending-advance.md).

Three runs were starved, and held when the harness made them once more: `brief-stall` 5+tls, `kill-store` 6+lease and
`mixture-wild` 5+tls. The earlier misses in `brief-120`, `old-majority-control` and `mixture-wild` did not recur. In seven
runs that held, callers with a timeout of 3 s waited 9.0 to 9.7 s.

## The third check, around the testers' finds

Date: 2027-01-06

An independent check ran all of the third check at commit 10c29a1, with the same judge and seed, in 18 minutes. Its 311
runs had 25,300,591 answers and 43,611 confirmed commands. **Sixteen runs broke a promise, two of them by a new bug.** No
run stayed invalid, and every promise was exercised. Four were starved, and held when the harness made them once more.

| episode | shapes | broken | cause |
|---|---|---|---|
| `successors` | 6+tls, 5+lease | 4a, 4b: 10.8 s | New: groups passed over a healthy standby that counted as full. Since mended. |
| `old-membership` | 3+tls+lease, 4+tls+lease, 5+lease, 6+tls | 1, 2, 9, 10; and 18 in all but the first | As above. |
| `old-majority-clocks` | 3+tls+lease, 5+lease | 2, 10: back by 6.2 s | As above. |
| `strict-restart` | 3+tls+lease, 5+lease, 6+lease | 4a to 4e: to 15.4 s | As above. |
| `clock-doubt` | 3+tls+lease, 5+lease | 4a to 4e: to 14.6 s | As above. |
| `advance-interrupted` | 3 | 4a to 4d: to 16.3 s | As above. |
| `clock-one-wrong` | 5+tls, 5+lease | 4d, and so 16: 12.6 s | As above. |

Another independent check ran all of it again after the last fix, at commit acc9a99, in 18 minutes, with priority on a
machine that was also running CI. Its 311 runs had 25,288,931 answers and 42,428 confirmed commands. **Fifteen runs broke
a promise, all by known issues.** They are the table's rows without `successors`, which now holds, and with
`clock-one-wrong` also in 6+lease, at 12.8 s. In `old-membership`, promise 18 broke only in 5+lease, and the run of
4+tls+lease stayed invalid for lack of CPU. Every promise was exercised. `mixture-wild` 5+tls and `strict-restart`
3+tls+lease were starved, and were made once more; the first then held.

An independent check ran all of it once more at commit b091486, with `-seed 3`, in 22 minutes. Its 312 runs had
25,537,583 answers and 39,577 confirmed commands, and every promise was exercised. **Seventeen runs broke a promise, all by
known issues.** Three of those stayed invalid for lack of CPU. Another 21 were starved, and were made once more.

| episode | shapes | broken | cause |
|---|---|---|---|
| `old-membership` | 4, 3+tls+lease, 5+lease, 6+lease | 1, 2, 9, 10; in 5+lease also 18, and 4d: 12.1 s | As above; and a caller's own timeouts. |
| `old-majority-clocks` | 3+tls+lease, 5+lease | 2, 10 | As above. |
| `strict-restart` | 3+tls+lease, 5+lease, 6+tls | 4a to 4e: to 16.3 s | As above. |
| `clock-doubt` | 3+tls+lease, 5+lease | 4a to 4e: to 15.1 s | As above. |
| `advance-interrupted` | 3; 5+tls | 4a to 4d: to 16.6 s; 4d: 10.8 s | As above; a caller's own timeouts. |
| `bare-restart` | 5+tls | 4a to 4d: 13.6 s | An advance began 50 ms before the leader was switched off, so the odd store suspended its tenant. |
| `clock-one-wrong` | 5+tls, 5+lease, 6+tls | 4d, and so 16: to 12.8 s | As above. |

Another ran all 312 again after the last fix, at commit 94ea9c3, with the same judge and seed, in three batches. They had
25,069,059 answers and 46,325 confirmed commands. No run was starved or invalid, and every promise was exercised.
**Fifteen runs broke a promise, all by known issues.** They are that table's, without `bare-restart` and without
`advance-interrupted` in 5+tls, which may have held only by timing. In `old-membership`, promise 18 broke in 4 and
3+tls+lease, and 4d held.

An independent check ran all of it at commit 44bc41a, with the same judge and `-seed 4`, in 19 minutes. Its 311 runs had
25,427,767 answers and 36,975 confirmed commands, and every promise was exercised. **Fourteen runs broke a promise, all by
known causes.** Six were starved, and were made once more: five then held, and none stayed invalid.

| episode | shapes | broken | cause |
|---|---|---|---|
| `old-membership` | 3, 4, 5+tls, 6+tls | 1, 2, 9, 10; in 3 also 18 | As above. |
| `old-majority-clocks` | 3, 5+tls | 2, 10 | As above. |
| `strict-restart` | 3, 4+tls+lease, 5+tls | 4a to 4e: to 16.2 s | As above. |
| `clock-doubt` | 3, 5+tls | 4a to 4e: to 14.4 s | As above. |
| `advance-interrupted` | 3+tls+lease | 4a to 4d: to 16.8 s | As above. |
| `clock-one-wrong` | 5+tls, 5+lease | 4d, and so 16: 12.7 s | As above. |

The README then named only a blackout as the cause of a strict or odd store's wait. `strict-restart` and
`advance-interrupted` have none: one member is killed and started while a minority is down. In seven runs that held,
callers with a timeout of 3 s waited 9.1 to 9.8 s.

An independent check began all of it again at commit e0c1519, with the same judge and seed, and was stopped for lack of
time after 213 of its 311 runs, so it has no summary. Those runs had 19,058,056 answers. **It is no pass: 80 runs were
invalid, and were not made again,** because simulations and builds took much of the CPU. Their waits are not judged,
though their wrong answers count. Of the others, 128 held and 5 broke a promise. The only wrong answers are in the
table.

| episode | shapes | broken | cause |
|---|---|---|---|
| `old-membership` | 3, 4, 5+tls, 6+tls, all starved | 2, 9, 10; and 1 in all but the last | As above. |
| `old-majority-clocks` | 3, 5+tls | 2, 10 | As above. |
| `strict-restart` | 3 | 4a to 4e: to 15.3 s | As above. |
| `bare-restart` | 5+tls | 4d: 11.9 s | One call spent four timeouts at members, two of them off, while the store restarted. Probably the known issue; the run was nearly starved. |
| `successors` | 4 | 4c: to 12.5 s | **Not a known issue, and not traced.** Three calls for the busy tenant timed out at every member in turn. Failovers were slow and the store's leader changed three times, so lack of CPU is likely, but the run counts. |

The invalid runs: `advance-interrupted` 5+lease, 3+tls+lease, 6+tls; `brief-stall` 5+lease, 4+tls+lease;
`client-stranded` 5+tls; `clients-cut` 3, 5+tls, 6+tls, 5+lease, 3+tls+lease; `clock-all-back` 3+tls+lease;
`clock-doubt` 3, 5+tls, 4+tls+lease; `clock-one-wrong` 3, 5+tls, 5+lease, 3+tls+lease, 4+tls+lease; `clock-stale` 3,
5+tls, 5+lease, 6+lease, 3+tls+lease; `clock-stale-frozen` 5+tls, 4, 5+lease, 3+tls+lease; `crowd-no-udp` 3+tls+lease,
4+tls+lease; `disk-full` 6+lease, 3+tls+lease, 5+lease; `disk-hung` 4+tls+lease; `disk-slow` 3+tls+lease;
`freeze-primary` 5+tls; `hidden-most` 5+tls, 5+lease, 3+tls+lease; `hidden-zone` 5+tls, 3+tls+lease; `jitter`
4+tls+lease; `member-dead-replaced` 5+tls; `members-replaced` 6+tls, 3+tls+lease; `mixture` 5+tls, 3+tls+lease, 6+tls;
`mixture-machines` 3, 5+tls, 3+tls+lease; `mixture-wild` 3, 5+tls, 5+lease, 3+tls+lease, 4+tls+lease;
`old-majority-clocks` 4+tls+lease, 6+lease; `old-majority-revoked` 6+tls, 3+tls+lease, 4+tls+lease; `old-membership` 3,
4, 5+tls, 6+tls; `power-cuts` 4, 5+tls; `revoke` 5+tls, 3+tls+lease, 4+tls+lease; `revoke-member` 6+tls; `slow-primary`
3+tls+lease; `strict-old-majority` 3+tls+lease, 6+tls; `strict-restart` 5+tls, 4+tls+lease; `successors` 5+tls,
3+tls+lease; `successors-staggered` 5+tls.

## The third check, with a fifth seed

Date: 2027-01-06

An independent check ran all of it at commit 31927c0, with the same judge and `-seed 5`. Its summary was "311 runs, 0 of
them invalid; 25340385 answers and 41546 confirmed commands, in 18m26s". Every promise was exercised. **Fifteen runs
broke a promise, all by known issues.** `freeze-members` 3+tls+lease and `mixture-wild` 5+tls were starved, and held
when the harness made them once more.

| episode | shapes | broken | cause |
|---|---|---|---|
| `old-membership` | 3+tls+lease, 4+tls+lease, 5+lease, 6+tls | 1, 2, 9, 10; in 5+lease also 18, and 4d: 12.0 s | Several old disks start a second store. The late caller spent its timeouts at a silent server and three silent members. |
| `old-majority-clocks` | 3+tls+lease, 5+lease | 2, 10 | `--trust-clocks`, one old disk and wrong clocks. |
| `strict-restart` | 3+tls+lease, 5+lease, 6+lease | 4a to 4e: to 15.5 s | A strict store waits for every member. |
| `clock-doubt` | 3+tls+lease, 5+lease | 4a to 4e: to 14.6 s | An odd store waits if its clocks disagree. |
| `advance-interrupted` | 3 | 4a to 4d: to 16.3 s | An odd store suspends a tenant whose advance was under way. |
| `clock-one-wrong` | 5+tls, 5+lease, 6+lease | 4d, and so 16: to 12.5 s | A caller's own timeouts, with streams from before a blackout. |

It also traced the two misses at commit e0c1519, and repeated their episodes at commit 31927c0, two at a time on eight
cores of a busy machine. Neither miss recurred in a valid run, but **the first is a bug that was not known.**

**In `successors`, hidden standbys take the group from its one healthy server.** Eight servers reach only the store, and
each is paused when it becomes the group's primary. In the late run the ninth served the busy tenant five times, each
for under a second, with gaps of 2 to 4 s. A caller with a timeout of 1 s asks one member at a time, and not every
member was served in each of those spells. So three calls missed two or three in a row.

`tso events` shows why the spells end. In each of ten repeats, hidden servers claimed the group from the healthy one
four to seven times, by both ordinary and [urgent claims](../bugs/primaries-fail-in-turn.md). Only members can reach those
servers, so the requests behind the claims must be ones that members forward. Members asked those servers as the busy
tenant's forwarders, and [no longer do](../bugs/claims-by-hidden-forwarders.md). Lack of CPU lengthened each cycle, but did
not cause it.

In shape 4, with seeds 4 to 29, all 26 runs held. Their longest waits were 4.1 to 9.7 s. Seeds 10, 11 and 12 were
starved at first, and so invalid; in seed 10 a call then waited 11.5 s.

**In `bare-restart`, a caller spent four timeouts of 3 s.** The first was at a live member, which kept the call while
the store restarted. The second was at the member that had just started, and the last two at members that were off.
Service returned 4 s after that member's start, and the member answered others a second before the call left it. The
logs do not show why it did not answer this one, but the load itself was then up to 1 s late. So this is the known issue
of a caller's own timeouts, probably made worse by lack of CPU.

In 5+tls, with seeds 4 to 13, all ten runs held. In six of them such a caller waited 9.4 to 9.6 s, which leaves no room
for a fourth timeout. Seeds 4 and 5 were starved at first, with the load 4 to 5 s late and waits of up to 18.2 s.

## The third check, with a sixth seed

Date: 2027-01-06

An independent check ran all of it at commit d5fd3f4, with the same judge and `-seed 6`. Its summary was "312 runs, 0 of
them invalid; 25704459 answers and 36829 confirmed commands, in 20m55s". Every promise was exercised. **Fourteen runs
broke a promise, all by known issues.**

| episode | shapes | broken | cause |
|---|---|---|---|
| `old-membership` | 3, 4+tls+lease, 5+tls, 6+lease | 1, 2, 9, 10; in 5+tls and 6+lease also 18 | Several old disks start a second store. |
| `old-majority-clocks` | 3, 5+tls | 2, 10: back by 6.3 s | `--trust-clocks`, one old disk and wrong clocks. |
| `strict-restart` | 3, 4, 5+tls | 4a to 4e: to 16.6 s | A strict store waits for every member. |
| `clock-doubt` | 3, 5+tls | 4a to 4e: to 14.5 s | An odd store waits if its clocks disagree. |
| `advance-interrupted` | 3+tls+lease | 4a to 4d: to 16.5 s | An odd store suspends a tenant whose advance was under way. |
| `clock-one-wrong` | 5+tls, 5+lease | 4d, and so 16: 12.6 s | A caller's own timeouts, with streams from before a blackout. |

Fifteen runs were starved at first, with the load 1.0 to 2.1 s late, and the harness made them once more. None had given
a wrong answer. `clock-doubt` 5+tls had waited 15.9 s, and then broke as the table says. The others had waited 7.6 s at
most, and then held: `clock-stale-frozen` 5+tls; `cut-store` 4, 5+tls; `freeze-members` 5+tls; `kill-store` 5+tls;
`mixture-machines` 5+lease, 3+tls+lease, 6+tls; `mute-zone` 4+tls+lease; `off-store` 3+tls+lease; `pause-store` 5+tls;
`power-cuts` 5+tls, 4+tls+lease; `slow-both` 4+tls+lease.

## The third check, with a seventh seed

Date: 2027-01-07

An independent check ran all of it at commit 979942b, with the same judge and `-seed 7`. Its summary was "311 runs, 0 of
them invalid; 25110294 answers and 48062 confirmed commands, in 16m53s". Every promise was exercised, and no run was
starved or made again. **Thirteen runs broke a promise, all by known issues.**

| episode | shapes | broken | cause |
|---|---|---|---|
| `old-membership` | 3+tls+lease, 4, 5+lease, 6+lease | 1, 2, 9, 10; in all but the first also 18; in 6+lease also 4d: 12.0 s | Several old disks start a second store. The late caller spent its timeouts at a server during a failover, and at three former members that were cut off. |
| `old-majority-clocks` | 3+tls+lease, 5+lease | 2, 10: back by 6.3 s | `--trust-clocks`, one old disk and wrong clocks. |
| `strict-restart` | 3+tls+lease, 5+lease, 6+tls | 4a to 4e: to 14.7 s | A strict store waits for every member. |
| `clock-doubt` | 3+tls+lease, 5+lease | 4a to 4e: to 14.5 s | An odd store waits if its clocks disagree. |
| `advance-interrupted` | 3 | 4a to 4d: to 16.3 s | An odd store suspends a tenant whose advance was under way. No other tenant was late. |
| `clock-one-wrong` | 5+lease | 4d, and so 16: 12.6 s | A caller's own timeouts, with streams from before a blackout. |

In `old-membership`, the second store served only HTTP and gRPC callers without an agent, on the machine that was cut
off with it. Without those answers, the four records have no duplicate and no step back.

In eight runs that held, the longest wait was 9.0 to 9.8 s. In seven it was a caller's with a timeout of 3 s. In
`member-dead-replaced` 6+tls it was that of TiKV's client, 9.2 s.

## The third check, with an eighth seed

Date: 2027-01-07

An independent check ran all of it at commit 8c4a9bc, with the same judge and `-seed 8`. Its summary was "311 runs, 0 of
them invalid; 24954021 answers and 46162 confirmed commands, in 16m50s". Every promise was exercised, and no run was
starved or made again. **Fourteen runs broke a promise, all by known issues.**

| episode | shapes | broken | cause |
|---|---|---|---|
| `old-membership` | 3, 4, 5+tls, 6+tls | 1, 2, 9, 10; in all but 4 also 18 | Several old disks start a second store. |
| `old-majority-clocks` | 3, 5+tls | 2, 10: back by 6.2 s | `--trust-clocks`, one old disk and wrong clocks. TiKV's clients saw the step back, and stopped. |
| `strict-restart` | 3, 4+tls+lease, 5+tls | 4a to 4e: to 14.6 s | A strict store waits for every member. |
| `clock-doubt` | 3, 5+tls | 4a to 4e: to 14.4 s | An odd store waits if its clocks disagree. |
| `advance-interrupted` | 3+tls+lease | 4a to 4d: to 16.2 s | An odd store suspends a tenant whose advance was under way. No other tenant was late. |
| `clock-one-wrong` | 5+tls, 5+lease | 4d, and so 16: 12.6 s | A caller's own timeouts, with streams from before a blackout. Three calls each went twice to both members that were off. |

In `old-membership`, the second store again served only HTTP and gRPC callers without an agent, on the machine that was
cut off with it. Without those answers, the four records have no duplicate and no step back.

In five runs that held, the longest wait was 9.0 to 9.6 s. Each was a caller's with a timeout of 3 s.

## The promises of cluster version 3

Date: 2027-01-08

A review of release 0.1.0 found 17 groups of promises that the list lacked, and version 3 made more. They are now
numbers 58 to 93: 22 are judged from outside, 11 rest on the project's tests, and 3 are not checked. Promise 34, on
upgrades, is now judged too. That took 34 new episodes.

**A snapshot of memory needs no copy of a process.** The list had said that the harness could not show one. But a
process that is frozen with its clocks is a snapshot. The member goes on from a copy of its disk on a second host, and
the router later gives the address back. This differs from a real snapshot in that the member restarts when it is taken.

Each episode was run on the builds of that morning, with seed 1, in one to three shapes. These were also run on 0.1.0,
with four members:

| episode | broken on 0.1.0 |
|---|---|
| `memory-store` | 2, 9, 12 to 15, 58: an advanced tenant goes back |
| `memory-store-behind`, `memory-store-overruled` | 1, 2, 15, 58: over 800 duplicates each |
| `old-store` | 2, 8 to 14, 59 |
| `vacant-seat` | 2, 10, 61: back by 5.8 s |
| `planned-changes` | 63: 11,441 answers over 50 ms ahead |
| `commands` | 64 |
| `restore-predecessor` | 1, 2, 65: 16 duplicates |
| `crowd-readers` | 67, 72: Go clients wait 3.4 s, against 0.2 s now |
| `clock-needed` | nothing, so it does not show the bug of a crawling clock that 0.1.0 has; the simulator's tests do |

**It found two bugs in the new code,** and both are fixed.

- After a change of members, servers that restarted with their files never registered again. `brief-merge` showed it
  with three members, and a script on loopback in 5 clusters of 18. After commit 36d3305e it was none of 18.
- Against members of 0.1.0, a repeated `tso tenant create` said that it had created the tenant. `upgrade` showed it.

**Changes to the older episodes.** No timing changed. Servers now have a directory for their file. A witness would hide
a mistake in the store's own rules, so they lose it in the blackouts of `old-majority*` and `clock-stale*`. The
operator's tenants begin at 1,000,001, to clear a catalog of 400,000. Promise 72 judges the lag of every answer, where
18 needs a leader and 15 calm seconds. Promise 71 judges the 3 s that 17 only named. The old planted bugs no longer
applied, so four of `internal/lab/planted` were tried in their place, and all were caught. The judge of waits counts a
vacant seat as a dead member. That is looser than before for three or five members, and is what the product now
promises.

**Four new episodes were wrong at first.** One expected a halt though no command was lost, and became two. One blocked
the TCP of clients that are set to use no UDP. One looked in the logs for an advance's exact target, and members log
what it has grown to, 17 ms more. One replaced two dead members without the `--destroyed` that the command asked for.

Four runs seemed 6 to 45 s ahead of real time. The virtual machine's wall clock had been stepped, as the processes' logs
showed. Such a run is now called invalid, and its breaches are still printed.

## Two episodes that stay late

Date: 2027-01-08

Both were traced at commit 42eed870, with `-episode clock-one-wrong,strict-restart -shape 6,6+tls -seed 7903`.

### `clock-one-wrong`: 12.8 s, for one to three calls in a run

Clocks play no part. After the second blackout, two of six members stay off, and the store serves again 3.6 s after the
rest start. A caller with a gRPC stream to each member, and a timeout of 3 s, then does this:

| from | it asks | and gets |
|---|---|---|
| 0 s | the two members that are off | two timeouts |
| 6.0 s | the four others, on its streams from before the blackout | four resets |
| 6.8 s | the two that are off, again | two timeouts |
| 12.8 s | a live member, on a new stream | its timestamps |

**The product cannot fix that.** The resets come from the kernels, so no process of the oracle hears from the caller for
12.8 s. To reset the old connections sooner, a member would have to know them after a power cut, and so sync each one to
disk before it accepts it. A silent server and two silent members would still cost such a caller 9 s.

The caller can. [The API](../../docs/api.md#finding-a-server) says to ask a silent member only after the others have
failed twice. The check's callers are older than that rule, and are left as they are, so the episode stays broken.
`clock-one-wrong-careful` is the same script with callers that keep the rule. Their longest wait was 7.2 s, in 6+tls.

### `strict-restart`: 14.6 to 17.5 s, until the dead members return

A minority is off, and one more member restarts. The store must then restart, and with `--strict` it waits for all.

**A rule that would pass the episode was considered.** There is no blackout here: half of the seats never stopped. Every
quorum meets that half, so its memory holds every committed entry, whatever any disk holds. `--strict` could wait for
all only while fewer than half of the seats have run throughout.

**It was not taken.** Release 0.1.0 promises that `--strict` makes any minority of old disks safe, and that a member
which was restored from a snapshot of its memory counts as one. Such a member cannot tell that it has not run
throughout. Among six, it, one old disk and the two absent members are a whole quorum, so an entry could be lost. The
rule would break that promise for the very users who gave up promise 4 to have it. After a real blackout no rule helps:
two absent members and two old disks are a quorum too.

## The whole check of cluster version 3

Date: 2027-01-08

An independent check ran all of it once at commit ba71015a, with `-seed 899`, and release 0.1.0 as `-older`. Its summary
was "405 runs, 0 of them invalid; 30470110 answers and 50440 confirmed commands, in 25m28s". Every promise that it
judges was exercised. **Five runs broke a promise, all by known issues.**

| episode | shapes | broken | cause |
|---|---|---|---|
| `old-membership-forgotten` | 4, 6+tls | 1, 2, 9, 10; in 4 also 18. There were 22 and 9 duplicates. | Several old disks start a second store, beside a server that has lost its file (R5). |
| `strict-restart` | 4, 6+tls | 4a to 4e: to 16.5 s | A strict store waits for every member. |
| `clock-one-wrong` | 6+tls | 4d, and so 16: four calls, to 12.8 s | A caller's own timeouts, twice at each of two members that were off. |

In `old-membership-forgotten`, promise 31 held. Every step back involved an HTTP or gRPC caller without an agent, on the
machine that was cut off with the second store. `old-membership`, in which the server keeps its file, broke nothing.

Three runs were starved at first, with the load 1.02 to 1.13 s late: `old-majority-forced` 5, `strict-old-majority`
4+tls and `bare-restart` 3+tls. None had given a wrong answer, or waited over 4.3 s. They held when the harness made
them once more.

| caller | longest wait in the 400 runs that held, s | run |
|---|---|---|
| Go client | 7.6 | `disk-slow` 4+tls |
| through an agent | 7.5 | the same |
| HTTP and gRPC, timeout 1 s | 7.5 | the same |
| HTTP and gRPC, timeout 3 s | 9.9 | `memory-leader` 6 |
| TiKV's client | 9.2 | `member-dead-replaced` 6+tls |

A caller with a timeout of 3 s waited 9.1 to 9.9 s in eight runs, all with six members. That leaves almost no slack.

## The whole check, after the work on speed

Date: 2027-01-08

An independent check ran all of it once at commit a472c20c, with `-seed 4127`, and release 0.1.0 as `-older`. Its summary
was "405 runs, 0 of them invalid; 30231013 answers and 57325 confirmed commands, in 24m10s". Every promise that it
judges was exercised, and no run was starved or made again. **Seven runs broke a promise: six by known issues, and one
in a new way.**

| episode | shapes | broken | cause |
|---|---|---|---|
| `memory-store-behind` | 4+tls | 4b, and so 58: three calls, to 13.1 s | **New.** Clients keep routes from a history that the store has lost. See below. |
| `old-membership-forgotten` | 4, 6+tls | 1, 2, 9, 10, 18. There were 19 and 25 duplicates. | Several old disks start a second store, beside a server that has lost its file (R5). Promise 31 held. |
| `strict-restart` | 4, 6+tls | 4a to 4e: to 16.3 s | A strict store waits for every member. |
| `clock-one-wrong` | 6, 6+tls | 4d, and so 16: two calls in each, to 12.8 s | A caller's own timeouts, twice at each of two members that were off. |

In the 398 runs that held, a caller with a timeout of 3 s waited 9.3 to 9.8 s in six, all with six members. No other
caller waited over 7.6 s, which was in `disk-slow`.

The list of promises gained numbers 94 to 121. Of those, 22 rest on the project's tests and 6 are not checked. **No
episode judges any of them.** The load has no caller that uses frames, a library or `NextAsync`. It keeps no server
busy, and its members have one lane.

### Routes from a lost history

**What the record shows.** The members' snapshots were taken at 6.9 s. At 14.3 s the store found server s3 silent for
150 ms, which the script had not planned, and gave its ten groups to standbys. At 16.3 s every member went back to its
snapshot, with its clocks 9.5 s behind. The store restarted, and from 17.2 s s3 was primary of ten groups again.

Calls for those ten groups then kept waiting, for up to 5 s at a time, until the load ended at 33.7 s. That befell only
Go clients and agents. The groups of s1 began to wait in the same way at 32.3 s, when the balancer moved some of them.
TiKV's client gives up on a request after 3 s, so three of its calls through an agent failed twice, and took 12.4 to
13.1 s. No answer was wrong. The run with six members held, though a Go client waited 5.1 s there too.

**The likely cause** is read from the code, and has not been reproduced.

1. A restart numbers its era by the clock, and avoids only the very numbers that servers remember (`newEra`). The lost
   restart began at 0.89 s past the minute, and the new one at 0.61 s. So the new era is probably below the lost one.
2. A client takes only a later route (`route.Learn`), so it keeps the lost one.
3. The server which that route names thinks its own view is behind. It parks the request, and sends no redirect.
4. The true primary serves the call when it is asked as a standby, but sends no route, since the client's seems later.
5. Only the store can contradict the route. While the named primary serves other tenants, a tenant asks the store only
   after a long wait (`askOthers`).

The servers' and the store's comparisons of positions were the same at commit ba71015a, where this episode held. Whether
the client's new patience lengthens the waits is not known, nor why one agent waited 5 s twice running. **It is not
fixed.**

## Failovers that are ahead, and the bounds

**The old load could not see a wrong closing ceiling.** With a build whose members record nothing of what a server took,
`kill-servers` held: its group is ahead, but takes less than the margin of 65,536 values. The episodes `ahead-*` take that
many in each of 180 calls a second. Each build below ran once, with four members.

| what was broken on purpose | episode | breaches |
|---|---|---|
| members record nothing of what was taken | `ahead-failovers`, `ahead-slow-link` | 3,959 and 490 duplicates |
| an offer does not say what was taken | `ahead-gathered` | 581 duplicates |
| a restarted or new member is always sure | `ahead-forgotten` | 90 duplicates, but only once its last round had been added |
| the minimum is a ceiling, and the maximum lacks offsets | `ahead-forgotten` | 92,679 and 506 |

Every run now has callers that use frames, `ReserveAsync` and the bounds. The runs here were a part of the check, on a
busy machine. They had no duplicate and no step back.

**A false maximum.** In `memory-store-behind` and `memory-store-overruled`, with six members, one call each got a maximum
9 to 10 s below earlier timestamps. A server had forwarded it, and the store answered within 20 ms of resuming, before any
witness had halted it. A server now raises what it passes on to its mark's limit (`core/server/bounds.go`). That loosens
a server's maximum by up to 2 s. To make the request wait for a round would not, but was not tried. A caller that asks
such a store directly can still be misled (R84). `memory-store-bounds` had nine false maxima without the fix, and none with it.

**One late call.** In `advance-interrupted`, with six members, a caller with a timeout of 3 s waited 10.03 s. It lost one
timeout while the store restarted, and one at each of two members that were off.

**Two answers were 55 ms behind,** which broke promise 123 in `failover-shifts`, in the shape `6+lease`. The
machine was overloaded, and their server had just taken over. The cause was not traced.

**A wrong test.** `tickets` first demanded fewer handshakes than clients after a blackout, and counted 996 for 450 in a
starved run. The promise is that none is *needed*, and clients may still dial in an outage. Its clients now fail every
handshake, and each must be served.

On a full volume a member logs that it cannot save the tickets' secrets. Only the log has its room beforehand.

## The check with seed 31

Date: 2027-01-08

An independent check ran commit 34229a0b once, with `-seed 31`, and release 0.1.0 as `-older`. It had 22 cores of a busy
machine. **It was stopped after 33 minutes, with 401 of 438 runs done:** 392 held, five broke a promise, and four were
invalid. Their 30.8 million answers had no duplicate and no step back. No run was repeated. Of `crowd-readers` only one
shape ran. `old-membership-forgotten` did not run, nor did the 13 newest episodes, from `ahead-failovers` on.

| episode | shapes | broken | cause |
|---|---|---|---|
| `memory-store` | 4 | 125, and so 58: two maxima, 24 minutes too low | **New, and a wrong answer.** See below. |
| `successors-staggered` | 4+tls+lease | 4a: 39 calls, to 13.7 s | **New** (P246). See below. |
| `pause-zone` | 4 | 72: 818 answers, to 11.5 s behind | Probably D19, but the last check did not show it. See below. |
| `strict-restart` | 4, 6+tls | 4a to 4e: to 16.2 s | A strict store waits for every member. |

The causes below are read from the records and the code. None has been reproduced.

**A false maximum, through a server.** A tenant was advanced a second before the store went off, and then back to its
snapshot. The servers found their era lost, and forgot their views (`forgetView`). `rememberedMax` takes the highest
offset from the view, so two answers within 31 ms of the store's return lacked that tenant's offset. Their callers could
reach no member, so R84 does not cover this.

**Late Go clients.** Eight of nine servers stalled in turn, and the store took a second over each failover. Other callers
were served for the same tenants meanwhile, and none of another kind waited over 8.6 s. Most of the longest calls ended
only when all servers resumed. So the fault is probably the client's, and may be its patience (P245).

**Late values.** Two members of four and two servers were paused for 13 s. All the late values were of nine groups, and
came 80 to 140 ms after those resumed, as the store elected a leader. Order was kept.

**Invalid runs.** `old-membership` 6+tls and `old-store` 4+tls were starved. `leads` was invalid in both of its shapes, so
**promise 71 was not judged.** Its greedy callers ended at once: the balancer seems to have left the busy tenant no
neighbours. The episode needs mending.

### Whether the check is as strict as it was

This is from reading its changes since commit a472c20c. No limit, timing or script of an earlier episode has changed, the
judge has no new excuse, and the new callers have draws of their own. Damage and lies still hit a log's records.

- `TestCheckUsesOnlyWhatAUserCan` now allows `admin`. That is a public package, which only `admin-churn` uses, and its
  results are held to the command's status. The test still keeps its purpose.
- **`disk-full` is weaker.** The log's room is taken beforehand, so a full volume should fail no save, yet it still excuses
  waits. `disk-reserved` excuses none, and `disk-needed` has disks that cannot save. No episode makes a log run out of room.
- **A power cut is weaker for the spare file.** It goes by the size that each inode last synced, and logs now take turns
  in two inodes. So an unsynced write over old records survives. `TestAPowerCutAtAnySyncLeavesTheLastSaveOrTheNext` tests
  the disk alone under power cuts.
- Promises 106 and 107 each lost a clause with its feature, though the list says that it never shrinks.

[The false maximum](bounds.md#a-store-that-has-gone-back) and [the late values](../bugs/lag-after-a-cut.md#a-primary-that-resumed-with-half-of-the-store)
have since been traced and fixed. The second was not D19.

## Mending the check for 0.2.0

Date: 2027-01-08

These were single runs with seed 31, on five cores of a busy machine. None had a duplicate or a step back.

| what was weak | the change | how it was tried |
|---|---|---|
| `leads` had no greedy tenants, since the balancer now splits the busy one off within seconds. | Its group is pinned for the first two steps, with all 19 neighbours. The limits and waits are the same. | With no limit on a tenant's share, 5,351 answers broke 71. |
| `disk-full` excused waits, and failed no save. | It takes away the room that members keep. It is invalid unless they log failed saves. | All four members did. |
| A power cut spared unsynced writes over old records. | Each sync keeps a copy of its file, and a power cut puts that back. | With no sync in a compaction, `compactions` broke 101. |
| `follow-clients` could hold [by luck](../bugs/advance-stopped-the-balancer.md). | The tenants must come home a second time. | Without the fix, both demands failed. |
| Promises 106 and 107 had lost a clause each. | 107's is true again. 106's is in part C, as no longer true. | |

Three episodes are new, for promises that no test of real processes showed. **Two of them find faults that are not fixed.**

- **`thin-link` breaks 110** (O270). A member and a server need about 1.4 MB, at 100 KB a second. With four members they
  took 28 to 38 s. With six under TLS, neither was ready after 40 s, in both runs. The members had by then sent them 2.9 MB,
  each a part of a copy, and their links kept timing out. Other traffic took 1.1 MB. Probably a connection that loses a few
  packets looks stopped, so the next member is asked while the first still sends.
- **`client-lossy` breaks 4a and 105 at times** (P272). The longest waits of three runs were 7.1, 9.8 and 11.4 s. In the last,
  seven of that machine's 19,661 calls were late. Agents, which are busier, waited 6.4 s at most. The cause is not traced.
- **`compactions` holds.** Its first draft created and deleted the same 20,000 tenants, and full volumes then failed saves.
  The catalog remembers such commands, so it grows by megabytes though the tenants do not. The episode now gives commands
  that are refused.

A fourth put the cluster behind a NAT. Release 0.1.0 passed that too, so it said nothing of the fix, and was dropped.

**`ahead-slow-link` broke 126** in both of its runs, in the shape `6+tls` (O271). The slow primary was dismissed after 7.7 s and
1.7 s. All calls had been slow as the load began, 9 s before the fault. By the code, that turns the quick rule off for 10 s
(`troubledAlone`).

### Three changes to tests

These are judged from reading.

- **The older build of `test/upgrades` keeps an import** (319a12e9). It is as strict. A rule of version 3 now uses that
  import, and a build that stops at version 1 never applies it. The rule of version 2 is still cut out.
- **44 tests get four cores** (3f4bf433). No limit or script changed, and none of them is about a lack of CPU. They are as
  strict in what they assert. They no longer meet a nearly starved machine by chance, and their members may now use three
  lanes and not one.
- **`expectLooks` calls `keepHedge`** (e30da73c). It is as strict. It runs the product's code in place of a copy, and no
  expected number changed.

## The check with seed 47

Date: 2027-01-08

An independent check ran commit 83d62919 once, with `-seed 47`, and release 0.1.0 as `-older`. It took 27 minutes on 32
cores. **Of all 445 runs, 436 held and nine broke a promise.** They had 35,112,299 answers and 66,561 confirmed commands.
Five runs were starved at first, and held when the check made them again. No other was repeated.

| episode | shapes | broken | cause |
|---|---|---|---|
| `mixture-wild` | 6 | 4e: one call, 10.01 s | **New** (C290). See below. |
| `old-membership-forgotten` | 4, 6+tls | 1, 2, 9, 10, 18, 94, 96, 124, 125. There were 12 and 10 duplicates, and 6,382 and 5,744 steps back. | Several old disks start a second store (R5). No other run had a wrong answer. |
| `strict-restart` | 4, 6+tls | 4a to 4e: to 16.8 s | A strict store waits for every member (M66). |
| `clock-one-wrong` | 6, 6+tls | 4d, and so 16: five calls, to 12.8 s | A caller spends its time at silent members (C77). |
| `thin-link` | 4+tls, 6+lease | 110: a member was ready after 42 and 44 s | Several members send their copies at once (O270). |

**A late call of TiKV's client.** Its server was cut off at 23.2 s, and its member at 26.6 s, just before its lookup. Its
poll failed only at about 32 s, so three lookups went to the silent member. That member returned at 33.0 s; otherwise the
call would have taken 12 s. C78 takes two silent members, and this took one. Since commit 10f83da6 a member holds no
[poll](pd-slack.md#nine-seconds-become-six) for 3 s after a server's loss. A held poll would have failed 3 s sooner, so
release 0.1.0 was probably in time. This is read from the record and the code, and has not been reproduced.

**Two new episodes** cover the fixes of commit 941c9503. These are the longest waits of Go clients, in the shape `6+tls`
with seed 47. After the fixes both held in `4+tls` too.

| episode | before the fixes | after |
|---|---|---|
| `secrets-lost-no-udp` | 13.8 s, and 10.6 s through an agent | 6.2 s |
| `secrets-lost-slow-links` | 9.2 s | 6.8 s |

**So the second does not confirm its fix.** Its draft had shown up to 13.7 s on a busy machine. On an idle one, and before
the fixes, four runs of the draft and six more of the episode all held, with 6.7 to 8.5 s.

### Changes to tests

- **`pace_test.go` names a field** (941c9503). It is as strict, since no value or limit changed.
- **An idle client's member goes at every phase of its polls** (83d62919). This only adds a test.
- **The random logs' checker takes an archived offset only for a deleted tenant** (a1970c2d). That is stricter than before
  83d62919. It drops that commit's check of a tenant that returns from the archive. A count in one run found no such return.

## The check with seed 53

Date: 2027-01-09

Commit 8340204b ran with `-seed 53 -shape 6+tls -jobs 11`, and release 0.2.0 as `-older`. **This was only part of the
check:** one shape, stopped for lack of time after 129 of its 154 runs. Of those, 98 held, and eight broke a promise.
Eleven clusters of that shape were too many for 32 cores, so 23 more were starved. Their answers were right, and their
waits were not judged.

| episode | broken | cause |
|---|---|---|
| `old-membership-forgotten`, `strict-restart`, `thin-link` | as with seed 47 | R5, M66 and O270. |
| `memory-leader`, `memory-store-overruled` | 11, and what follows from it | Their processes got SIGHUP when the check's parent process was killed by mistake. |
| `crowd-readers` | 67: a call waited 113 ms | Not traced. Other runs were starved at about that time. |
| `follow-clients` | 127: one tenant was not home after 30 s | Not traced. |
| `replace-returns` | 9, 10, 62: a moved tenant was later in a third group | Probably the balancer, which the judge does not allow for. See below. |

That tenant left its group 22 s after the move, just after the balancer's cooldown of 20 s, in a starved run in which
the balancer acted nearly every second. The record keeps no events, so this is not proved.

The last five episodes then held, seven at a time. So did `old-store-one-disk`, `upgrade-crashes` and `busy-agent`. The
other new episodes had held in the first run: `files-lost`, `disk-overrun`, `commands-interrupted`, `restore-untold` and
`small-datagrams`.

## The check with seed 59

Date: 2027-01-09

Commit 95b6995f ran the whole check, with release 0.2.0 as `-older`: 485 runs, 39 million answers and 60,157 confirmed
commands, in 31 minutes. 472 runs held, two of them once repeated for lack of CPU. Eleven broke a promise. Both runs of
`follow-clients` were invalid, since the judge missed the breach planted for promise 18 (OC2).

| episode | shapes | broken | cause |
|---|---|---|---|
| `old-membership-unseen` | 4+tls, 6, 6+lease | 1, 2 and what follows | Old disks that pass for originals start a second store (R5). No other run had a duplicate or a step back. |
| `strict-restart` | 4, 6+tls | 4: to 17 s | M66. |
| `clock-one-wrong` | 6+tls | 4d: one call, 12.4 s | As before, a caller with timeouts of 3 s (C77). |
| `thin-link` | 4+tls | 110: a server | O270. |
| `clock-wrong-source` | all three with TLS | 3, and twice 4a: to 11.1 s | See below. |
| `replace-returns` | 4+tls | 9, 10, 62 | The balancer, which the judge does not allow for. See below. |

**`clock-wrong-source`** sets every clock a year ahead for 5 s, which is past the certificates' expiry (K69). In the run
that was read, agents said that their certificates were rejected. Some Go clients were served only 6 s after the clocks
were right again, and that wait is not traced. No timestamp followed the jump.

**`replace-returns`** was starved again. Its tenant left its group between 34.2 and 35.2 s, for a third group and not its
former one. The leader logged one operation of the balancer at 34.6 s. The judge should read the events.

## The check with seed 61

Date: 2027-01-09

Commit b9157dd6 ran every episode, but **in only one shape,** `4+tls`, with release 0.2.0 as `-older`: 167 runs, 12 million
answers and 19,169 confirmed commands. 163 runs held, seven of them once repeated for lack of CPU. Four broke, as with
seed 59: `old-membership-unseen` (R5, the only duplicates), `strict-restart` (M66), `clock-wrong-source` (K69) and
`thin-link` (O270). [The stricter judge](strict-judges.md) broke no further run.

## The check with seed 67

Date: 2027-01-09

Commit 17b67053 began the whole check, on a host that took up to a fifth of the CPU. **It was stopped after 362 of its 503
runs,** in 111 episodes. 50 runs were invalid, and were not repeated. Eight valid ones broke a promise.

| episode | shapes | broken | cause |
|---|---|---|---|
| `old-membership-unseen` | 4, 6+tls | 1, 2 and what follows | R5. No other run had a duplicate or a step back. |
| `strict-restart` | 4 | 4: to 16 s | M66. |
| `clock-wrong-source` | 6+tls+lease | 3 | K69. |
| `clock-one-wrong` | 6 | 4d: two calls, to 12.7 s | As with seed 59, a caller with timeouts of 3 s (C77). |
| `mixture-wild` | 6 | 4e: 10.5 s | Not traced. |
| `ahead-slow-link` | 4 | 122, 126 | Not traced. |
| `follow-clients` | 6+tls | 127 | Not traced. |

An invalid run of `replace-returns` broke 9, 10 and 62, as with seed 59. That is not traced either.

## The new rules of recovery, and five traces

Date: 2027-01-10

Commit 48523529 ran 29 episodes on restores, witnesses, old disks, commands and upgrades, **in only one shape,** `4`, with
seed 71 and release 0.3.0 as `-older`. It had four cores of a busy machine. **All held,** with 2,401,918 answers and 1,939
confirmed commands. Four were starved at first, and held when the check made them again. No script needed a change.
`old-membership-unseen`, and the `old-majority` episodes but one, were not run.

Three episodes are new. Each held once on this build, and broke once on release 0.3.0.

| episode | on release 0.3.0 |
|---|---|
| `restore-old-volumes` | The replaced cluster served, and a tenant went back by 44 minutes. |
| `restore-held` | The restore went ahead beside paused members. |
| `old-store-at-creation` | The store lost the confirmed creation, and called the tenant unknown 291 times. The run was starved. |

### `replace-returns` was the judge's fault

The judge read the balancer's moves once, and went on sampling the status while a starved load stopped. The episode ends
just as the balancer's 20 s run out, so a later sample showed a move that the list lacked. With 40 more moves in the
episode, 5 of 7 runs broke, and the events explained all 22 breaches. One remedy was to drop the samples after the
reading, with which 0 of 6 broke. That leaves them unjudged for every other fact too. So the judge now reads the events
after the load has stopped, and only then ends the sampling. That form has run in the three new episodes, and not with
the 40 moves.

### The traces

None of these is mended. Three causes lie in the failure detector, the balancer and the servers' request path, which are
being redesigned.

**`ahead-slow-link` is O271. Settled.** Promise 122 breaks only by way of 126. It held once alone, and broke in 4 of 9 valid
runs with three clusters on four cores. In three of those the primary was dismissed 2.5 to 7.6 s late, and in one after
1.1 s. A build with prints showed why, in one of them: two servers had a bad share of 0.33 together, just after the load
began. That passes `sharedMargin`, and `troubledAlone` was false until `sharedMemory` had run out, 10 s later. Brief stalls
of the machine gave such shares several times a run.

**The limited client is EB1, multiplied by a forwarder. The cause was seen, but not the 25 s.** All servers were paused for
25 s, and then ran in bursts of 3 ms. Of 36 runs with a print at each charge, none had a gap over 6.3 s. In that worst one:

- The client wanted 19,400 values, and kept repeating its request. A standby combined 14 of its requests into one for
  58,640 values, and repeated that too. The primary charged each copy: 600,000 values in 80 ms.
- That is the whole credit of ten minutes, which a server gives after a lost lease. The last copy left a debt of 7.8 s, and
  each debt then made the next backlog (DB1). One copy can leave a debt of up to 66 s at this limit, which covers the 25 s.
- Wrong guess: that the server had not given the whole credit. It did in every run that was read. About 65 simulated runs
  of the same story had no gap over 2 s.

So a repeat must name the request that it repeats, and a forwarder must not add it to the original.

**`memory-store-overruled` is late when it is starved. Not settled beyond that.** In `6+tls` with seed 24454 it waited 2.2 and
1.7 s alone. Seeds 24454 to 24457 waited 2.7 s at most in valid runs, and 4.9 to 13 s when two clusters shared four cores
with a compiler. All of those were starved, by 1.4 to 2.6 s. In the worst, the store had a leader 0.2 s after the overrule,
so that worked. It then lost and found its leader again and again for 11 s, and at first only three of six servers registered.
Wrong guess: a storm of handshakes; the logs have about 20 failed ones. The record of the first long wait was not kept, so
it is not known whether that run was starved.

**`mixture-wild` is probably C78 or C290. Not settled.** The seed fixes the faults. In five runs of seed 67 with six members,
TiKV's client waited 5.6 to 7.1 s in the four valid ones, and 10.8 s in a starved one. From 38.7 s to the healing at 49.1 s,
four servers and a member fall silent in turn, and that stretch is 10.4 s long. In the run that was read, calls lost 3 to
5 s at each of three of those faults. One that met them all would take 10.5 s. No such call was seen: the check overwrote
the starved run's record with its repeat, which it no longer does.

**`follow-clients` breaks when it is starved. Not settled.** Six valid runs held, three of them in `6+tls`. With three such
clusters on four cores all were starved, by 2 to 3.6 s, and two broke 127. Prints in the balancer showed that it was seldom
asked to bring those tenants home: it listed one in no round, and another in none for 29 s and for 58 s. When it did, the
group was at times within an operator's 20 s, or the zone had no server that might be given load. Why the servers did not
report those tenants as strays was not traced. A starved client's calls may not have reached them.

## The check with seed 71

Date: 2027-01-10

Commit 5a7abe2c made all 516 runs, on 20 cores of a host that took up to a quarter of the CPU. They had 42.8 million answers.
**Only R5 gave a duplicate or a step back.** 432 runs held, 13 broke a promise, and 71 were starved. Of the first 64
repeats of those, which partly shared their cores with other work, 18 held and 46 were starved again. So the waits of about
50 runs are not judged. Most have an outage of the store. Whether this build's clients then need more CPU was not measured.

| episode | shapes | broken | cause |
|---|---|---|---|
| `old-membership-unseen` | 4, 6+tls | 1, 2 and what follows | R5. |
| `strict-restart` | 4, 6+tls | 4: to 18 s | M66. |
| `clock-wrong-source` | 4+tls, 6+tls+lease | 3 | K69. |
| `clock-one-wrong` | 6 | 4d: 10.2 s, and 16 | As with seed 67; not traced again. |
| `old-majority-control` | 6+tls | 4d: one call, 10.0 s | It spent three timeouts of 3 s on silent members (C77). |
| `thin-link` | 4+tls+lease | 110 | O270. |
| `slow-servers-cut` | 6+tls | 4a: 12.8 s | CA5. |
| `client-lossy` | 4+tls | 4b: two calls, 10.2 s | Like P272, but through an agent, by TiKV's protocol. |
| `crowd-readers` | 4 | 67: waits of over 130 ms, against 43 | Not traced. Compilers ran on the machine's other cores. |
| `members-jitter` | 6 | 72: over 4 s behind | See below. **Open.** |

**With 0 to 500 ms of jitter between members, the store can stop committing.** In that run a ceiling stood still for over
4 s, beginning before the primary died, and the leader changed. The balancer had been proposing operations nearly every second.
The episode was then repeated alone on three cores, where it is far worse:

| build | seed | longest wait of a Go client | lateness of the load |
|---|---|---|---|
| commit f1c919ed | 71; 74 | 7.6 s; **22.0 s** | 0.7 s; 0.8 s, so both are valid |
| the same | 72; 73 | 25.9 s; 10.5 s | starved |
| release 0.3.0 | 71 | 43.7 s | starved |

So it is probably not new. In seed 72 no failover began for 21 s after a server's death, the leader changed twice, members'
sockets overflowed, and their links timed out 10 s after the jitter had ended. Our guess is that
[hedges](../bugs/elections-on-poor-links.md), each of which holds every unacknowledged entry, grow with the backlog that they
should clear. That guess was wrong: see [the measurements](../bugs/slow-links-multiply-messages.md).

## The check of release 0.4.0, with seed 73

Date: 2027-01-10

Commit c2e5d81f, which has the release's code, made all 523 runs in 40 minutes, with 0.3.0 as `-older`. Twelve ran at a time on 32 cores
that did nothing else, and the host took up to an eighth of the CPU. They had 46.3 million answers. **Only R5 gave a duplicate or a step back.**
422 runs held, 12 broke a promise, and 89 more were invalid. Of those, 86 were starved, so that only their answers are judged, though none
had a Go client wait 10 s. Their repeats were not made, for lack of time. In the other three (disk-full), full disks failed no save,
so the episode did not show what it is for. All seven runs of cells held, and so did `members-jitter`, with 3.6 s at most.

| episode | shapes | broken | cause |
|---|---|---|---|
| `old-membership-unseen` | 4, 6+tls | 1, 2 and what follows | R5. |
| `strict-restart` | 4, 6+tls | 4: to 17 s | M66. |
| `clock-wrong-source` | 4+tls, 6+tls | 3 | K69. |
| `clock-one-wrong` | 6, 6+tls | 4d: to 12.7 s, and 16 | C77, as [traced](release-check.md) with seed 71. |
| `slow-servers-cut` | 6+tls | 4a: 10.2 s | CA5. |
| `ahead-slow-link` | 4 | 126, and so 122 | A slow primary still led at one look of eight. Not traced again, though O271 was thought mended. |
| `crowd-readers` | 4 | 67: 206 ms, against 39 | **Not traced.** A healthy server was dismissed 4 s later. It held in 6+tls. |
| `commands-interrupted` | 4+tls, starved | 9: a drained server had groups | See below. |

**The drain was not lost.** It stayed in force until it was undone. Within 0.1 s of it, another server stalled for lack of CPU and was dismissed,
and the drained one then took seven groups. A drained server does take groups whose other members have just failed, as the command's help says.
The episode expects no such failover. Its judge was left as it is.

## The check of commit 23bbd44c4, with seed 1

Date: 2027-01-10

Commit 23bbd44c4 made all 523 runs, five at a time, in 1 h 52 min. The machine was crowded, with load averages in the hundreds.
Release 0.4.0 was `-older`. **The product has changed since,** and the whole check has not been repeated.
The runs had 44.5 million answers and 67,433 confirmed commands. **Only R5 gave a duplicate or a step back.**

At first 457 runs held, and nine broke a promise. Three (`disk-full`) showed nothing, and 54 were starved. Those 54 were made again, one
at a time: 52 held, and two broke a promise. **Two runs stayed starved,** since a run that shows a breach is not repeated:
`clock-wrong-source` and `old-membership-unseen`, both in `6+tls`. Their waits are not judged.

| episode | shapes | broken | cause |
|---|---|---|---|
| `old-membership-unseen` | 4, 6+tls | 1, 2 and what follows: 24 and 18 duplicates | R5. |
| `strict-restart` | 4, 6+tls | 4: to 16.9 s | M66. |
| `clock-wrong-source` | 4+tls, 6+tls | 3 | K69. |
| `clock-one-wrong` | 6; 6+tls and 6+tls+lease when repeated | 4d: four calls, to 12.8 s, and 16 | C77. The three that were read each spent three or four timeouts of 3 s at silent members. |
| `thin-link` | 4+tls | 110: a member | O270. |
| `follow-clients` | 6+tls | 127: one tenant of twelve | **Not settled.** See below. |

### `disk-full` lost a race

The episode turned a member's room into holes, let the member run on, and then wrote 128 MB of ballast. A member looks for lost room every
250 ms, and writing the ballast took about half a second for each, and far more on busy cores. So the member took its room back first, and no save failed. The product did
just what it should. Now the volume is filled first, and the freed room is filled while the member is still stopped. The volumes have 16 MB,
as in `disk-overrun`. The episode's steps and sleeps are the same. It then held in `4`, `4+tls`, `6` and `6+lease`, each with the
failed saves that it demands.

### `follow-clients`

The load was not starved. Eleven tenants were home within 23 s of the operator's moves, and the twelfth was not after 44 s. The balancer started
nothing in the last 22 s. That tenant's home was the zone to which the busy tenant had just failed over, so only one server there could take it.
The other had lost its lease for 41 ms a few seconds before.

A build with prints in the balancer showed two things that would each explain it:

- **A server whose share is lowered at all takes no strays,** however much room it has. In a starved run both servers of a zone were in that
  state. The zone had room for 290 to 600 requests a second, and three strays of about 10 each waited for over 18 s.
  A lowered share lasts for up to 40 s, which is longer than the episode's 30.
- **The busy tenant's zone has little margin.** In a run that held, its other server stood at about 660 requests a second before its last stray of 50.
  It takes none once it is 15% above the level, which is about 720.

The manual allows both, since even load comes first. The broken run kept no status, so neither is proved.
Five valid runs in `6+tls` on later commits all held, two of them with seed 1. The break may be KN22, though the load was not starved.
The episode now logs the status at its end. Two wrong guesses: that the balancer's own move of a neighbour began a new 20 s of waiting, and that
the episode's advances claimed the group. Another pair that shared a group came home a second apart, and only servers' claims count.

## Calls for snapshots, agents that manage, and callers that follow

Date: 2027-01-10

The check made no call of `NextAbove`, `Recent` or `Validate`, changed no tenant through an agent, and restarted its callers after every restore.
It now has promises 183 to 189, and five episodes for them.

- **The new calls are in four episodes, and not in every run.** Every run would meet more faults, but would change the load of 523 runs that there
  was no time to repeat. So no such call has yet met frozen clocks, old disks, a revocation or two cells.
- **`ErrAhead` is judged by real time and confirmed advances,** less the second by which a tenant may lag. Judging it by what others received before the
  deadline would blame the client for advances and failovers that it could not foresee.
- **The wait for a value that is yet to come is not judged,** since a group that is ahead stands still for seconds. All other waits have the 10 s.
- **The judge catches bugs.** An agent was built with five: `NextAbove` took an equal value, and ignored an advanced tenant's lag; `Recent` allowed 50 ms more;
  and `Validate` allowed a second more, and refused some values that it had. One run of `snapshots-outage` broke each of 183 to 187, from 43 to 7,861 times.
  188 and 189 have not been tried against a faulty build.

These runs were of commits f0ba03d04 and 60013ed01, on three to eight cores that other work often shared. None had a wrong answer.

| episode | held | starved | longest wait of a Go client, when it held |
|---|---|---|---|
| `snapshots-mixture` | 4, 6+tls | 4 | 3.6 s |
| `snapshots-outage` | 4, 6+tls | | 0.4 s |
| `agent-manages` | 4, 6+tls | 4 | 2.2 s |
| `restore-followed` | 4 twice, 6+tls | 4, 6+tls | 0.7 s |
| `restore-followed-elsewhere` | 4+tls, 6, 6+tls | 4+tls twice, 6, 6+tls | 6.3 s |

**A lead: following a restore to new addresses is slow when CPU is short.** In its four starved runs, Go clients waited 11.3, 12.2, 12.4 and 33.6 s.
At the same addresses they waited 3.3 s at most, starved as much. With eight cores the shape `6` took 0.6 s, against 12.4 s with four busy ones. That
shape has no TLS, so handshakes (K22) are not the whole cause. In one run what looks like a single client followed 3 s after the rest, though the load had by
then been on time for 4 s. It is not traced. The episode's load and timing were left as they were.
