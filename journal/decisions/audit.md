# An audit from outside

Date: 2027-01-04

- **Problem.** Every test was written by someone who knew the code, and ends in the same checker.
- **Choice.** After each large change, an independent check lists the promises and tries them with a harness and a
  checker of its own. It also judges every test that was changed.
- **Deciding figure.** None decided it. The first check made 7.6 million calls with no duplicate or reversal, and found
  four other bugs. Later checks did find ways to send a timestamp back, which were mended.
- **Superseded in part.** Each section describes the build of its day. [outside-check.md](outside-check.md) has one more
  check.

---

Every test here was written by someone who knew the code, and ends in the same checker. So someone who had
written none of it listed the promises, and checked them with a harness and a checker of their own. These use only the
binary, HTTP and package `tso`. They need root, and are not in this repository.

**The harness** gives each process a network namespace, and each member an ext4 loop device. So cuts and loss are the
kernel's (nftables), a hung disk is a frozen file system, a full one is a full tmpfs, and a power cut drops unsynced
writes. Warm, idle, confirmed, new and HTTP clients make about 3,000 calls a second, for 1 to 65,536 values. Meanwhile
four operators move, split, merge, hand over, delete, create, and push tenants an hour ahead. A fault that leaves service
owed is held until every waiting call has ended. There are 86 kinds of episode, on 4 servers, or 17 with 120 primaries each.

**It can fail.** Five planted bugs were caught: no lease check, a carry without the floor, overlapping ranges, a standby
that does not relay, and a stale "unknown tenant". It missed the last until it asked any member about a tenant just made.

## First round

With every fix below but the commands' IDs: 190 episodes at 250 ms and 3 s leases, 7,620,703 calls and 9,466 confirmed operations.
With those too: 53 episodes, 2,443,988 calls and 3,167 operations. The machine had about four times more work than cores.

| promise | how it was checked | verdict |
|---|---|---|
| No duplicate; real-time order | every call against every other, by tenant | held, in every run before the fixes too |
| No guessing | nothing issued without a majority once leases end, or to a deleted tenant; only documented statuses and errors | held |
| "Unknown tenant" is true | against the times of deletes and creates | held |
| Service within 10 s | each call's wait within each fault, and after it | **three bugs, mended; three limits remain**; otherwise 7.7 s at worst |
| A server with 120 primaries dies | 2,040 groups, 40,000 tenants | 0.8 s; 3.5 s under a 3 s lease |
| A primary stalls for 4 s | clients go on asking it | held; 1.3 s over HTTP, and 3.4 s |
| A merge while a primary fails | source an hour ahead; five variants | held; 1.3 s, and 3.4 s |
| A confirmed operation stays done | tenants made and moved throughout, sought at the end; a copy of a command held back | **one bug, mended** |
| Later values exceed an advance | 588 advances, as part of the order | held |
| An empty, old or damaged disk needs no operator | alone, and across power cuts | held |
| Commands, repeats, exit codes, JSON, HTTP, SIGTERM | 2,105 checks, with the default settings | held |
| The four rules; no lost write in a restart | read as an adversary: store, catalog, server, caller, disk | no path found |
| Wrong or frozen clocks; `--strict`; backup and restore; TLS; the gRPC and PD doors; the datagram format | **not checked** from outside | |

## What it found

| seen | cause | regression test |
|---|---|---|
| A tenant that had been made again vanished, in 5 of 20 tries | A late copy of the earlier delete was obeyed. Commands now carry an ID, and the catalog knows the last 4,096 | `TestLateCopyOfACommand…` |
| No service in 25 s, for a client that lost UDP while its primary stalled | Every trial of a stream went to that primary. Then 10.9 s, since a stream that had only refused was not used again | Two tests of the old client, since deleted |
| A new client that asked for 2,040 tenants at once waited 7 s, and over 14 s with a member dead | Redirects earned no retries. 2.2 s at worst since | `TestCrowdOfNewTenants…` |
| By reading, then as a story: a lone server never registered | Its source heard the leader but could not reach it, and a quiet log hid that | `TestServerRegistersThough…` |

**Limits that remained**; [guarantees.md](../../docs/guarantees.md) has those that still do:

- With UDP blocked among all members, or everywhere, service stops, though TCP passes. Three episodes demanded it, and
  failed. The manual asks for both, so they now demand only safety, and service once it is mended. [A fallback](fallback.md) was built after the second round.
- An HTTP client that follows only `Location` is not served while the primary is hidden from it alone.
- Under a 3 s lease recoveries can add up. One simulated run in 4,000 missed 10 s with no new fault: a restart, a lossy
  server, then a hidden one. Now that a server gives its lease back, none of 4,000 did; but nothing bounds the sum.

While every server is dead, `tso status` goes on naming them as primaries, since none is revoked until another could serve.

## Tests that others had changed

| change | was the old test wrong? | is the new one as strict as the promise? |
|---|---|---|
| The simulator owes nothing to a majority that needs an empty disk | Yes: answering would be a guess | Yes |
| …nor to a group left with no healed member | Yes: the promise's own condition fails | Yes |
| Lost petitions between members are only a passing fault | In part: each direction is its own connection, and one can fail for good | It hid the fourth bug above, which now has a story |
| Second calls get 10 s of their own | Yes: it failed a wait of 3.4 s | **No**: an outage that began between the rounds could last 13 s. A client now asks throughout |
| Chaos's HTTP client tries the standbys | No | No: that is the second limit above. The rest of [chaos.md](chaos.md) only tightens |
| Four cores a process test under the race detector | Its rig was: tests starved each other | Yes: loads and limits are the same. Judged by reading |
| The balancer may move late, once | Yes: noise crosses any threshold in the end | Nearly: it allowed three late rounds at any time. They must now fall within 30 s |

## Second round

