# The 10 s, as the promise words it

Date: 2027-01-04

- **Problem.** The promise of service within 10 s had grown ten exceptions, and the simulator timed only the calls made
  after the last fault.
- **Choice.** One definition for every call: it may not wait 10 s while its client, one majority of the store and one
  server of its group can reach each other.
- **Deciding figure.** The definition was reasoned. It caught two planted bugs at seeds 28 and 142; the old judge caught
  neither in 2,000 seeds.
- **Superseded in part.** The client's rules in the first table gave way to
  [one retry budget and one search](retry-budget.md). [dead-ends.md](dead-ends.md) has the later misses.

---

The promise is short: if a majority of the store and one member of a tenant's group are reachable, the tenant is served within 10 s.
[guarantees.md](../../docs/guarantees.md) had grown ten exceptions to it. The simulator timed only the calls that it made after the last healing, when faults and
operators had stopped, and it had a clause of its own for flapping servers, for groups whose members changed, and for clusters that had not formed. No simulated outage lasted over about 20 s.

## One definition

A call breaks the promise if it has waited for 10 s, and for all of that time its client, the same majority and the same member of its group were up and linked
to one another. `internal/lab/sim/reach.go` asks that of every call of a seeded run. We reasoned these choices, and did not compare them by experiment.

- **The same machines throughout.** If any majority and any member would do at each moment, faults could always strike the machine that is about to serve, and no design could keep the promise.
- **Each call has its own 10 s.** Counted from the healing alone, a primary that died at 9.9 s would break the promise. So that outages are timed from their start, most runs have a client that asks throughout.
  The old, stricter check stays too: the calls after the healing are timed from the latest fault, so a second round that begins after 6.6 s has only 3.4 s.
- **The store cannot shed a member.** A server that leaves a group during a call still counts, whoever dropped it.
- **A caller's retries are one wait.** In a quarter of the runs, callers repeat calls with deadlines of 0.1 to 1.2 s, and the judge times the series.
- **Judge only when a call has waited.** Machines and links record when they were last mended, so a run pays almost nothing for the judge.

Two conditions still stop the clock, because an answer could be wrong: the majority cannot vouch for the log, or a restart has suspended the tenant. The clauses for flapping servers,
changed groups and unformed clusters are gone, since the definition covers them.

Random faults seldom spare the same machines for 10 s, so runs now draw more. One in a hundred leaves its last faults in place for one to five minutes. After the healing, four in ten
are *besieged*: operators carry on, and faults go on against the other machines, aimed at each one that is elected or given a group. One in ten has sluggish links and disks.
One in ten has UDP blocked between some machines, for which the simulator now runs the fallback on TCP. In nearly as many, some links of clients lose only TCP.

Two planted bugs show the difference. The old judge caught neither in 2,000 seeds.

| bug | needs | caught at seed |
|---|---|---|
| under a short lease, commands put off every failover | calls timed while operators and faults go on | 28 |
| a client's retries grow ever rarer during an outage | an outage of minutes | 142 |

## What it found

Most of these were not slow recoveries, but waits with no end. Any change reshuffles the seeds, so each is kept as a test that fails without its fix.
Seeds marked * are from harsher builds, with a bar of 7 to 9 s, or with UDP always blocked.

| seed | cause | rule now | test |
|---|---|---|---|
| 106484, 111985 | A late reply named a forwarder while an older call had gone on to the standbys. The forwarder then replaced the primary for as long as that call waited | A tenant that has climbed asks the primary itself | `TestForwarderThatIsNamedDuring…` |
| 3216 | On a slow path a member's refusal always came during the client's gap, and so never passed the turn to the next member | Every useless reply passes the turn | `TestClientLeavesAMemberThatRefuses…` |
| 1880, 1449 | UDP reached one useless member. Its replies counted for the whole store, so the client never dialled the others | Each member has its own record | `TestClientIsServedInTimeThough…` |
| 1004 | With UDP blocked, each new primary cost another 5 s before it was dialled | The 5 s count from the call | `TestCallThatHasWaitedLongTries…` |
| 74013198, and three more | With UDP blocked, dead processes took most turns at a stream, and one lost try cost another 5 s | Turns come five times as often once a call has waited 5 s | `TestCallThatHasWaitedLongRepeats…` |
| 75000613* | A standby without a lease made the client begin and end an outage over and over. Each end cleared the primary's failures, so it was never dialled | A call's own wait shows silence too | `TestSilentPrimaryIsDialled…` |
| 75000469* | A client with only streams repeated a refused request after 1 s, so a round of five members took 5 s | After 200 ms, as for datagrams | `TestRefusalOnAStream…` |
| 74017605 | A backlog of large calls for an unknown tenant ended one request at a time | One reply ends all that were waiting | `TestOneReplyThatATenantIsUnknown…` |
| 73024802* | A claim needed one request to wait for the measured round trip. After a slow spell that was 1 s, which is as long as a request is kept | The silence remembers when the request came | `TestStandbyClaimsFromAPrimaryThatWasVerySlow…` |
| 71005008, 73014146* | A backlog of large calls went through a standby at two a second. It tried a dead standby first each time, or waited as copies do under congestion | It stays with the standby that serves it, and does not wait | `TestBacklogStaysWith…`, `TestBacklogIsNotHeldBack…` |
| 71003423 | An advance was confirmed because time had reached its target, while its announcement still waited. A restart then suspended the tenant | An advance waits for its own announcement | `TestAdvanceIsNotConfirmedWhile…` |
| 1074 | Under a 32 ms lease no server counted as steady, so a primary with a stuck view kept its groups | Gone with [the old rules for judging servers](judging.md) | none |

