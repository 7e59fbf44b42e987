# The simulator, and what it found

Date: 2027-01-04

- **Problem.** The rules for timing, failover and restarts had only been argued, and not tested.
- **Choice.** A simulator runs the real state machines under faults that one seed decides, so any failure can be
  replayed. This entry lists what its first searches found.
- **Deciding figure.** 25,000 seeds passed while broken machines were simply dead, paused or cut off. With half-broken
  ones too, 9 of the next 7,000 failed.
- **Superseded in part.** The simulator stands, but its judge [was rewritten](promise.md). Many fixes in the tables went
  with the old [client](request-path.md), the old [rules for judging servers](judging.md) and the old
  [advance](offsets.md).

---

The cores were new, the store had no test of its own, and timing, relays and restarts had only been
argued. `internal/lab/sim` runs them unchanged under seeded faults; its package comment says what is judged and owed.

## Choices

- **Each seed draws its own mix** of faults, operations and sizes, and aims faults at elections, seals, revocations,
  admissions and restarts. We did not measure this against an even mix.
- **Messages pass as pointers**, and through their encoding in one run of 32. Disks always hold the real bytes.
- **Planted bugs are overlays** (`go run ./internal/lab/planted`), and they shaped the faults. Three of the first 27
  survived 1,500 seeds, all in restarts: a forgotten promise, a restart that does not wait for the leases, and a
  strict restart that does not wait for members. Independent faults almost never line up for those, so there are now
  three compound ones (`ambush`, `blindside`, and a longer `rewind`).
- **What is left unhealed matters most.** With such machines only dead, paused or cleanly cut, 25,000 seeds passed.
  Leaving them lossy, flapping or half cut off as well failed 9 of the next 7,000.

## Bugs in the product

