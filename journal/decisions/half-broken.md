# Half-broken members, and failing heirs

Date: 2027-01-04

- **Problem.** About one simulated run in 40,000 missed the promised 10 s, always because of a machine that half worked.
- **Choice.** Each store member says whether it is healthy, and a healthy majority ignores the rest. A group avoids
  successors that have failed lately.
- **Deciding figure.** In 40,000 harsh runs, misses fell from 5 to none, and waits of 8 to 10 s from 29 to 3.
- **Superseded in part.** The rules for members stand. Those for lossy and failing servers [were replaced](judging.md).

---

The [simulator](simulator.md#the-last-check) missed the 10 s in about one run in 40,000. Dead machines were
never the cause; those that half worked were. Under a 3 s lease a restart takes 3.3 s at least, and a failover as long,
so the promise holds one of each, and under 3 s of dawdling.

A miss that rare says little, so we timed every recovery and read the slowest. We also searched a **harsher mix**, which is
not committed: every lease 3 s, few tenants, some store members restarted just before the healing, and most unhealed
machines left lossy, slow, flapping or half cut off.

| 40,000 runs of the harsher mix | 7 to 8 s | 8 to 9 s | 9 to 10 s | missed |
|---|---|---|---|---|
| before | 191 | 21 | 8 | 5 |
| after | 103 | 3 | 0 | 0 |

Those left at 7 to 8 s were, in each trace that we read, a restart and then one failover.

## One idea for the store: sound members

The leader had three ways of giving up: for its links, for a slow disk and for a hung one. Each asked the member that
knew least to judge. Now each member says whether it is sound, and a sound majority ignores the rest (`sound.go`). Only
the hung leader still falls silent by itself, for when there is no such majority.

| seed | cause | fix | story |
|---|---|---|---|
| 535636859450223, 83987747320101 | A lossy leader made way only for *proven* members, and in a restart there are none | Sound members in Raft shun it, proven or not | `TestLossyLeaderMakesWay…` |
| 907900137393045 | A slow leader looked led now and then, and each time the wait for a restart began afresh | Only a sound majority resets that wait | `TestLeaderWithASlowDisk…` |
| the tail | A leader whose followers had all started anew called itself led for up to 1.5 s | It needs a majority in Raft | `TestLeaderWhoseFollowers…` |
| the tail | A lossy straggler did not learn that it was needless, and its later era restarted the store a second time | A store that manages ignores later eras | `TestStragglerDoesNot…` |
| read | One slow save put off a member's next candidacy by up to 3 s | That allowance applies only within an election | `TestMemberWhoseDiskWasOnce…` |

## Heirs

| seed | cause | fix | story |
|---|---|---|---|
| 328027393000363 | A drained member ranked below two that kept crashing | Recent failure counts first | `TestGroupGoesToADrained…` |
| read | So did a mended one with many old failures, until the others had caught up | Whoever failed last is tried last | `TestGroupGoesToTheMember…` |
| the tail | A group went to a standby that had been silent for seconds, and waited out a second lease | The leader's entry lists the shaky | `TestGroupDoesNotGoToAStandby…` |
| the tail | A primary that lost half its messages was seldom unwell for a second on end | Time unwell adds up, less time well | `TestPrimaryThatGetsALease…` |
| the tail | A member that had never heard a primary took it for newly silent, and dropped claims for a lease | It must have heard it | `TestMemberThatHasNeverHeard…` |

Each story fails on the code from before these fixes. They were not undone one at a time.

## What failed

- **Shunning only the unsound straggler's era** was not enough. The era passed to a second lossy member, which then looked
  sound for a moment.
- **Adopting vacant groups at once** when no server is about to register took a second off many restarts, and we dropped it.
  One server that is heard but cannot register brings the second back, so the worst case gains nothing; and, we reasoned,
  after a blackout the first server up would take every group.
- **Counting a member as in once it had begun a restart** let the others promise again, and the restart had to outlast those promises.

The price: a restart is now chosen over a slow admission. Where the last vote of a majority took 0.8 s to sync, a
newcomer under a 3 s lease was ready after 2.8 s, and now after 3.8 s, with every server revoked; at 2 s a sync it was
6.9 s, and is 3.8 s. A drained server can also inherit a group while the other standby's failure is recent.

## Lossy primaries

The misses that were left had one shape: a primary that lost 27 to 55% of its messages, held a lease often enough to keep its groups, and
served by luck. No number of retries mends that. A member now counts the renewals that it misses (`store/loss.go`), and suspects a server that loses
over 22%, provided that a fifth of the fleet loses next to none. We gave every unhealed server a loss of 10 to 60%, in 5,000 runs:

| | missed the 10 s |
|---|---|
| before | 11 |
| counting losses, but not while a crowd is unwell | 7 |
| **and then too, beyond 33%** | **0** |

We first thought of having such a server call itself unwell. But under loss everywhere none would be well, and then not even a dead one is revoked (reasoned).

The price: with 15% lost on every path, under a 3 s lease, this rule deposed a server in 2 of 60 runs of 20 s. The older rules did in 12 of those.

The story's first draft allowed no deposal under that loss, which nothing promises. It now loses only renewals, and a second story demands service under
the draft's loss. A reviewer found it as strict for this rule, and narrower otherwise.

We also tried judging a new incarnation on 12 renewals, not 24. That mended seed 40248332457480, but deposed a server for loss that all shared in 4 of 60
stories, and missed 2 of those 5,000 runs. We dropped it, and that seed stayed open until [these rules were replaced](judging.md).

A twelfth failure in the first row was the simulator's own: after a restart from old disks had lost `init`, as it may, it demanded that a tenant
be created. It now demands `init` there.
