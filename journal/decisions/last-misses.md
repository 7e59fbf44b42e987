# Ten more misses, and their seven causes

Date: 2027-01-05

Nine of 371,024 simulated runs at commit 490ba75 missed the promised 10 s, and a later hunt found a tenth. We traced
each one. Two had been mended already, and the other eight had seven causes, which we mended. Afterwards about 29,000
runs missed nothing. The old rate was one in 40,000, so that is too few to show that the rate has fallen.

---

## The causes

The tests are in `internal/lab/sim/misses_test.go`. Before its mend, each failed under at least 9 of 10 values of
`-sim.seed`. No run gave a wrong timestamp.

| seeds | cause | rule now |
|---|---|---|
| 9419019328 | One restart lost the addition of a member, and a second committed it. The members went by the first's three, and Raft by the second's four, so nobody could be elected | A restart that has committed an entry outranks earlier ones with its unsettled change, before it opens its era |
| 9417008512 | Under a lease of 30 ms, two lost renewals took the only good server out of the comparison. A primary without a lease was then the best, and its 2 s began again | A server stays in the comparison for as long as under the adaptive lease |
| 9414014973 | After many blackouts, the store drew its last resort among dead incarnations, and mostly named nobody | It draws again |
| 9408013365 | The clocks jumped by a day, so the store forgot a dead standby, and stopped telling it the new members | A server that is in a group is not forgotten |
| 9407027968, 9407012461 | A standby that had just answered again was spared waiting calls for 2 s, though it was the only way | It is spared only until the primary has missed another flight. This replaces the exception for streams |
| 9412009246 | A standby without a lease redirected other calls, and so seemed sound. The client waited 5 s before it dialled the primary | A redirect says nothing about a lease |
| 9510000333, at 2f40ccb | A surviving member knew the time for 10 s longer than a starting one, and went on granting. The restart then waited out its doubt again | It stops granting before a restart if any two members' clocks disagree |

In 9407002978 and 9419011009, an empty member that had begun to form a cluster helped to restart the real one from two
disks of five. That was [mended before](dead-ends.md#the-fourth-hunt), and neither seed fails now.

The calls in 9407027968 and 9412009246 had waited only 3.4 s. They were of the second round, which the judge holds to more.

## What we tried, and did not keep

- **Never sparing a standby.** The backlog of 2,000 tenants then took 2,940 requests, where its test allows 2,300.
- **Sparing it for 500 ms.** In `outage-wide-50ms` the last answer came after 6.3 s, against 5.6 s (three seeds). With
  the rule that we kept it was 6.2 s against 5.6 s under six seeds, and 5.9 s against 5.9 s under ten others. So the figure
  is noisy, and a small cost is possible.
- **Marking the membership as updated in the catalog,** at an era's first entry. That changed the view without a delta.
- **Taking out the rule that drops claims against a primary that is falling silent.** A group then went to a standby
  that had fallen silent too, and waited out a second lease.

## Not mended

**9151001175 at 389ce9f** is a limit, and the guarantees now state it. The tenant was served within the 10 s, even to
one impatient caller. Another caller gave up every call after 106 ms, while the primary's confirmed answers took about
0.4 s. A primary may be slower than some deadline and lose nothing, so no threshold closes that gap (reasoned). The judge
still fails such a run.

**`TestServersThatAreAllLossyButOne…`** allows 5 s for a lossy primary to be replaced, and still fails under 5 of 300
values of `-sim.seed`. It is no miss of the promise: under 600 values, no caller waited over 2.7 s, though the replacement
took up to 15 s. In each of the five, a lossy server had claimed another's group. That takes it to about 100 requests a
second, above which its load may be the cause, and it is spared. With 1,000 in place of 100, the test failed under 2 of
1,000 values. We kept 100, since the scoreboard has ports that are overloaded at lower rates than 1,000 (reasoned).

**51841018058610, at 2a01f48,** asked for a tenant that did not exist, and gave each call 176 ms. Only the store could answer,
and UDP to it was blocked. The search dials a member at every fourth step, but it ended between calls and began its count
again. It no longer resets the count (`TestCallerWithShortDeadlinesDialsEveryMember`).

**51841017936939, at 2a01f48,** is the first row's mirror image. A restart from an old disk had lost an unsettled addition,
and had committed an entry. Its leader died before it had saved that the era was open. It then met a member that remembered
the addition, so the two waited for three of four. We first took that for the judge's error, and began to widen an excuse.
But the leader's disk showed the commit, so the members could know. The first row's rule now applies whichever side has the
unsettled change (`TestRestartThatHasLostAnAddition…`).

## Three misses at 32babac

A hunt of 252,000 seeds found these. None was the judge's error. Without its mend, each test fails under at least 16 of
20 values of `-sim.seed`. Afterwards 300 siblings of each seed missed nothing, and none waited over 5.6 s.

- **63170003028149.** The leader lost its disk just after it had committed the removal of a member. Two of the three
  members heard of that commit, but their Raft still counted by four. The removed member had the latest log, so it voted
  for neither. A restart already told Raft of such a commit, and now any member without a leader does
  (`TestMembersThatHearOfARemoval…`). Our first try left Raft to write the log again, as the restart did, and crashed a
  member that had a read waiting. A member now only starts Raft afresh with the higher commit index, in a restart too.
- **63170005018397.** A member left Raft while it was saving its first entry, and such a write reached the disk alone.
  The member took its disk for an empty one, and so would not help to restart the store. Its copy in memory now follows
  the disk (`TestMemberThatLeavesRaftWhileItSaves…`).
- **63170004002924.** A hidden primary had a timeout of a second, so the client asked a standby only that often. An
  operator changed the route between any two tries, and a standby forwards only for the latest route. So it redirected
  the client each time, to the same primary. The client now asks it again at once (`TestStandbyIsAskedAgain…`). A late
  tenant still retries at the pace of its primary's timeout, which one late first reply can set to a second. We left
  that, since slow paths need it (reasoned).

## The hunts

| runs | commit | misses | waits over 7.5 s |
|---|---|---|---|
| 8,340 fresh seeds | 2f40ccb with the first six mends | 1 | not counted |
| 6,000 fresh seeds | ac86f92 | 0 | 0 |
| 20,000 fresh seeds, with sluggish links, blocked transports and sieges made up to 6 times as likely | 97417f0 | 0 | 2 |
| 300 siblings of each of the eleven seeds | db41c88 | 0 | 2, the longer of 8.6 s |
| 128,598 fresh seeds | 2a01f48 | 2 | not counted |
| 252,000 fresh seeds | 32babac | 3, and [a backward timestamp](stale-clocks.md) | 4 |
| 70,000 fresh seeds | 2145e36 | 1 | 3 |
| 18,000 fresh seeds | af05d83 | 0 | not counted |
| 50,000 fresh seeds | 3de66b1 | 0, and a member that stopped | 3 |
| 105,999 fresh seeds, on 2027-01-06 | each build from 3146817 to 3539c88 in turn | 17, and [a second store](../bugs/empty-disk-completed-a-second-store.md) from two old disks of three | not counted |

Each of those eight failures had a cause of its own, and one came in every 65,000 runs. So more are to be expected, and the
aim of a million clean runs is not met.

All are mended but the last, **84410002001539**, which gave no wrong answer. Every disk was wiped 0.1 s after the cluster had formed,
and a new cluster formed. Then a stalled link delivered the first cluster's messages to one member. It took three of its
peers for another cluster's, and exited. `noteForeign` believes a message of any age.

The forcing is not in the repository. A restart followed by successors that fail in turn can still add up to 10 s.