| fresh seeds, as `tso-lab sim` draws them | runs | failed |
|---|---|---|
| from 71000000, before UDP was ever blocked | 20,000 | 2 |
| from 74000000, with it | 25,000 | 5 |
| from 76000000, at commit 208142f, after all these fixes | 25,000 | **1** |

No run gave a duplicate or backward timestamp. Eight cores ran about 95 seeds a second. Three findings were left:

- In 76018053, the one failure, a call for a tenant that does not exist got no "unknown tenant" in 10 s. Raft repeats neither a read's question to the leader nor the answer. Three reads in a row timed out on links that lost 2%,
  and the client also spent a second on each dead member. A member now repeats the question every 50 ms (`TestReadSurvivesALostMessage`).
- In 75003450*, with UDP blocked, sluggish links and a 3 s lease, a healed server went unheard for 8 s. Later changes reshuffled the seed, but 381* (below) looks the same, and its cause is known.
  Copies of old datagrams kept arriving after UDP had been blocked. The fallback takes any datagram as proof that UDP works, so renewals did not move to TCP. Seed 2612 at 5fb5230 missed in the same way. Frames now carry a serial: see below.
- In 75000777*, one operator's `create` was not confirmed within 10 s while other commands poured in. We did not find out why. For a while the siege ended before that check, which hid the miss.
  The check is made during the siege again.

## How slow is reachable

The old document promised nothing beyond 6 ms a message and 30 ms a sync. We slowed a simulated cluster of three members and four servers, and timed a new client's first call.
Each figure is the worst of ten seeds, in seconds, at commit 66b62c6. Delays and syncs vary by half either way. A dash means no answer in 30 s.

| round trip | sync | the leader and the primary die | with `--lease 1s` | two members return from a blackout, and the primary does not | with `--lease 1s` |
|---|---|---|---|---|---|
| 20 ms | 1 ms | 0.3 | 1.2 | 4.1 | 4.2 |
| 100 ms | 1 ms | 2.5 | 1.6 | 5.3 | 5.2 |
| 150 ms | 1 ms | 2.5 | 2.8 | 5.7 | 6.5 |
| 200 ms | 1 ms | - | 3.4 | 8.0 | 6.9 |
| 250 ms | 1 ms | - | 3.9 | 11.4 | 11.2 |
| 400 ms | 1 ms | - | 11.2 | - | 26.6 |
| 2 ms | 400 ms | 3.7 | 3.7 | 9.4 | 9.1 |
| 2 ms | 700 ms | 6.7 | 6.0 | 18.8 | 19.0 |
| 100 ms | 200 ms | 4.8 | 2.3 | 7.5 | 8.0 |

We had expected the adaptive lease's cap of 250 ms to be the limit, and a higher cap to be the cure. But a lease of 1 s keeps the 10 s only up to 200 ms instead of 150, because a restart is a long
chain of round trips and syncs. Every restart would also wait out the higher cap. So the cap stays, and the guarantees say how slow a reachable machine may be. Seeded runs demand service
on links that lose 2% and add up to 25 ms each way (a tenth of the lease, if that is less), with 100 ms added to each sync.

Those figures were not a test, and `TestServiceReturnsOnSlowLinksAndDisks` showed two of them to be too good. It runs the same two failures with a constant delay.

- At 150 ms, two members that returned from a blackout elected nobody, under one seed of four. We reasoned that their turns, 67 ms apart, were shorter than a message took, so that every term split the vote.
  A split now doubles the turns and a second one triples them, and twelve seeds pass.
- At 400 ms a sync, the blackout took over 10 s under one seed of twelve. That is mended below.

## Successors that fail in turn

A primary that may still hold a lease must be waited out. Under `--lease 3s` that is 3.3 s, so a restart and two failed successors used up the 10 s. While every lease was besieged,
4 of 24,000 runs missed in a siege under a 3 s lease, and the two that we read (3662 and 3809) were such chains. So was 500079867 at f8d728e, with no siege.
For a while runs with a lease over 1 s were not besieged, which only hid the misses. All are besieged again. We reasoned about four cures, and built the last:

