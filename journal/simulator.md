# The simulator, and what it found

**Problem.** The cores were new, the store had no test of its own, and timing, relays and restarts had only been
argued. `internal/sim` runs them unchanged under seeded faults; its package comment says what is judged and owed.

## Choices

- **Each seed draws its own mix** of faults, operations and sizes, and aims faults at elections, seals, revocations,
  admissions and restarts. We did not measure this against an even mix.
- **Messages pass as pointers**, and through their encoding in one run of 32. Disks always hold the real bytes.
- **Planted bugs are overlays** (`go run ./internal/sim/planted`), and they shaped the faults. Three of the first 27
  survived 1,500 seeds, all in restarts: a forgotten promise, a restart that does not wait for the leases, and a
  strict restart that does not wait for members. Independent faults almost never line up for those, so there are now
  three compound ones (`ambush`, `blindside`, and a longer `rewind`).
- **What is left unhealed matters most.** With such machines only dead, paused or cleanly cut, 25,000 seeds passed.
  Leaving them lossy, flapping or half cut off as well failed 9 of the next 7,000.

## Bugs in the product

No seed gave a duplicate or backward timestamp. The first three bugs could do lasting harm; the rest cost service.
Any change to a core or a fault reshuffles the seeds, so they are given for the record, and most bugs are kept as stories.

| seed | cause | fix | story |
|---|---|---|---|
| 8014155 | Members entering a restart in turn each took the next era, and outran the clock; an old disk then used one again, for another history | An era is 10 ms, not a second | none |
| 2039467 | Two disks from before the cluster formed restarted as a *new* cluster | Without a cluster ID, wait for every member | `TestDisksFromBefore…` |
| read, then told as a story | One clock a day behind in a bare majority; the next restart took its correction for a day gone by, and put every group a day ahead | Time that the clocks have shown before counts for a minute at most | `TestOneWrongClock…` |
| 162, 5849 | Late heartbeats of a dead leader put off elections and restarts | Hellos echo a clock reading; Raft hears only members whose Hellos are fresh | `TestLateMessagesDoNot…` |
| 1369, 1031 | The same, from a member's earlier life, or long ago in this one | Raft messages carry that mark too | `TestLateMessagesOfItsEarlierLife…` |
| read after 162 | Late renewals kept a dead server's lease | Only a new round counts | `TestLateMessagesDoNot…` |
| 192 | Late relayed replies kept a standby from claiming | Only replies to this spell's relays count | `TestLateRelayedReplies…` |
| 422, 457 | Each attempt at a restart waited out a whole lease | Count from the members' last promises | `TestRestartCountsItsWait…` |
| 1716, 2124 | A claim waited for a whole lease | Claim after 0.5 s; the store drops it if the primary is merely silent | `TestLateRelayedReplies…`, in part |
| 1799 | The balancer gave groups back to a server that clients could not reach | A claim counts as a flap | `TestBalancerDoesNotHand…` |
| 546, 1565 | A leader outside the reachable majority was cut off from one member, whose catalog froze for good | Members pass on each other's messages | `TestLeaderOutside…` |
| 3015465 | That detour chose a member whose connections were stuck | Prefer one that has a leader | `TestDetourAvoids…` |
| 2477 | A server that stayed behind was suspected after 4 s, not 2 | Count from when it fell behind | none |
| 5226 | A leader that lost 70% of its messages kept its place, and committed next to nothing | It goes silent if the others are steady without it | `TestLeaderThatLoses…` |
| 9928, 13166 | That fix took an unproven member for a badly linked one, so the best log never stood | Judge links apart from proof | none |
| 2041765 | A follower that kept finding its stalled leader again looked well led, which put off a restart | It asks the leader too | `TestFollowerThatKeeps…` |
| 3011488 | One member with no leader excused a primary that could not raise its ceiling | Only having none at all does | `TestPrimaryThatRenews…` |
| 4008009 | Such a primary took 10.3 s to replace under a 3 s lease | It owns up after 3 s, not 5 | `TestPrimaryStuck…` |
| 7008546, 8006259 | A leader whose disk hung before it could send a member the new era's log never resigned | It resigns when stuck, even to an unproven member | none |
| 6028037, 7008381 | 3 s of stall, a restart and a 3 s lease left no room within 10 s | A stall is noticed after 1.5 s | none |
| 8001614 | A restart under fast clocks, before any group existed, left the horizon below every new group | The horizon allows for what is buried | `TestRestartUnderFastClocks…` |

## Where the simulator was wrong

- It counted a disk that no entry had reached as a disk (341, 853), and demanded a cluster of a majority of empty ones (441).
- It demanded service for a group that a change in flight had left with no healed member (3658).
- It left a leader unable to hear forwarded petitions while Raft passed on the same connection (11, 153). No network
  does that for good, so it is now only a passing fault.
- It gave the second calls of a recovery what was left of the 10 s: 3.4 s under a 3 s lease, which is less than the
  failover that a lossy server may start at any time (5715, 3002626). With such a server they now get 10 s of their own.

So under a 3 s lease the promise holds for one recovery, not for two on end: a restart of the store took 7.6 s in
3002626. A short lease leaves that room. Also untested: a link between just two members that passes datagrams but
not connections, for good. Hellos would call it direct, and no detour would be taken.

## Counts and speed

About 250,000 runs were made while these bugs were being found. **Since the last fix only 8,000 have been, with no
violation; the 100,000 that we want are still owed.** In the last 70,000 before it, eight failed. Six are mended
above. Two are open, and both ran under a 3 s lease: in 7001565 a restart handed a group to a lossy server, which then
took a whole failover; 8010762, with a primary hidden from its clients after a restart, has not been explained.

| what | result, on a busy machine |
|---|---|
| small cluster, one core (`BenchmarkSmallCluster`) | 239 times real time |
| 60 servers, 2,000 groups, 40,000 tenants | 23 to 39 s a run; ten runs passed |
| 1,000 servers, 20,000 groups and tenants | 221 s and 13 GB; one run passed |
| 60 servers, a million tenants | 108 s and 7 GB; one run passed |
| 26 planted bugs | all caught, the rarest after some thousands of seeds; 8 minutes of CPU |
