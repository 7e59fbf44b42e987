# Votes wait for no disk, and a slow disk that is needed is skipped

Date: 2027-01-10

- **Problem.** With a zone down, every commit needs every disk. One that took 1.9 s a sync made [a failover take 18 s](../bugs/slow-disk-delayed-a-zones-failover.md).
- **Choice.** No vote waits for a disk. A member whose disk is slow becomes [diskless](diskless-voter.md) for the length of a failover that needs it.
- **Deciding figure.** On real processes, the longest wait fell from 18 s to 3.3 s.

## Why a vote need not be saved

Raft saves a vote for the member that starts again. Here that member never goes by its disk: it joins, by a nonce that the
others commit without it, or it enters a later era. That was built for old disks, and a forgotten vote is the same thing.
[The model](../../spec/votes.pml) lets four members of six forget their votes again and again. With four members in all, its last
rule could not be shown to be needed, so it has six. A new era is still saved before any vote in it.

## What each part gains

In the simulator, with one disk of four at 1.9 s a sync, and the leader and a primary killed:

| design | the dismissal begins after | late, of 8 moments |
|---|---|---|
| the slow member goes diskless | 7.2 s at best | 6 |
| also, votes go ahead of the disk, and a new leader proposes the record at once | 5.3 s | none |

A restart with one disk at 0.8 s was then still late under five seeds of eight. Three more things mended that:

- A term or a vote alone is no longer written. Its sync had held up the leader's first entry.
- A pre-vote that cannot be sent at once is dropped. Three candidates had got theirs together when the era was saved, and split the vote.
- The member stays diskless down to 0.3 s a sync. With one threshold, the record came and went with each save.

The second was first built without an exception for a diskless member, whose disk is always overdue. It then gave no pre-vote,
and a bare majority elected nobody unless that member could win. Seed 63 showed it, and `TestDisklessMemberVotesForAnother` now does.

## Slow disks everywhere

With every sync at 400 ms and members that keep stalling (D64), 600 runs each, and 2,400 of the last:

| design | median | p99 | longest |
|---|---|---|---|
| as it was | 5.4 s | 7.5 s | over 10 s, twice |
| votes are not saved | 5.1 s | 7.2 s | 8.8 s |
| also, turns to campaign do not allow for the disk while there is no leader | 5.0 s | 6.2 s | 7.1 s |

## Not taken

| option | why |
|---|---|
| Record a slow disk at once, as a hung one is. | The loss of a zone would cost nothing. But a blackout from which a zone does not return would then need an operator (D241), where it was only slow. |
| Let the member mark its own disk as incomplete, with no record. | It needs a new layout of the log, and savers all the same, or the member's reboot would stop service. |
| Only fewer syncs. | Five are left at least, which is 9.5 s. |
| Vote ahead of a disk that has been stuck for up to 4 s. | Two hung disks of four then elected a leader that could commit nothing. The limit is 1.5 s more than the last save took. |

## The price

- While a slow disk is on record, a restart that has that disk and only one of the other three waits (D241). That lasts for about five of its
  syncs after the failover. It first lasted for as long as the zone was down, [which was too long](../bugs/slow-disk-held-up-a-restart.md).
- The member then writes its whole log, and commits wait for that.
- No format changes. A leader of 0.4.0 ignores the request. Until version 6, candidates still allow for votes that are saved first.