- Every server could ask for short leases for a while after any revocation. But an operator who fixes a long lease does so because the machines stall, and would get a cascade.
- A new primary could answer only confirmed requests until the log says otherwise, so that it need not be waited out. That adds a rule on which safety depends, for a setting that is not the default.
- A new incarnation at an address could end the old one's lease. But the old process may be paused on another machine, so that would be a guess.
- **A server that returns asks for at most 1 s, for 10 s.** Every server returns after a restart of the store, and so does one that keeps failing. Safety already holds for a lease of any length
  up to the cap, and a restart still waits out the cap. We did not take the adaptive cap of 250 ms, since a server on a slow link could then never earn its long lease.

The store also bears the silence of a server that has not yet asked for a lease for 1 s at most. In `TestSuccessorsThatFailInTurnDoNotEachCostALongLease`, service took over 10 s without these rules.

Of 2,000 runs that all began with a lease of 3 s, nine in ten of them drawn for a siege, one then failed: seed 381*, which is no such chain. We did not run those seeds without the rules.

That shortened the chain. Seed 600024431 at e7674b8 still missed under a lease of 0.86 s, so the rule has since been widened, below.

## Hunting below the bar

2027-01-05. **Problem:** one run in 7,000 missed, and a million runs were too dear to learn from. **Choice:** force a hard corner (a 3 s lease, a siege, sluggish links, no UDP),
lower the bar to 7 to 9 s, and trace what comes near. **Deciding figure:** most runs near the bar showed a wait with no bound, and not a long chain. Tests are in `internal/lab/sim/failover/stuck_view_test.go`.

| cause | rule now | evidence |
|---|---|---|
| Two busy servers with stuck views were left to the balancer, which needs their views | A stuck or stopped server is replaced, however busy | a test |
| Late copies of datagrams passed for proof that UDP works | Only a datagram with a higher serial counts | a test |
| A message sent once a second always just missed its copy on TCP (700005296) | A peer that answered the last notice gets the copy | a test |
| A successor held a long lease too | Every server holds 1 s for 10 s after it knows of any failure. We had rejected that for fear of a cascade; but a failover after 1 s costs less than the stall that causes it (reasoned) | a test |
| A server that kept failing took its groups back before any other could adopt them | After a second failure any live server may succeed it | a test |
| The store dropped the one server that a client reached, and the primary was hidden from that server too | A server that a Go client asks as a last resort may claim the group | a test; 920005823 |
| A restarted server waited for its old incarnation's silence, which counted only while some server stayed ready | A new process at the address is proof enough | a test |
| A lossy leader's own entry made its log the only one that could win the restart | Raft's rule alone guards entries of the same restart | a test |
| A server that had left a second store took that store's view again | It remembers the real membership | a test |
| Commands outpaced slow disks, and the queue grew without end (222247 at d90de2f) | A queue that lasts 2 s is refused as busy | a test |
| A restart's first election waited for syncs that nobody was making, and its end for a dead primary | Neither waits | at 400 ms a sync, 3 misses in 150 seeds became none |
| A lossy server's isolated rounds counted as good, so 28% loss measured just at the threshold (`-sim.seed 201`) | They count as bad, and lost rounds add weight | at 90% loss, the 99th percentile of eviction fell from 7.2 to 6.0 s; at 15% loss everywhere, 8 runs of 200 depose a server, against 7 |
| Under a bare majority one lost grant passed for congestion, so a claim waited 3 s | It takes two | at 2% loss, the slowest of 200 claims fell from 3.2 to 1.5 s |
| A standby's answers came just after each deadline | Such an answer pays for the next copy | the slowest of 400 fell from 13.9 to 2.7 s |
| A caller's pauses cost all but the first destination their turn for a token | The turn is kept | two seeds |
| A lost vote on the time began a second wait for the servers' clocks | The last decision stands for 5 s more | two seeds |

Seed 700040750 at d90de2f was a call of the second round, which had waited only 3.4 s, while a standby with a one-way link claimed the group from a healthy primary.

Two things that we reasoned about and left. A member that starts during a restart cannot join until the era opens, so losing the leader just then costs a second restart. And a member that
goes on granting until it enters a restart makes the wait for the longest lease begin 2 s late.

## The latest hunts

| build | seeds | misses of the 10 s |
|---|---|---|
| b63e939 | 52,588 from 700000000 | 5 |
| while the rules above were being added | 18,569 from 910000000, 920000000 and 930000000 | 2, both mended |
| e63c290, with every run forced into a siege under a 3 s lease, on sluggish links and disks | 6,000 | 3 |

About one run in 200 draws that corner. In its misses, a restart, a failing or hidden primary and, in two, a backlog of large calls or of 200 tenants each took a few seconds.
One of its runs also sent a timestamp back: a restart followed a clock that was a day fast, and an old disk then made a second restart forget the first.
A restart now [waits such a doubt out](shared-clocks.md#waiting-the-doubt-out). [Later hunts](dead-ends.md) have an entry of their own.
