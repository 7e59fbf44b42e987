# Ceilings may not outrun the clock

Date: 2027-01-04

- **Problem.** A restart from old disks must begin above every timestamp that lost log entries allowed. That needs a
  bound on how fast ceilings can rise, and there was none.
- **Choice.** A *horizon* limits every ceiling, and moves only as fast as the clock.
- **Deciding figure.** With ten seconds of log lost and no horizon, a restart began 4 to 8 s too low. The options were
  only reasoned.
- **Superseded in part.** The horizon stands, but its leap and its steps back were replaced by
  [an offset for each tenant](offsets.md). New rules now come in by [a rolling upgrade](upgrades.md).
- **Superseded in part.** One old disk now [loses no entry](../bugs/old-disk-lost-entries.md), except under
  `--trust-clocks`.

---

A restart from old disks lifts every floor past what lost entries can have allowed. We bounded that by
the highest known ceiling plus the time that had passed, believing that `advance` was the only jump that a clock
cannot bound. A review of the catalog showed otherwise, by losing ten seconds of log in a test:

| in the lost ten seconds | the restart's floor was |
|---|---|
| one tenant moved 200 times a second (each carry adds 8 ms) | 4 s too low |
| a group counted at twice real time (8,000 `Reserve(65536)` a second) | 8 s too low |

Working on the fix showed a third way: a lost *restart*, whose own slack is a jump.

**Options** (reasoned).

1. Write it down as a limit. It needs an old disk and every witness gone. But it is a wrong answer under load alone.
2. Lift by a multiple of the time passed. A day's blackout would then put timestamps days ahead, for good.
3. Make the belief true: a *horizon* in the catalog caps every ceiling, and moves as fast as the clock.

We chose 3. The cost is that the group that is furthest ahead cannot, after a burst of 2 s, count faster than
262 million values a second, which is the rate at which the format itself keeps time. A restart lifts floors past
the horizon without moving it, so restarts do not add up. `TestLostEntriesCannotOutrunTheRestartThatFollowsThem`
holds all three cases.

## Restarts that know nothing of each other

**Problem.** A restart without member A serves, and falls silent. Then A and an old disk restart the store again. The
second must end above the first, with only A's log and the clock to go by. The [simulator](simulator.md#the-third-hunt)
found one way in which it did not. Reasoning about that gave three more, and each sent timestamps back when told as a
story (`internal/lab/sim/restarts/two_restarts_test.go`):

| the first restart's log | A's log | back by |
|---|---|---|
| says that all hold an advance | only holds it | 23 hours |
| has an advance that is ready to be carried | has dropped it, since its tenant was deleted | 23 hours |
| is a minute stale, and a group is ahead of real time | shows that the group stood still in that minute | 55 s |

The last needs no advance to be under way. A restart lifts floors past its log's horizon plus the time since, and the
horizon gave up unused room at every entry, so an *older* log lifted *further*. All four have one cause: **disks disagreed
on how far the horizon leads the clock.** So that lead now changes only in steps, each saved by every member before the next
(`catalog/leap.go`), and a restart no longer looks at transfers at all.

**Back,** a step is 500 ms, which is added to a restart's slack. That costs two entries a second while a group is ahead of
real time; steps of 250 ms doubled an idle store's writes, and broke `TestIdleStoreWrites…` under one seed in 120.
While a member is down the lead stands, so a restart may lift floors further than it used to.

**Forward,** a step is as large as the advance, and no protocol can both make it and always restart in 10 s. Suppose
that every restart goes ahead. One from a log without the advance must not jump, and one from a log that has carried it
must. Between them is a first entry from which a restart jumps. Entries reach disks one at a time, so a majority may hold
that entry while A is one short. They restart and jump; then A and an old disk restart, and do not. More steps only move
that entry. So between "do not jump" and "jump" there must be a state in which a restart waits, and we made it short:

| the log has | a restart that could not compare every log |
|---|---|
| the request, or an announcement that was called off | does not jump |
| the announcement, made just after every member saved the request | **waits** until every disk that is not empty has its log, and jumps |
| the leap, made once every member saved the announcement | jumps |

Five members need the same: one missing member and two old disks are a majority. Advances share one announcement or take
turns. A forced advance, and a restore, jump at once, at the operator's risk.

**Making the wait rarer** (reasoned).

- *Chosen:* the leader calls an announcement off when a member is gone, or has not saved it in a second. Otherwise one
  death at that moment would hold up any restart for as long as the member stayed down.
- Only the leader that announced may do so. If a successor could, its disk might say "called off" while the old leader's
  says "leapt", with no wait between them. For that reason the advance's own timeout does not end the announcement either.
- A leader that saved its announcement before sending it could be counted as a holder once it is dead. But it may also
  have called it off, so this excludes the first way, and it helps with one member where that helps with all the others.
- Servers are no use as witnesses: they hear only of committed entries, and a restart already elects no log that lacks those.
- A member that has run throughout and never saved the announcement proves that no leap was made. That is sound, but
  it seldom applies, and we left it out.

Independent faults found the first of these in one run of 300,000, and never the others. A compound fault, `relapse`, now
aims at them, and two planted bugs show that it hits. With it, 149 of 30,000 runs had to wait for a member, and none went back.
The judge at first excused the wait only while the member's disk lacked the restart's log. That asked the impossible of
seed 558141807515739, where it had the log and lost 82% of its messages, so a bad link now counts too.

## New rules are a new version

A review upgraded a real store across that change, and timestamps went back an hour: an advance in the old log replayed as only an announcement.
We first taught the new build the old meaning, and that upgrade then held. But the choice of heirs had changed too, so two builds could still
work out different primaries from one log (reasoned). Keeping every old rule for ever is a poor trade with no release out yet. So the log and the
members' messages went to version 2, and each build refuses the other's.
