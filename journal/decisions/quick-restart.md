# A restart of the store waits for no lease, and not for members that can add nothing

Date: 2027-01-10

- **Problem.** With a zone down, restarting one more member stopped every tenant for 4 s. The member waited 2 s for the
  missing ones. The new leader then waited until 3.3 s after that start, for leases that lost entries might have allowed.
- **Choice.** An era opens once a majority has stopped granting. And a restart that needs only one disk waits 0.5 s.
- **Deciding figure.** From that member's start until the last server was a primary again took 3.0 s, and now 1.0 s.

## No wait for leases

The wait dates from when a primary answered from its lease. Every release confirms each answer by a round that began
after the request, and no mode answers otherwise. A member stops granting as it enters the era. So the wait only made
old grants run out, on which no answer rests. It never stood against a later grant, as by a member that starts again.

`spec/later.pml` had opened its era in this way all along, with no clock, beside members on old disks and one clone. It
now has the rule `most_enter`, without which it finds a wrong answer. No gate is needed: servers of 0.3.0 confirm too,
and a member of 0.3.0 only reports a later end of its grants, so that the leader waits up to one lease for it.

This deleted `lease.Grantor`, the leader's comparison of all logs (`seesEveryLog`), and the refusal of long leases
ahead of a restart (`RestartWait`). A member still says how long ago it last granted, since far members' clocks are read
late, and a restart waits that out. Receipts now count as grants there; the lease had covered them by chance.

**The wait had a second use, which nobody had written down.** A restart's leader forgets all readings of clocks when it
is elected. While the leases ran out, it asked the servers again. Without the wait, two members of three with fast
clocks dragged timestamps a day ahead, in four scenarios of `sim/clocks`. The leader now waits up to 1 s for the
servers, but only while the time is in doubt (`IsRecounting`).

## Half a second, if one disk is enough

The wait of 2 s has three uses.

| use | when all but one of the majority have kept running |
|---|---|
| A missing member may bring a later log. | It cannot, unless two of those present have forgotten. |
| Witnesses and a successor are heard. | As when every member is present: 0.5 s, or 2 s after an outage. |
| The clock passes the floors of a restart that all present have forgotten. | See below. |

Our first draft asked only that enough members were proven. One of them may have been restored from a snapshot of its
memory, and so have forgotten a restart of a moment ago, as has the old disk. If the store's time has also fallen by
half a second, the second restart starts below the first. So the running members must also have heard each other
steadily, which takes a second after a restore. `spec/spacing.pml` finds that case without the rule `steady_links`. It
assumes that a restore breaks its member's links, for 0.2 s. No scenario acts it out.

A blackout with a zone down still waits 2 s, since every disk is then in doubt.

**The cost.** If the missing members would have returned within 2 s, the store now restarts, where the member would
have joined. Service returns no later, but timestamps jump 6 s ahead of real time.

## What each gains

Real processes on four cores of a busy machine: six members, nine servers, 20,000 groups and 10 million tenants, under TLS
and with zones 1 ms apart. Times are in ms from the member's having loaded its disk, in one run each.

| | restart begins | leader | era opens | servers are primaries |
|---|---|---|---|---|
| before | 2,080 | 2,130 | 2,902 | 3,011 |
| now | 644 | 678 | 745 | 970 |

So the shorter wait gains 1.45 s, and dropping the wait for leases 0.7 s. Either alone would leave 3.0 or 2.3 s, since
the leases counted from the start of the process.

## Not done

To prove a cleanly stopped member's disk, and so not restart at all. A copy of such a disk is as clean as the original.
And the member has forgotten its servers' links, so that its grants count only after a round that did without them,
which a bare majority cannot give. Every server would have to register anew in any case.

## Tests that changed

`TestMemberThatCameLateToARestartDoesNotBeginItsWaitOnlyWhenThatFails` relied on the wait to keep an era unopened. It
now loses the leader's reservations instead, and still fails without its rule. Three tests demanded that an old
primary's lease be over when its successor first answers. They now demand that it answers nothing:
`TestLeaseThatWasLengthenedInLostEntriesGivesNoAnswerAfterARestart`, and on real processes
`TestPrimaryAnswersNothingOnTheLeaseOfAStoreThatHasRestarted`, which replaces two. Six planted bugs went with the code
that they changed, and two tests of `Grantor`. New are `TestRestartOfAMemberWhileAZoneIsDownStopsServiceBriefly` and the
planted bug `restart-unpolled`.