By another person who had written none of it, after the last fixes; and again after the one fix that it led to. The harness
gained `--strict`, three servers unwell at once, and UDP blocked to only some servers. On the final code: 226 episodes,
11,186,018 calls, 12,152 confirmed operations and the 2,105 checks of the interface. **None failed**; the longest wait was
7.1 s. The pass before the fix, of 9,969,340 calls, was clean too. [Chaos](chaos.md#counts) found nothing. The
[simulator](simulator.md#the-last-check) found no wrong answer, but **one lasting outage, mended, and six missed recoveries**, [since mended](half-broken.md).

| promise not listed above | how it was checked | verdict |
|---|---|---|
| `--strict` issues nothing while a restart lacks a member, and recovers once it is back | 20 episodes, one with an old disk and no witness; chaos | held |
| The promises hold under TLS | six runs of `tso chaos --secure`, each in its own network namespace | held; 6.4 s |
| A lease is given back only after the last value; a shared relay is sent after its requests came, and its values are shared out without overlap | read as an adversary; a bug planted in each | no path found; both caught |
| The documents' tests, flags, metrics and links exist; their limits | by script; by reading | three passages brought up to date |
| One wrong clock; backup and restore; roles and tickets; the gRPC and PD doors; the datagram format; rolling upgrades | **not checked** from outside, beyond a rolling restart of the store | |

| change to a test | verdict |
|---|---|
| Three episodes without UDP demand only safety, and service once mended | **Weaker**, and left so: the interface asks for both protocols, and the guarantees name the exception |
| The simulator's `vigil` | As strict as the promise, for the first 200 tenants |
| A stream may be tried each half second | Sound, but it read the limit from the product. It now states the documented one |
| The harness ignored standbys when it repeated a command | Too loose. It compares them again, with the balancer paused, and passes |
| `demand` ends a round when only excused calls remain | As strict: they were excused already, and no deadline moves |
| `blindside` drops the notice of revocation too | Needed, or the primary stops by itself. The bugs that it was made for are still caught |
| The 800 ms backoff went, with its test | `TestRefusalsDoNotMultiply…` bounds the same load. Chaos's seed 41, which had shown the storm, passes: 6.1 s |

## Third round

By a third person, who listed the promises afresh and added what was unchecked. Every fault suite now also has datagram and
gRPC clients written from the documents alone, confirmed and leased, and TiKV's own client. Clocks are bent in a second build
whose `time.Now` and lease clock obey a file. The three episodes without UDP demand service again.

One pass at commit 2d9913d, at 250 ms and 3 s leases: 275 episodes, 16,164,604 calls and 15,667 confirmed operations.
**No duplicate, reversal or guess. Two of four overloads failed, and TiKV's client missed the 10 s.** Nothing was mended in this round.

| promise | how it was checked | verdict |
|---|---|---|
| 1 to 4, and 6 to 8, of [guarantees.md](../../docs/guarantees.md); the interface | as before, with all doors in one order | held |
| Service within 10 s: Go, HTTP, gRPC, datagrams | each door's wait in each fault that leaves it a protocol | held; 6.5 s at worst |
| …with UDP blocked in the store, or everywhere, and as a primary dies | while the fault lasts | held; 5.4 s |
| …for TiKV's client | the same | **missed**: 21 s, as long as its primary was up but hidden from it. The guarantees except that. Otherwise 6.3 s |
| Overload ends with its cause | below | **missed** with many slow clients; held with few busy ones |
| One wrong wall clock drags nothing | a day ahead or behind, at a leader, a follower or servers, with a death or a power cut; values within 10 s of true time | held |
| Order depends on no wall clock | all set back an hour in a power cut; all ahead, then mended | held, and so did service |
| A primary whose clock froze fools nobody | it wakes cut off, to idle clients with its route and anchor | held |
| Clocks may differ by 4% | servers 3.9% slower than the store | held |
| A restore continues above the old cluster | an old backup; advances since, and new clocks 8 s slow; a last disk. Layout, refusals, a repeat, `ErrWrongCluster` | held |
| Roles | 8 kinds of caller at 17 calls of 3 processes; impostor servers | held |
| A client's limits | every door, throughout 8 faults under TLS; bare, altered, widened and expired envelopes | held |
| Certificates renew in place | short ones expire after they were replaced | held |
| The datagram format; no reply larger than its request | every reply decoded strictly; sizes from 60 bytes; bad datagrams | held |
| Delay and reordering; a shortage of real CPU; crowds of connections; forged messages between processes; a new authority; mixed versions; alerts; the figures | **not checked** from outside | |

**It can fail.** Twelve more planted bugs were caught, and the first five again: the fastest clock wins, no anchor check, no
confirmation, a promise shorter than its lease, a restore that forgets an advance, no limit on datagrams or on streams,
clients that may back up, tickets that never expire, no checksum, and wrong values from the unary and PD doors. The overload
check fails on the client from before [pacing](pace.md), in all four shapes.

### Overload

Six servers are limited to about 850 packets a second each, and are 80% busy with 3,600 calls a second. A zone dies for 15 s.
The bars were set beforehand: no wait over 10 s, and within 30 s of its return 99% of calls under 100 ms, for 5 s on end.

| clients, and tenants each | what is limited | longest wait: old client, new | normal after: old, new |
|---|---|---|---|
| 24, 100 | clients' packets, by dropping | 22.7 s, 5.9 s | 15 s, 13 s |
| 24, 100 | all packets, in one queue of 50 ms | over 25 s, 6.3 s | never, 15 s |
| 300, 10 | clients' packets, by dropping | 8.1 s, 5.1 s | never, **never** |
| 300, 10 | all packets, in one queue | over 25 s, **11.9 s** | never, **never** |

"Never" is 36 s. The first two rows also recovered within a second from twice the calls; the others did not get that far.
A client in those asks 12 times a second, where one at the peak asks 375 times. The causes are read from counts and code, not proven:

- **Loss without delay.** With every server back and evenly loaded, clients still sent 3.8 packets a call, and 23% of calls were slow. Pacing
  needs a delay to see. A tenant's first two retries are free, and time earns ten a second, so the budget never binds a slow client.
- **One queue.** Clients sent up to 7.7 packets a call before they slowed, leases lapsed 158 times, and groups piled up on a few servers.
  In a second run one held 49 of 120 and another none, 36 s on. The balancer counts what is issued, so a saturated server does not look overfull.

Random operators can rescue a client that is stuck, by moving its tenant, so the miss of TiKV's client does not show in every run.
That client also stays with a server that relays for it, which an episode may spare. Each episode now starts a new one as well;
only four suites were run again with that.

## A review of the stepped horizon

By a fourth person. Reading found no way back within one build. **Across an upgrade there was one:** the earlier build's log
carries an advance after one `Held`, which the new build replayed as a mere announcement. With real processes, a store stopped
and started on the new build sent a tenant back an hour, and with a member missing it waited in doubt. `Held` now says which it
means (its test was deleted in d63e4bc); those two, a rolling upgrade, an advance in the midst of one, and an old backup then held.
Heirs were also chosen by new rules under the same version, so members of two builds could disagree on one (reasoned).
[A new version](horizon.md#new-rules-are-a-new-version) has since replaced that fix and its test.

In the simulator an announcement stands for 10 ms; for 30 to 80 ms with the slowest network and disks that are promised; and for
about 10 of the advance's 30 s if one member's sync takes 1.5 s. A leader that waited for a member with a hung disk or link logged nothing; now it does.

| change to a test | verdict |
|---|---|
| The judge excuses a restart in doubt | Sound where used: of 14,000 fresh runs 64 were excused, and with the wait taken out at the healing all 64 were served in time. It cannot see a bug that only makes doubt commoner; stories caught a leader that never calls off, and one that keeps the awaited member out |
| `TestServerThatSawLost…` | As strict: with its bug planted again, old and new both fail under 27 seeds of 30 |
| `TestMemberWithASlowDisk…` | As strict: two planted bugs fail the new under 12 and 29 seeds, and the old under 13 and 29; with no bug the old fails under 2 |
| `TestClientsFindServers…` | A client that keeps a stale route fails both, always. But it gave an idle server 10 s to register, which hid a planted delay under seed 1. It now gets 500 ms, in the story above too |
| A relay is "answered too late" after 1.1 s, not 0.4 s | Looser, as the product meant it to be; it reads that limit from the product |

## Fourth round

By a fifth person, at commit d63e4bc. Each check was run once, and nothing was mended. **No duplicate, reversal or guess. Six failures**, in four kinds.

| | how much | failed |
|---|---|---|
| the outside harness | 42 suites, 277 episodes, 15,170,292 calls, 15,513 confirmed operations, 4,245 other checks | 5 |
| `tso chaos`, five runs of 6 minutes beside it: 3 and 5 members, 250 ms and 3 s, one secure, one strict | 262 episodes, 522 faults, 1,887,226 timestamps; 5.4 s at worst | 0 |
| `tso sim --seed 431593445403313 --count 100000` | 1,524,759 faults, 61,679,573 calls served; service owed in 96,242 runs | 1 |

| promise | verdict |
|---|---|
| 1 to 4: no duplicate, order, no guess, "unknown tenant" | held |
| 5: service within 10 s | **missed** once in the simulator, and three times for TiKV's client. Otherwise 7.2 s at worst from outside, and 9.1 s for that client |
| 6 to 9: operations, advances, disks, one wrong clock | held |
| The three failures at scale; frozen and drifting clocks; `--strict`; restores; TLS | held |
| Overload ends with its cause | **missed** in one shape of four. The other three were normal within 13 s; no wait passed 3.8 s in any |
| The interface | **one of 2,105 checks failed** |
| An older log is refused, and its backup restores | held, in one trial with a tenant an hour ahead |
| Real delay and reordering; a shortage of real CPU; crowds of connections; forged messages between processes; a new authority; two builds running together; alerts; the README's figures; the peak; 1,000 machines | **not checked** from outside |
| A restart that waits because of an advance; deposing a lossy primary | the simulator checks them; nothing outside aims at them |

### The failures

- **Seed 431593445413137: a call waited 15 s.** A restart had left a primary room for 1,024 values, and then it lost TCP to every member. It should
  have called itself unwell after 3 s without a raise. But the network still delivered copies of old `Raised` replies, and `Server.raised` takes any as an answer.
  So calls for 65,536 values were refused, and a client's later call for that tenant waited until the one ahead gave up. Real TCP repeats nothing, so this may be rarer
  outside (reasoned). In a trial build that is not reassured by a reply older than it has seen, the primary was deposed after 4.2 s; only this seed was run with it.
- **Overload came back** (300 clients, all packets in one queue). After twice the calls, waits were nearly normal within 10 s. Then three quarters of calls were slow
  again at 11, 25 and 35 s, as leases lapsed. No move of the balancer or pause of the harness began those relapses, and we do not know what did. The machine was two thirds busy, with chaos
  and some small trials as well. After a zone's death the same shape was normal in 23 s.
- **An unforced advance succeeded while a member was down**; the interface says that it needs `--force`. To repeat it, advance one tenant by 26 hours, stop a follower, and at once advance another
  by an hour: 4 of 6 succeeded, and 0 of 6 without the first advance. For 500 ms the member still counts as up, and a step back of the horizon (`Catalog.hold`) releases any advance
  below the highest ceiling. Every disk's horizon already covers such an advance, so we reason that order is safe.
- **TiKV's client waited 18, 20 and 23 s**, or gave up then, while its primary was up but hidden from it. The guarantees except that; the requirements do not.

Seed 40248332457480, which missed at commit 9ec1bc5, still does. It is not counted above.

| change to a test | verdict |
|---|---|
| A store whose restart lost `init` is asked for that, not for a tenant | The old test was wrong, and `excused` is needed: without it any loss of `init` would pass. But it is **slightly weaker**. `excused` asks only for an old disk, and not that every witness was away. With witnesses ignored on purpose, a staged loss fails the old demand and passes the new. The judge has that blind spot for every other entry, and `TestDisksFromBeforeTheClusterFormed…` catches that bug |
| An idle server has 500 ms to register | Stricter than the 10 s before it: planted delays of 0.7 and 3 s fail both stories, and the 3 s passed before. One of 0.3 s passes, and fails with no wait at all, so it is looser than that by its 500 ms. Seeds 1 to 60 pass |

**Afterwards** the first and third failures were mended, each with a test that fails without the fix. For the second, a standby whose own clients queue
now waits 3 s before it claims a group. That did not cure it: in one more run a server still lost half its groups as the zone's came back, and waits were
not normal within 30 s (the longest was 7.1 s).

## Fifth round

By a sixth person, at commit 5301fbc, after the last fix. Everything ran once, all at the same time. **No duplicate, reversal or guess.**

| | how much | failed |
|---|---|---|
| the outside harness | 42 suites, 277 episodes, 15,735,810 calls, 15,619 operations | 3 |
| `tso chaos`, three runs of 10 minutes | 333 episodes, 644 faults, 1.9 million timestamps; 4.7 s at worst | 0 |
| `tso sim --seed 499346055251031 --count 100000` | 1,523,576 faults, 61,898,723 calls served | 0 |

All three failures are TiKV's client, which waited 17 to 24 s or gave up while its primary was up but hidden from it. No other door waited over 7.4 s.
All four overloads passed, the hardest in 26 s of its 30; that one has failed as often as it has passed, so we count it as open.

Only a unit test covers a primary that is hidden from both its clients and a *strained* standby, whose claim now takes 2.5 s longer.
And the rule for advances changed once more after the log's version rose to 2, so no build from before 4e387e9 may be mixed with a later one.

## After the work on failover

An independent check of commit 6cfaf37, with a harness of its own. Each run was made once. **The real processes gave no wrong answer. Reading found one, and the simulator confirmed it.**

Six clusters of six servers ran side by side on eight cores: the adaptive lease and fixed ones of 30 ms, 40 ms and 3 s; three and five members; half of them under TLS.
Each met 36 kinds of episode: kills, pauses of 20 ms to 11 s, cuts in one or both directions, slow links, no UDP, old and empty disks, restarts of the store, and transfers.
Callers used the Go client, HTTP, gRPC and TiKV's client, and a leased stream asked each server directly. The checker caught a doctored record, and a build whose leases last 300 ms too long.

| promise | verdict on 245 episodes, 5,206,382 calls and 6,346 confirmed operations |
|---|---|
| 1 to 4: no duplicate, order, no guess, "unknown tenant" | held |
| 5: service within 10 s | held; 6.6 s at worst, for TiKV's client, and 6.0 s for the others |
| 6 to 8: operations, 775 advances, disks | held; no other tenant ran over 6.0 s ahead |
| 9 and 10; frozen clocks; `--strict`; overload; random loss and delay; the figures | **not checked** from outside. The cores were busy, so adaptive leases were mostly well above 30 ms |

**A backward timestamp under the adaptive lease.** A leased reply leaves under a lease of 250 ms while the grants for one of 30 ms are on their way. Those grants confirm an earlier request of the
same client, whose reply overtakes the leased one and becomes its anchor. The new anchor hides a first freeze of the primary's clock, which used up the long lease. The long lease's tolerance hides
a second, of 21 ms, and by then a successor has answered. `spec/freeze.pml` has one request at a time, and so cannot see this. Fixed leases and confirmed requests are not affected.

The first cure was for a reply to carry the tolerance of the shortest lease that was held or asked for. It passed the story, but by our reasoning it left a hole: the short round
could have run out altogether before the leased reply left. So the client now checks a reply against the anchor that it had when the request left. That anchor's round was granted
before the request was sent, which is the only case that the model had ever shown to be safe. The model has the overlap now, and gives a wrong answer without this rule (`earlier_anchor`).

Reading found no way back through the grant path's lock, a follower that keeps its log in a restart, or the larger room after a restart.

| change to a test | verdict |
|---|---|
| `TestFlappingServerWaitsLongerEachTime` | It follows a new rule, under which failures during a probation do not count. It checked one length, and now checks four |
| `TestServerOnProbationIsRelieved…`; the power cuts; who may send a grant | As strict. A missing sync of a new directory still fails the power cuts, and a grant can no longer share a message |
| Half of a member's simulated pauses spare its grant path | As strict: whole pauses remain, and brief ones were added |
| A flapping store member restarted the clock of the calls after a healing | **Looser** than before. Only a flapping server does so again; 4,383 fresh seeds pass |
| "Reachable" in `sim/reach.go` | A fair reading, and stricter during faults. But it takes a group's members from the catalog, so it would excuse a store that dropped a group's only reachable member. It demands service up to 25 ms a message and 100 ms a sync, which is less than the guarantees claim |
| Leases over 1 s are not besieged, and a siege ends before the last operation | No looser than the old runs, which had no siege. But both were chosen after runs had failed, so [those misses](promise.md) are open and no test shows them |

## Changing the members, and upgrades

A reviewer who wrote neither read both against the models, and replaced members on real processes every few seconds, with and without TLS. The replacements overlapped kills, pauses, cuts,
restarts of the store, and old and empty disks; removed members kept running or came back. Clients knew only the first addresses. In 427 episodes and 1,310,736 calls, no timestamp was a duplicate or went back,
and no confirmed operation was lost. Nor did 687 simulated runs fail that all changed members, half of them with two operators at once, and with several empty disks allowed.
Upgrades were only read, and nothing was found. A restore after a change of members was not run.

| found | mended by |
|---|---|
| TiKV's client lost the store for good if every member was replaced within a minute. Each later failover then cost it 60 s | Its poll fails once after each change, so it lists the members again. In 105 episodes since, it waited 2.3 s at most, and other clients 1.2 s |
| Two additions at once took the newcomer's place from each other, and neither finished | The second waits while the first newcomer runs |
| The guide added a dead member's successor first. Until the removal, losing the new disk left a store that never recovered | The guide removes a dead member first |
| A member stopped for good if another cluster had taken two old addresses on its command line | It counts only the members that it knows of |
| Removing a member by another name, such as `localhost`, removed nothing, and told the operator to destroy its disk | The command says that nothing was removed, and lists the members |

Our first cure for TiKV's client failed its poll until the same connection had listed the members. That passed a test without TLS, and cost a call 26 s in an episode with TLS, where the client uses two connections.

**Not mended.** A Go client under TLS that is idle while every member is replaced and its certificate revoked waited 5.0 and 7.2 s for its next timestamp.

| change to a test | verdict |
|---|---|
| The simulator's excuse for a strict store that lost entries | **Looser**: it counted the destroyed disks of removed members for ever. It counts members again, and 2,226 fresh seeds pass |
| One seed in four changes members, and then lets only one disk forget at a time | The other seeds have the old faults, so several forgetful disks are drawn a quarter less often |
| No service is owed to a client that knows no reachable member's address | No effect without a change of members. With one, it would excuse a client that failed to learn; two stories and a planted bug cover that |
| Chaos owes service only if every membership of an episode had a majority | As strict in episodes with no replacement |
| Tests that create a tenant far ahead now force it | They follow the rule of cluster version 2 |

## After members, limits and revocation

An independent check of commit b63e939. **No duplicate, reversal or guess, and no confirmed operation was lost.**

Seven clusters of six servers ran side by side on eight cores: the adaptive lease and `--lease 3s`, each with and without TLS; two with `--strict`, one of them with five members; and one
that mixed two builds and then finalized the upgrade. They met 42 kinds of episode: kills, pauses, cuts, old and empty disks, transfers, and the removal of a server. 75 episodes replaced a member, whose
certificate was then revoked if it had one. 73 lost packets at random: 2% with up to 20 ms of delay, or 10% with up to 60 ms. Callers used the Go client, HTTP, gRPC and TiKV's client, beside a greedy tenant
and a limited one. Each cluster ended with a backup and a restore at its new members' addresses. The checker caught a swapped value, a copied value and a false advance in each record.

| promise | verdict on 423 episodes, 3,750,251 calls and 10,906 confirmed operations |
|---|---|
| 1 to 4: no duplicate, order, no guess, "unknown tenant" | held; order held across the restores too |
| 5: service within 10 s | held; 8.0 s at worst for TiKV's client, when the primary died and the store's leader could hear nothing, and 5.6 s for the others. Not timed at 10% loss, while the store was down or a strict one lacked a member, or for the greedy and limited tenants |
| 6 to 8 and 10: operations, 1,212 advances, disks, backups | held. The backups were taken while no other command ran |
| 11: closeness to real time | held; 6.0 s ahead at most, and within 16 ms in 34,051 calls made 18 s after the last fault |
| The interface's commands, each once, and each change repeated | held. Reflection, `tso-lab chaos` and runs of `bench`, `check` and `echo` were left out |
| 9; frozen clocks, and so the client's check of them; power cuts; overload; the rate that a limit allows; the figures | **not checked** from outside. Busy cores often kept adaptive leases well above 30 ms |

A first start of six clusters was abandoned after two minutes, and its record was not judged. The harness had two mistakes: it waited for a pinned group's standby to be replaced, which a pin prevents,
and it started a member with two addresses in `--peers`, which is refused even while the store has two members.

| change to a test | verdict |
|---|---|
| `TestALimitedClientReachesNoOtherTenantByAnyProtocol` | As strict, by reading. A member may now answer a lookup, but only with the store's addresses, and the stream must be refused |
| The forwarder's bounds | As strict: two tests fail without the bound on the whole list. The longest line is halved, as is what one tenant may park |
| `test/limits/memory_test.go`, for the test of hoarded calls | Stricter, and fails if calls are not charged. But the modest client no longer began a call after the hoard; it does again |
| The simulator's judge | **Looser** twice. A removed member's old disk excused lost entries for ever, and a client that lost an address of the store was excused though no member changed. Both are tightened, and 1,964 fresh seeds pass |
| The bank | Stricter on timestamps, but it runs only under `./test.sh --long`. Nothing ran the program itself any more; a test does again |
| `test/upgrades/upgrade_test.go` | As strict under version 2's new rule: it fails if a newer member follows that rule too early |

## The tests that changed with witnesses, plots and shared clocks

2027-01-05. An independent check read every change to a test or a judge from d90de2f to 330546d. After its fixes 4,000 fresh seeds passed, and the seeds still caught the three planted bugs of a fast clock.
Of 5,000 more on a later build, two missed the 10 s, and one failed a member that had only started from the disk of a lost era, which looks like the judge's error. Those three are not mended.

| change to a test | verdict |
|---|---|
| The flood's lease, the five minutes of outage, the browser's load | Each is as strict as before it was loosened |
| One fast clock may drag timestamps in a restart | **Too wide**: it applied in 51 of 3,000 runs. Only the restart's leader counts now, and it applies in 9 |
| Calls are not judged while a second store answers; `ErrWrongCluster` is allowed | **Too wide.** Only the client that got such an answer is excused now, and only for the calls that it could affect |
| An empty member may exit if its peers have other `--peers` | **Against promise 8**, in 15 of 3,000 runs. The member now waits, and the excuse is gone |
| A restart that lost a change of members needs both majorities | No guarantee says so, and none of 8,000 seeds needed it. It is gone |
| A server's freeze becomes a pause if a client's could hide it | The guarantees except that. It spares 129 of 952 freezes under leased requests, and clients now freeze too |
| A returning server gets its load in 2 s, not 1, and a zone in 5 s, not 2 | Looser on purpose, with a new bound on the pace. No promise rests on either |
| The load's deadlines round up by 2%; `test.sh` allows 45 minutes | The 10 s are judged from recorded waits, so they are unchanged |
| `FuzzClient` lets an idle client verify for 5 s | Needed: one seed takes 4.85 s. Beyond its 400 seeds, 7 of 12,000 fail, and 9 did before |
| `disks.pml` has two rules in place of four | It follows the new restart, with the same judge. `as_committed` is kept, but no longer shown to be needed |

## The tests that changed with the retry budget

2027-01-05. Another independent check read the changes from 330546d on. After its fixes 2,000 fresh seeds passed. The test of a cut-off client fails on d90de2f, with 85 dials in 10 s where 20 are allowed.

| change to a test | verdict |
|---|---|
| The judge's excuses for a dropped standby, and for blocked UDP | Gone, and nothing stands in for them. On slow links, a caller with short deadlines is given 200 ms more for each try |
| A member that has only loaded an old disk is no second store | Right, since its election is still judged. But its answers could have spared a client's calls; they no longer do |
| The story of a later anchor | It had **stopped catching its bug** when the lease began to stay long after an outage. It gives a backward timestamp again, under 8 seeds of 8 |
| The client's [replaced tests](retry-budget.md#tests-that-pinned-old-rules) | Several limits were **looser than needed**, and three scenarios were lost. Those are restored, and the limits are close to what the client does |
| What the new client cannot meet | Under congestion it sends two datagrams in 400 ms, not one, and stays thrifty for 2 idle seconds, not 1. It asks an unmeasured primary's standby after 140 ms, not 100. It dials after 1 s of silence, not 5, and at first 125 ms apart, not 500. With replies of 150 ms, the old test's backlog of 40 tenants takes 103 datagrams, not 40 |
| A stalled server has 2 s to get its load back | Needed: 1.6 s fails under 5 seeds of 12 |
| A restart that cannot tell the time owes no service | **A new exception** to promise 5, in place of one to promise 9. Three stories were loosened for it: two had clocks a day apart and now have 5 and 3 s, and a tied vote may wait. The judge's excuse had no end; it now lasts only for as long as the clocks differ, and 1,500 fresh seeds pass |

A check of [waiting the doubt out](shared-clocks.md#waiting-the-doubt-out) **sent a timestamp back**: monotonic clocks 4% fast cut a wait of ten minutes short. The wait now has a margin of 5%, and so has the scenario of a tied vote.
The judge's `tellsTime` was **too wide**, since it excused clocks 2 s apart for ever; it now excuses only the wait. Two planted bugs in `time.go` were no longer caught by their tests, and are restated so that they are.

## After leased forwarding

2027-01-05. An independent check read the changes from 72196b5 to 365641d, and tried to get a wrong timestamp out of them.

| found, each with a scenario that failed | mend |
|---|---|
| **A client went unserved for over 10 s with no fault.** A very busy tenant was handed over, and the client's forwarder was in none of its routes, so it did not believe the new route. It checked each reply by the successor's anchor, kept the old primary's, and asked again at once. The seeds' clusters are small, and had not shown it | A failed check drops both anchors |
| **A duplicate, and a backward timestamp**, in scenarios that pass at 72196b5: a server restored 0.5 s late under a lease of 3 s, and a client frozen for 180 ms before its primary. The guarantees except both. But to allow a clock to lag by all the time left of its lease had opened those exceptions to any later call | The lag is also limited by the anchor's round trip. The scoreboard's forwarding figures did not change |
| The reply window now follows the delays of all a client's servers, and a slow anchor shifts which freezes cancel (both by reading) | The guarantees say so |

Reading found nothing in the pace of renewals, a restart's wait, second stores, the feed, adoption, the viewer's role,
the agent's port, rejections, or following a member to a new IP. After the mends 1,200 fresh seeds passed. So did 240
faults and moves of a very busy tenant on 15 simulated servers, where the longest wait was 308 ms.

| change to a test | verdict |
|---|---|
| Strangers' memory waits for other words in the log | **It hid its subject**: it passed with no limit on that memory. It now fails then |
| The test of a group's hottest tenant was deleted | **Nothing stood in for it.** A new test does |
| A client goes past a dead forwarder in 300 ms, not 100 | Forced, since it now tries other forwarders first, but looser than needed. The old scenario is back with 150 ms, and the new one has 240 |
| Forwarded and peers' requests may be leased; the congestion tests are gone; a member may get 30,000 renewals a second, not 20,000; no trial lease; only primaries' leases must shrink | Forced by the design. The forwarder's test now covers every mix of flags |
| Placement's four bounds | Looser, and forced by [fewer rules](smaller.md). No promise rests on them |
| A status may have 2 GiB, not 128 MiB | Forced by JSON: the largest has 174 MB. The check now bounds little |
| The judge's `lostMembers` | A new excuse, within the guarantees' terms for a change of members. It began 35 times in 1,200 runs, and had ended by the end of each |
| The judge's `ErrWrongCluster` and `demandOperation` | The first is wider by one reply's flight. The second stops its clock as a call does, and gave more time in none of 1,200 runs |
| The late offset's wait of 1 s; the scenarios that need a long lease | As strict: they exist to catch planted bugs, and those of the lease and the anchor were run again |
| The flood of frames, the resolver, the pools, the hoarder's files, the timed drain, the agent in chaos | As strict. The drain runs only with `--long` |
| The guarantees | TiKV's client without an agent had a new exception to the 10 s, which has since been taken out. The "known miss" is reworded and not gone: [a sum of 10 s remains possible](dead-ends.md#the-sums) |

## After the third hunt

2027-01-05. An independent check read the changes to tests, the judge, planted bugs, CI and the guarantees since 365641d.

**CI hid failures** from 642e0dc to bc2e1a9: it ended well though its tests or their planted bugs had failed. That is mended.

| seed, replayed | verdict |
|---|---|
| 9310033639 at 65cf50d | **A confirmed create was really lost**, and the judge still says so without the mend. Of 300 timings of that story, 50 lose it without the mend, and none with it. The mend also cures 9406023594. But those timings had fast disks, and missed that [it was too narrow](dead-ends.md). With the second mend, 150 timings with slow disks lose nothing |
| 9309017126 at 65cf50d | **A new excuse, and a narrower promise 9.** Two members' clocks were a day fast, 51 ms apart, and timestamps jumped by 2.7 s. The excuse widened the judge's bound in none of 400 fresh runs, and three planted bugs of wall clocks are still caught |
| 9312011639 at 65cf50d | The judge's error. A primary served on under its lease of 3 s, with the lead that it already had. The 7.5 s still apply |
| 9309006126 at 65cf50d | The judge's error. The tenant was suspended, as the guarantees allow, and was served within 0.3 s of the member's return |
| 9418012090 at 6f289d4 | The judge's error, and its mend excuses nothing. A second store was elected under the real one's term, and overwrote the judge's record of that term. The real store kept every change |

| change | verdict |
|---|---|
| A member's certificate may open `ReserveStream` | Wider, forced, and safe: members already grant the leases. A limited client that dialled the detour was refused another tenant by all three members, but no kept test shows that. Any client may dial the detour for its own tenants |
| The PD client's tests | As strict. The 18 s are how long a new test watches, and each step in them must be served in 10 s |
| Restated planted bugs, and six that moved from seeds to tests | As strict for the rules, and the 14 that were run again are caught. The seeds do not guard those six |
| A fixed lease in the tests of 120 primaries, init's spread and rebalance | The same assertions, but **a changed workload**: they no longer see a needless failover under the adaptive lease |
| Fewer clusters at once; the flood runs alone; no race detector for the simulator or the large restore | Looser, forced by the machine. No limit changed |
| Servers have up to 1 s more to leave a second store | Looser, and forced: the real store writes to them once a second |
| The busy tenant's test looks its primary up at every try | The same assertions. It now bears a failover, which the guarantees allow |
| The guarantees' known misses | They match the fourth hunt: 9 misses of the 10 s in 371,024 runs |

## Three late changes

2027-01-05. An independent check tried to break a56cebb, 7b92725 and 08663b6, and read the guarantees' exceptions again.

**Forming.** Two narrower ways to restart from a minority of the disks had only been reasoned about. Both were real, and
each lost a confirmed create.

| way | seen | mend |
|---|---|---|
| An attempt to form that is older than the store's last restart counted as a disk | under 6 seeds of 6, with three members and with four | A log without the cluster's name counts only if it holds the entry that formed the cluster, or ends before it (`TestAttemptToForm…`) |
| A forming member left Raft only at its next tick. It voted and took the log within those 10 ms | under 11 seeds of 20, with the first way mended | It leaves in the event in which it learns (`TestFormingMemberThat…`) |

Leaving at once first failed `TestDisksFromBeforeTheClusterFormed…`, because a member that was still saving the cluster's
log looked empty. It now goes by what is saved. Once the members have changed, a disk from before the cluster formed counts
as empty too, since a membership no longer says where the cluster began. `spec/starts.pml` has both rules, and finds a wrong
answer without either. It does not give an attempt an age, and its searches take 14% longer.

**A follower that turns only if its own sync is quick** broke the 10 s. A leader with a slow or hung disk was not the
trouble (9.9 s at worst), but one with a bad link was. The table gives the longest wait, in 8 simulated runs, from a restart of
the store under a lease of 3 s, whose new leader then has the fault.

| every sync | the leader | before 08663b6 | with it | now |
|---|---|---|---|---|
| 200 ms | syncs in 1.2 s | 5.6 s | 8.2 s | 6.0 s |
| 200 ms | loses 70% | 5.0 s | **12.8 s** | 4.9 s |
| 200 ms | loses 50%, and every large append | 7.7 s | **23.9 s** | 8.2 s |
| 400 ms | loses 70% | **23.7 s** | **23.7 s** | **11.4 s** |
| 400 ms | loses 50%, and every large append | **25.6 s** | **23.9 s** | **10.3 s** |
| failures of `TestTwoPrimariesThatDieInTurn…`, in 60 seeds | | 7 | 0 | 0 |

The cause of both troubles was a fixed limit on syncs: disks near it took turns at being healthy, and disks beyond it left no
healthy majority. A slow disk is now unhealthy only if a majority's are twice as quick, and the follower's own rule is gone.
The misses at 400 ms lie outside what the guarantees call tested, and are not traced.

We also took out the rule that silences a hung leader, and put it back. It changed nothing up to 20% loss between the members.
At 30%, five members waited up to 31 s without it, and 6.4 s with it.

**The exceptions.** Two statements were false, and a scenario sent a timestamp back for each. The guarantees are corrected, and
the code is unchanged.

| statement | verdict |
|---|---|
| `--strict` closes the loss of a lengthened `--lease` | False. That needs every disk to forget, and then it happens in either mode. Always waiting out the longest lease would close it, but every restart would take 3.3 s (reasoned) |
| If most disks forget and no tenant was advanced, timestamps are safe | False if all are empty and `tso init` runs again: a tenant went back 5 s, the lead that a restart had given it. The page on recovery already forbade that. Starting every new cluster 6 s ahead would close it, and spoil the first timestamps of all (reasoned) |
| An old disk in a bare majority, a forced advance, second stores, restored memory | Read against the code only. No fault was found, and no simpler rule |

## The last hour's deletions

2027-01-05. An independent check read every change to the product and to its tests since 89a073f. It found no way to a wrong
timestamp, a lost command, a crash or a race. It found three other faults, which are mended. The first two were shown by a failing test.

| fault | cause | mend |
|---|---|---|
| A new store never formed, under 3 seeds of 4. One member had been told its name, and the other two lost power before they had saved that it formed | Since 15cfeb5 a member waits to be told the name, and nobody who could tell it was left | The name is told only once a disk holds it (`TestStoreFormsThoughAPowerCut…`) |
| A server could make a member keep megabytes for each load report, uncounted | The list of tenants was cut by slicing | It is copied (`TestAMemberKeepsNoMore…`) |
| The planted bug that forgets a deleted tenant's offset did not compile | The package's test checks only that each edit matches | Mended. Every other planted bug compiles |

Three things were only reasoned, and are left.

- The first mend leaves a narrower case. If the only member that knows the name also has a hung disk, the store waits for that disk.
- A process now takes revoked keys from any member that it has dialled, and not only from those that it lists. A certificate is good for any
  port of its host. So a revoked member's key can also mislead a starting member from the address of a server on the same host.
- The guarantees no longer list a known miss. One became a stated limit, and [too few runs](last-misses.md) show that the other has gone.

| change to a test | verdict |
|---|---|
| `./test` runs after the other packages | Sound: the flood's test asks for the whole machine, and its limits are unchanged. Its groups are pinned, so "the cluster changed" was a real failover. That starvation caused it is likely, and not shown |
| `FuzzMessage` compared values | Looser without need. It compares bytes again, except those that are read as true |
| The tests of `Close`'s flush, of a status in many events, of a refusal by note, and of completion from the cluster | Each went with its mechanism. A status now holds a member for 1 ms at 2,000 groups, and 39 ms at 100,000 (on a busy machine) |
| The planted bugs' search starts from kept seeds | Stricter in one way: an outage no longer counts for a bug that can do worse. Looser in one: a seed that fails with no bug planted is reported, and fails nothing |
| The judge compares events and commands at every 16th entry | Slightly looser. A difference lasts, so only one in a run's last entries escapes |
| `TestSilentPrimaryBringsIn…` waits 400 ms, and not 200. `TestWaitThatWasAbandoned…` has no standby | Both had passed by the luck of which server got a token. The standby is still first asked at 20 ms |
| The bound on parked requests became a test of overflow | It follows the deleted rule, and demands that every call is served |
| A successor's anchor | The client now accepts less, and the new test and planted bug pin that |
| Thieves take secrets from a link | As strict, and they also try a link that stays open |
| TiKV's client's tests ask the client which member it uses | As strict for the first client. The others are assumed to choose alike |

## A restart that has lost a change of members

2027-01-05. An independent check read every change from 3ffffec to 32babac. It looked hardest at the rule that a
restart's membership counts as updated once the restart has committed an entry. It found no way to a wrong timestamp.
The rule gives that membership no rank that opening the era would not give it, and the era still opens by the same
members' releases.

No model had the rule, so [disks](../../spec/disks.pml) now has a restart that commits an entry and never opens its era.

| search | result |
|---|---|
| The model, within its usual bounds | No counterexample in 441,328 states. Each of its 7 rules is still needed |
| Once, from three members: a change, a restart, a change, a restart, and any further restart | No counterexample in 4,054,162 states, which took 10 minutes |
| Once, with any three entries | Stopped after 10 million states with no counterexample, so it is not exhaustive |
| The update comes before the entry is committed | No counterexample either. So the model does not show that the commit is needed |

A throw-away scenario made a restart lose an addition or a removal. It then drew up to six rounds of power cuts,
partitions, old copies of one disk, advances and further changes, and last it started all members but one. It ran under
3,000 seeds.

| | wrong answers | a majority of the members waited for the last one |
|---|---|---|
| before 32babac | 0 | 42 |
| with it | 0 | 9 |

Four of the nine waited on a witness. Two of those are new: the members had heard of the restart's entry, and then its
one holder was down and the other's disk had gone back. In five, the members went by a lost removal, and lacked a
majority of that membership. The guarantees state both limits. Every run was served once all members were up.

The other changes had no fault. The status page escaped hostile addresses, zones, builds and events on each of its
views. The changed tests follow new wording or moved code, and are as strict. A server takes a grant's round on trust
when it takes the store's time. So one false grant from a member can now fix that time until the server registers anew
(reasoned).

## The last mends, and two older faults

2027-01-05. An independent check read 2145e36, e804f2d, cf0d5f7, b4545ed and 295c6db, and attacked them with throw-away
scenarios. It found two faults of safety at af05d83. Neither came from these commits.

| fault | scenario | result |
|---|---|---|
| A frozen member goes by old readings of clocks | It freezes for 40 s, and then leads a restart with an old disk. Its readings of the servers, or of a dead member, still look new | A backward timestamp under 4 seeds of 4, in each case. None if its clock runs on |
| An era's second leader trusts its first | A restart's leader saves one entry and is cut off. The others elect in the same era, without entries that it holds as committed. It returns | It never catches up, and trades messages with the leader without rest (4 seeds of 6). If its log is the longer, the leader commits with no second disk (3 of 6) |

The argument in [stale-clocks.md](stale-clocks.md) counts the restart's wait on one member's clock and a reading's age
on another's, so a freeze breaks it. In the second fault, one uncommitted entry of the new era switched off the rule
that makes a member fetch the leader's whole log.

The check tried two mends in a copy: a restart's new leader forgets its readings, and the rule goes by the era of the
last applied entry. With them, these scenarios and the simulator's tests passed. Both mends were then read independently, and
taken in, with the scenarios. No model in `spec/` had shown either fault.

The other four commits showed no fault. A copy asserted that an idle member's log, term and vote in memory are those
that it has saved, and that starting Raft afresh keeps the term and vote and only raises the commit index. That held in
337 seeded runs. They started Raft afresh 36 times, though only once outside a restart, and mirrored 9 late writes, none
of them a snapshot. So those two cases rest mostly on reading, as do the client's changes: asking a standby again needs
a newer route, and a late tenant pays for it from the budget. No test was loosened, and the judge's shorter `wallMemory`
is stricter.
