# Finding a planted bug again, and what a seed costs

Date: 2027-01-05

CI took 46 minutes, of which 27 went on searching seeds for 54 planted bugs. Each bug kept the seed that last caught it,
but any change to the product alters what every seed does, and the search then began again from seed 1. Now it tries
the kept seed's *siblings*: seeds with the same cluster and the same mix of faults, whose runs differ after that. With
kept seeds that had gone stale, all 54 bugs were caught in 1,288 runs, and the stage took 116 s on four cores.

All times are from a busy machine, and are only hints.

## Siblings

A seed's cluster and mix are drawn before any core has handled an event, so they survive a change to the product.
Seeds that differ by a multiple of 10^15 share them, and `tso-lab sim --seed` replays a sibling like any other seed.

| bug | first seed from 1 that caught it | first sibling |
| --- | --- | --- |
| a restarted client reuses request IDs | 2,064 | 3 |
| a member acknowledges what it has not synced | 915 | 14 |
| a restart does not ask the servers that its disk names | 493 | 12 |
| a restart leaves an announced offset out | 409 | 8 |

The worst bug took 172 siblings. A new draw in `drawMix` gives every seed another mix, so the search alternates
siblings with the seeds from 1 up. With every kept seed replaced by an unrelated one, the search took 14,576 runs and
2,450 core-s, and caught each of the 53 bugs that compiled at that moment.

I expected to have to name a kind of run for each rare bug, and did not try that. Stopping a run at its first violation
would save part of one run for each bug, so I did not try that either.

Eight searches used to run at once, each with a thread for every core. Now all take turns on the cores, one thread each.
I did not measure this apart from the siblings. Most of the stage is now compiling, at 4 to 7 core-s a bug. Compiling
without inlining saves a third of that and slows the runs by a quarter, so it was left alone.

Siblings showed that a bug which breaks a promise of safety can also be "caught" by an outage. That no longer counts.

## What a seed costs

A sixth of the time went on encoding each replica's catalog after every entry, to compare them. Most of those bytes are
past events and commands, which stay for long, so they are now compared at every sixteenth entry. With that and fewer
closures, 80 seeds took 18.7 core-s instead of 23.4, side by side, and 120 seeds gave the same digests as before.

The rest of the profile is flat, and mostly the product's own cores and Raft. Allocation is a quarter of it.

| also tried | gain |
| --- | --- |
| profile-guided optimization | none |
| four times the ballast for the collector; huge pages | within the noise of 5% |
| `GOEXPERIMENT=sizespecializedmalloc` | about 8%, which is worth having for a long hunt |
| three workers in one process, against one | 2.6 to 3.1 times the seeds a second |

## A bug that the seeds stopped catching

Added on 2027-01-06. "A follower keeps committed entries that a restart has lost" took 5,400 runs to catch. It needs a
restart that loses entries, while a member that has applied them keeps running out of reach. When that member returns,
it must also hear the leader before it has fetched the later log by itself.

The catch was a panic in Raft, at a heartbeat that committed beyond the follower's log. The rules for
[restored members](../bugs/restored-member.md) take the commit index out of such a heartbeat. The bug still does harm,
because the follower acknowledges its own commit index:

- A leader with a shorter log takes itself for a copy and leaves. So does the next, and the store restarts.
- A leader with a longer log never brings the follower up to date, and takes it to hold entries that it lacks.

Neither panics, and the search counts no outage for a bug that it last caught by a panic. So a scenario now catches
the bug: `TestRunningMemberGivesUpCommittedEntriesThatARestartHasLost`. A plot would have changed other seeds' plots.

## After odd stores went

Added on 2027-01-08. Once every store was even, nine bugs survived 400 runs, and five more took hundreds. All fourteen
now name a scenario, of which five are new. To see whether the other 32 outlast a change to the product, I gave every
run another random stream, in eight ways. None took over 176 runs. On ten cores the stage then takes 40 s, of which
over half is compiling.

**The faults had grown weaker.** Those that aim at lost entries put back one old disk, which loses nothing in an even
store. They now put back both disks that two majorities share, where the run's limits allow it.

| of seeds 1 to 2,000 | restarted from disks that may lose entries | started a second store |
| --- | --- | --- |
| release 0.1.0, with odd stores | 163 | 6 |
| even stores, one disk | 57 | 1 |
| even stores, two disks | 123 | 1 |

The plot that starts a second store still puts back one present member's disk, so mostly scenarios cover that.

The first try failed 7 of 3,752 runs that have such a fault, and with that ended two of the eight searches above. In
each of the seven, the two disks undid an advance while no server's file held it. That is known issue R5, and 0.1.0 does
the same. The simulator's own conditions had ruled it out only for a majority of disks. A second copy is now not put
back if it lacks an offset that is in use, and the judge is as it was. Then 2,824 such runs passed.

**Five scenarios had lost their point.** They restore a server from a snapshot, and need its group ahead of real time,
or the clock hides a repeat. They had that lead from a handover, until closing ceilings took it away. Two planted bugs
showed it. The scenarios now make the lead themselves, and fail if it is missing.
