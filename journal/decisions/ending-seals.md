# A seal is confirmed to every member, and the leader sends its end

Date: 2027-01-10

- **Problem.** Sealed tenants waited with no deadline for
  [one slow member or primary](../bugs/slow-member-holds-seals.md).
- **Choice.** The primary's confirmation stays, and goes to every member. The leader sends both entries to the primaries
  itself. A primary that lacks the second for a lease is dismissed. Members do not end a seal from the renewals.
- **Deciding figure.** Both ways cut a wait of 1,650 ms to 6. But from the renewals, a handover moved its tenant's time
  by 2,466 ms, against 4, where 50 are promised.

---

## Where a sealed tenant waits

| step | who could hold it up | now |
|---|---|---|
| the seal reaches the primary | its upstream; no tenant waits yet, but relief does | the leader sends a copy |
| one round, which shows that no clone serves on | the primary | as before; every request there takes as long |
| the confirmation reaches the leader | the upstream, and its link to the leader | it goes to every member |
| the second entry commits | a majority | as before, and as in a failover |
| that entry reaches the new primary, with its ceiling | that server's upstream, or its connection | the leader's copy; a deadline |
| the old primary redirects its parked requests | likewise | likewise |

## Figures

The longest wait in ms, in the simulator: `TestChangeWaits…`, the worst of two or three seeds, under a lease of 250 ms.
The slowness begins when the primary sees the seal. Each pair is a handover and a split. A move, a merge, a drain and a
deletion are mostly like the first, and an advance is like the second.

| slowness | before | to every member, and the leader's copies | and the deadline | from renewals, with both |
|---|---|---|---|---|
| a follower takes proposals 2 s late | 1,647; 1,839 | 6; 4 | 6; 4 | 5; 4 |
| a follower sends deltas 2 s late | 98; 101 | 5; 4 | 5; 4 | 5; 4 |
| a follower is 150 ms late with all but grants | 426; 426 | 6; 4 | 6; 4 | 6; 5 |
| the primary's connections are 750 ms late | 39; 755 | 5; 4 | 5; 4 | 5; 4 |
| it gets all deltas 750 ms late, by any way | 39; 755 | 39; 755 | 39; 319 | 39; 319 |
| all that it receives is 150 ms late | 155; 318 | 154; 318 | 154; 318 | 155; 337 |
| it runs for 1 ms in every 151 | 155; 453 | 154; 452 | 154; 452 | 154; 452 |

The first row's gain is the confirmation's, and that of the second and the fourth is the copies'.

Real processes, on three shared cores: `go run ./experiments/seals PATH_OF_TSO`, nine trials of each. The figures are
the median and the worst. Both new builds are from before the leader copied the seal itself.

| slowness | 0.4.0, handover | split | chosen, handover | split | from renewals, handover | split |
|---|---|---|---|---|---|---|
| none | 8, 28 | 7, 10 | 10, 32 | 6, 8 | 13, 23 | 6, 8 |
| a follower's link to the leader, 150 ms | 15, 167 | 8, 168 | 8, 17 | 7, 24 | 11, 27 | 6, 17 |
| the leader's link to a follower, 150 ms | 8, 119 | 14, 18 | 7, 14 | 14, 15 | 6, 8 | 9, 18 |
| the store's connections to the primary are stuck | 16, 577 | 19, 41 | 20, 580 | 20, 32 | 16, 34 | 32, 67 |
| all that the primary receives, 80 ms | 196, 232 | 296, 364 | 206, 252 | 272, 388 | 217, 289 | 275, 375 |
| it runs for 1 ms in every 81 | 94, 173 | 246, 746 | 88, 168 | 167, 345 | 85, 168 | 169, 248 |

A repeat of the waits of 580 ms showed no seal at work. It never reached the primary, which was dismissed after 2 s,
most likely with its ceiling used up. That is why the leader copies the seal too.
With that copy, the same row had 17 and 33 for a handover, and 11 and 17 for a split.

**The cost** did not show in a stream of 200 deletions and creations a second, with six members and six servers on three
cores. The store took 1.71 and 1.61 cores without the change, and 1.60 and 1.57 with it. The median deletion took 155
and 115 ms, and then 67 and 82. It was not measured in a large fleet.

## Ending the seal from the renewals

[The patch](../../experiments/seals/from-renewals.patch) has each member make the confirmation out of a renewal's
`Fenced` and `Taken`. It is no quicker, since that renewal leaves with the confirmation. It lost for two reasons.

- **It spreads leads.** `Taken` tells only a server's furthest group from the rest. If two busy groups are ahead, every
  other group that leaves the server jumps with them. No test saw that, so
  `TestPlannedChangeTakesNoLeadFromBusyGroupsOfTheSameServer` now does. A value for each sealed group would mend it, but
  that is the confirmation again, inside a datagram that must stay small.
- **It deletes nothing yet.** The patch adds 35 lines and removes 37, and ignores members of 0.4.0. Those need the
  confirmation, so both ways would stay until the floor is version 6.

The chosen way needs no gate. An old leader may log several copies, of which only the first has an effect. An old server
confirms through its upstream alone.

## Wrong guesses

- **That the confirmation was the whole bug.** Late deltas held tenants too. A handover partly hid that, since its
  clients find the new primary among their standbys. A split has no such way out.
- **That only the new primary needs the deadline.** A client asks standbys for only a few tenants at a time. Of 200,
  nearly all waited 757 ms for the old primary's redirect. With the deadline, and other servers to tell of it, that is
  320. Writing the model showed a third case: a seal that is undone.
- **That the detector's time behind would do for the deadline.** A server with a slow upstream is behind already when
  the entry is applied, and would be dismissed with the leader's copy on its way. So the deadline runs from the entry.

## What still stands in the way

- **A split or an advance passes a slow primary twice,** for the round and for the second entry, before the request's
  own round. Each pass is bounded by a lease, so the sum by two: see the last two rows of either table. An advance need
  not stop its tenant at all, if the first entry lifts the floor. That is a new rule of the log, and was not built.
- **The deadline is 250 ms at least,** though an adaptive lease may be 30. A shorter one would leave no time for a
  repeat, or for another upstream.
- **An entry that takes over 10 ms to deliver is not copied.** That is 20 kB for up to 100 servers, and 2 kB for 1,000.
  Its primaries then depend on their upstreams, and on the deadline.
- **A confirmation that dies with a leader** is repeated within 100 ms, and not at the election's end.
- **A client that talks to no other server** hears late that the old primary was dismissed, as in any failover.