No seed of this first hunt gave a duplicate or backward timestamp; [one has since](#the-third-hunt). The first three bugs could do lasting harm; the rest cost service.
Any change to a core or a fault reshuffles the seeds, so they are given for the record, and most bugs are kept as stories.

| seed | cause | fix | story |
|---|---|---|---|
| 8014155 | Members entering a restart in turn each took the next era, and outran the clock; an old disk then used one again, for another history | An era is 10 ms, not a second | `TestEraOfALost…` |
| 2039467 | Two disks from before the cluster formed restarted as a *new* cluster | Without a cluster ID, wait for every member | `TestDisksFromBefore…` |
| read, then told as a story | One clock a day behind in a bare majority; the next restart took its correction for a day gone by, and put every group a day ahead | Time that the clocks have shown before counts for a minute at most | `TestOneWrongClock…` |
| 162, 5849 | Late heartbeats of a dead leader put off elections and restarts | Hellos echo a clock reading; Raft hears only members whose Hellos are fresh | `TestLateMessagesDoNot…` |
| 1369, 1031 | The same, from a member's earlier life, or long ago in this one | Raft messages carry that mark too | `TestLateMessagesOfItsEarlierIncarnation…` |
| read after 162 | Late renewals kept a dead server's lease | Only a new round counts | `TestLateMessagesDoNot…` |
| 192 | Late relayed replies kept a standby from claiming | Only replies to this spell's relays count | `TestLateForwardedRefusals…` |
| 422, 457 | Each attempt at a restart waited out a whole lease | Count from the members' last promises | `TestRestartCountsItsWait…` |
| 1716, 2124 | A claim waited for a whole lease | Claim after 0.5 s; the store drops it if the primary is merely silent | `TestLateForwardedReplies…`, in part |
| 1799 | The balancer gave groups back to a server that clients could not reach | A claim counts as a flap | `TestBalancerDoesNotHand…` |
| 546, 1565 | A leader outside the reachable majority was cut off from one member, whose catalog froze for good | Members pass on each other's messages | `TestLeaderOutside…` |
| 3015465 | That detour chose a member whose connections were stuck | Probe the connections too (below) | `TestDetourAvoids…` |
| 2477 | A server that stayed behind was suspected after 4 s, not 2 | Count from when it fell behind | `TestServerThatStaysBehind…` |
| 5226 | A leader that lost 70% of its messages kept its place, and committed next to nothing | It goes silent if the others are steady without it | `TestLeaderThatLoses…` |
| 9928, 13166 | That fix took an unproven member for a badly linked one, so the best log never stood | Judge links apart from proof | `TestUnprovenMember…` |
| 2041765 | A follower that kept finding its stalled leader again looked well led, which put off a restart | It asks the leader too | `TestFollowerThatKeeps…` |
| 3011488 | One member with no leader excused a primary that could not raise its ceiling | Only having none at all does | `TestPrimaryThatRenews…` |
| 4008009 | Such a primary took 10.3 s to replace under a 3 s lease | It owns up after 3 s, not 5 | `TestPrimaryStuck…` |
| 7008546, 8006259 | A leader whose disk hung before it could send a member the new era's log never resigned | It falls silent when stuck | `TestLeaderWhoseDiskHangsDuring…` |
| 6028037, 7008381 | 3 s of stall, a restart and a 3 s lease left no room within 10 s | A stall is noticed after 1.5 s | `TestStallAndRestart…` |
| 8001614 | A restart under fast clocks, before any group existed, left the horizon below every new group | The horizon allows for what is buried | `TestRestartUnderFastClocks…` |

## The second hunt

What was left failed about one run in 10,000, nearly always under a 3 s lease. So we also searched a harsher build, made
with an overlay: every lease 3 s, and a bar of 9.5 s. Its seeds are marked *; some of them would have just kept the
promise. Every story named in this table was seen to fail with its fix undone, as were the six added above.

| seed | cause | fix | story |
|---|---|---|---|
| 10211986* | A leader with a hung disk kept naming an heir that could not stand: **the store stayed down for good** | It falls silent, as on a bad link. One rule now does for both | `TestLeaderWhoseDiskHangsGives…` |
| a new fault | A firewall between the leader and one member passed Hellos but no entries, and that member's catalog froze for good | A link counts only if a probe on its connection arrives too | `TestFirewall…` |
| 9021272 | A member that heard its leader but could not reach it swallowed a standby's claims for good | It does not call itself led | `TestMemberThatCannotReach…` |
| 7001565, 10004866* | A group went to a lossy server after a restart, or its primary's connections stuck. It took 2 s to suspect such a server, and then 3.3 s to wait out a lease that it could not use | A server that hears that it is being revoked gives its lease back. It is suspected after 1 s | `TestServerThatLearns…`, `TestSuccessorThatCannotGetALease…` |
| 9008109, 10401566* | Members went on promising while a restart was waited for, so the two waits added up and left no room for a failover | No promise that would outlast that wait | `TestLateGrantsOfADeadMember…`, `TestStallAndRestart…` |
| 10101692*, 10303426* | A member with a slow disk or a lossy link brought its later era to a store that worked again, and restarted it a second time | It withdraws, and is admitted; but only for a leader that has finished restarting (10616649*, which has no story) | `TestMemberWithASlowDisk…` |
| 10108254* | A server was revoked as it registered, for having been behind while the store was down | It answers only for the time since | `TestServerIsNotBlamed…` |
| 10408667* | A group passed to and fro between two crashing servers, because its sound member had once lost a claim | Prefer the heir nearest to being steady | `TestGroupDoesNotPass…` |
| 10000119*, 10002057* | A backlog for a deleted tenant ended one request a retry | Any request that helped resets the retries | `TestBacklog…` |
| 10100155*, 10302644* | After 4 s a client's retries were 800 ms apart, and many went to dead processes | The budget alone rations them; a mute peer passes its turn on | none |
| 20 of 111 runs with 400 tenants | That budget was not refilled by redirects. No seed had enough tenants to use it up | Now it is, and one run in 32 has 400 tenants | the caller's `TestCrowdOfNewTenants…` |

Four first attempts were dropped. Sending each whole Hello on the connection too made a link that loses half its messages
look steady. Ignoring late promises mended 9008109 but not a stalled store, and the rule that mends both replaced it.
Checking for a leader when the slow disk had saved mended 10101692 but not the lossy link. Letting a standby claim
from a primary that refuses for want of a lease was needless once such a primary gave its lease back.

Seen and left: where two servers cannot reach each other, and one is hidden from the clients, it can claim a group from
the sound one, which claims it back within a second (10408667*).

## Where the simulator was wrong

- It counted a disk that no entry had reached as a disk (341, 853), and demanded a cluster of a majority of empty ones (441).
- It demanded service for a group that a change in flight had left with no healed member (3658).
- It left a leader unable to hear forwarded petitions while Raft passed on the same connection (11, 153). No network
  does that for good, so it is now only a passing fault.
- It gave the second calls of a recovery what was left of the 10 s: 3.4 s under a 3 s lease, which is less than the
  failover that a lossy server may start at any time (5715, 3002626). With such a server they now get 10 s of their own.
- It let the first calls wait for a tenant that it had already excused, so the second calls began with 0.4 s left (8010762).

Under a 3 s lease the 10 s are meant to hold a restart and one failover, but not a third recovery on top: each server that
takes a group and then dies costs 3.3 s. A short lease leaves that room.

## Counts and speed

About 250,000 runs were made in the first hunt. In the second, no run gave a duplicate or backward timestamp:

| runs | while fixing | after the last fix |
|---|---|---|
| as `tso sim` draws them | 60,410; 2 failed | **40,000 from seed 11400000; none failed** |
| the harsher build | 89,939; 20 failed, of which one was not looked into | 10,000; 2 failed |
| 60 servers, 2,000 groups, 40,000 tenants | | 4; none failed |

Those last two failures were left for [the third hunt](#the-third-hunt), and neither was run on to 10 s. In 10708845* a leader whose syncs took 1.6 s, with one
follower, looked led often enough to put off a restart for 7 s. In 10708454* a client with 200 tenants that nobody could
serve did not find the new standby of one that could be; we guess that they used up its retries.

| what | result, on a busy machine |
|---|---|
| small cluster, one core (`BenchmarkSmallCluster`) | 239 times real time |
| 60 servers, 2,000 groups, 40,000 tenants | 23 to 39 s a run; ten runs passed |
| 1,000 servers, 20,000 groups and tenants | 221 s and 13 GB; one run passed |
| 60 servers, a million tenants | 108 s and 7 GB; one run passed |
| 26 planted bugs | all caught, the rarest after some thousands of seeds; 8 minutes of CPU |

## The last check

Fresh seeds, run for the [audit](audit.md)'s second round. None gave a duplicate or backward timestamp.

| | runs | missed the 10 s |
|---|---|---|
| before the fix below; 8,000 of them with 10 servers | 170,000 | 5 |
| after it | 103,959 | 2 |

Seed 535636859445689 was a lasting outage. A member kept a whole view that it had made before a restart from old disks.
A server that had seen the lost entries refused that as a step back, and never registered again. It now gets one from the
new era: `TestServerThatSawLostEntries…`, which fails without the fix. A 27th planted bug, in shared relays, is caught too.

The other six were left for the third hunt.

| seed | lease | what happens |
|---|---|---|
| 535636859450223, 83987747320101 | 3 s, 150 ms | A leader that loses 63% or 73% of its messages is found again and again, and the two sound members do not replace it. We do not know how long that can last |
| 907900137393045 | 3 s | A leader whose syncs take 1.2 s, outside the healed majority, puts off a restart for 7 s. First calls take 9.95 s, which leaves no time for the second |
| 328027393000363 | 3 s | A group passes to and fro between two crashing servers, since its one sound member is drained, and so ranks last |
| 535636859448716 | 3 s | A client with many tenants that nobody can serve takes 9.7 s to find one that has moved; the second calls run out of time |
| 537798025776826 | 3 s | With 400 tenants, a restart and then a primary hidden from clients take 8 s; likewise |

## The third hunt

The first four of those seeds, and seven more causes found in the slowest runs, are mended as
[half-broken.md](half-broken.md) tells. Then came fresh seeds, as `tso sim` draws and judges them, with each recovery timed:

| first seed | runs | took 8 to 10 s | of those, with 400 tenants | missed the 10 s | backward timestamp |
|---|---|---|---|---|---|
| 12013144610575 | 300,000 | 25 | 23 | 1 | **1** |
| 609448813974, after the fix below | 233,052 | 13 | 12 | 0 | 0 |

Both were made before the client's retries were reworked, which the miss (12013144616853) and nearly all the slow runs turn on.
In those that we read a primary was ready, while a client with 200 tenants took seconds to come back to some of them.
After that rework, 40,094 more runs had no miss, but five with few tenants took over 8 s. In the slowest (9039922562789,
9.85 s) a client took 6.6 s to work off one tenant's backlog from a primary that lost a tenth of its messages.

**Seed 12013144874089 sent timestamps back by an hour**, and the code from before this hunt does the same. A leader whose
followers had just died saved an advance. A restart without one member found it, and lifted every floor past it in case
lost entries had carried it. Then that member and an old disk made a second restart, and knew nothing of that jump.

Giving an advance two steps, each saved by every member, only narrowed that hole, and there were two more beside it.
[horizon.md](horizon.md#restarts-that-know-nothing-of-each-other) tells how they were closed, and why one rare restart
must now wait for a missing member. The judge excuses that wait only when it reads that state from the disks (`doubt.go`).

About 80,000 runs were made during that work, and none went back. Two missed the 10 s, both under a 3 s lease and with no
advance in doubt: a restart gave a group back to a primary that lost 27% or 35% of its messages, and it kept the group while a
client waited for over 6 s (671587233656922, on code since changed; 460600912777490). Such a primary is
[now deposed](half-broken.md#lossy-primaries).

Seen once, in a harsher mix, and left: when a restart from old disks has lost `init`, as it may, the simulator still
demands that a tenant can be created. That was its mistake, [since mended](half-broken.md#lossy-primaries).

## Stories that passed by luck

Every story ran under seed 1 alone. `-sim.seed` now chooses it for all but the few that build a large world of their own, and CI runs three more. Under seeds 2 to 200:

| story | failed | at fault |
|---|---|---|
| `TestMemberWithASlowDisk…` | 55 | Mostly the system. A straggler's era was ignored only once Hellos showed a sound, proven majority, and for a second after a start nobody is sound. A member that serves and is led now goes by that, unless a sound majority needs the straggler. The rest were as in the third row |
| `TestStragglerDoesNot…` | 16 | The system, likewise. And a leader that had taken the later era counted its own last Hello toward the majority that managed without it, and withdrew |
| `TestClientsFindServers…` | 7 | The story. It took the late registration of a server with no group for a disturbance, and now waits for that first |
| `TestLeaderWhoseFollowers…` | 0 | It had failed once in 59 on earlier code, and we did not find out why |
| `TestServerThatSawLost…` | 1 of 60 | The story. A message in flight outlived its sender, and told of the entries that were to be lost |

The price: where no majority at all is sound, a straggler now stays out for as long as the others are led.

## The client's part in the tail

We timed every recovery, read the slowest, and mended the client as [pace.md](pace.md#a-review) tells. The harshest build has a 3 s lease and
400 tenants in every run, which `tso sim` draws once in 224.

| | runs | had a call served after 8 s | missed the 10 s |
|---|---|---|---|
| harshest build, with the client for many quiet clients | 355 | 1 | 6 |
| the same, after the review | 3,155 | 10 | 3 |
| as `tso sim` draws them, after the review | 10,000 untimed, and 25,726 timed | 5 of those timed | **1** |

**We aimed at none over 8 s in 100,000, and missed.** Waits that a stale timeout caused are gone. Nearly all that we read of the rest have one
cause: a primary that loses 40% to 50% of its messages each way keeps its group. Enough renewals arrive to save it from revocation, and enough
relays to end a standby's count of its silence. A try then succeeds about one time in four, and less if its lease keeps lapsing
(690970481915012, the miss; 551230003201). We reason that the cure is to take the group away, since only a flood of retries would do instead
([done since](half-broken.md#lossy-primaries)).
A refusing primary now draws fewer relays, and we did not measure whether that makes claims rarer.

Letting long waits spend the budget to skip the gap made it no better (6 misses in 2,337): 200 tenants spent it at once.
