# An odd store has a vacant seat

Date: 2027-01-08

- **Problem.** Every change of members passed through three or five, whose majorities may share one member. After a
  removal, a blackout with one old disk, one empty disk and slow clocks sent timestamps back 52 s. So did a member that
  was restored from a snapshot of its memory. Odd stores also had rules of their own for restarts, eras, commands,
  advances, reads and the time.
- **Choice.** Three or five members count as four or six of which one is dead. One type, `quorum.Rule`, counts every
  majority, and Raft has one extra voter that never answers. No odd store forms.
- **Deciding figure.** The rule is about ten lines. It made `--trust-clocks`, named eras, unconfirmed commands, disputes
  over the time and suspension needless, with two models and seven known issues.
- **Cost.** Three members cannot spare one, and five cannot spare two. If one of three is lost with its address, only a
  restore helps, where `--trust-clocks` did.
- **Supersedes** what [changing the members](members.md), [four or six members](four-members.md) and
  [one old disk](../bugs/old-disk-lost-entries.md) say of odd stores.

## Options

| option | result |
|---|---|
| A vacant seat | Chosen. Any two majorities share two members, even one change apart. Even stores count as before. |
| Joint consensus | Argued only. It changes Raft's counts, and leaves some 45 others to be reviewed for two sets. It needs the same three survivors. |
| Swap one, or add two, in one entry | Majorities before and after share one member. `spec/check quorums one_change` gives the wrong answer. |
| Fix the members for life | Simplest, but users need to resize, and to change addresses. |

## The order of a replacement

With one member of four dead, and a newcomer that dies as soon as it counts, adding first stops service: four of five
need the newcomer. Removing first does not. With four healthy members it is the other way round, since three cannot
spare one. So the leader chooses, once the newcomer has caught up.

`replace` does not wait for a dead member to save its removal. [That was once a
bug](../bugs/removal-assumed-a-disk-destroyed.md), because that disk and one old disk were a majority of three. It now
takes two old disks, and to wait would leave the seat vacant. The simulator declares every disk destroyed, falsely.

## Upgrades

- The seat needs no gate, since a larger majority is always safe. It is in no snapshot, because 0.1.0 takes every voter
  for a member. So it is added again whenever Raft takes its voters from one.
- What relies on the seat is gated: a restart puts an announced offset in use only from version 3. `finalize` refuses an
  odd or unsettled store, where 0.1.0 may have committed on fewer members.
- The catalog keeps suspension and withdrawal, only to replay version 2's entries.
- A leader of 0.1.0 ignores the newcomer in a replacement, and would remove at once. So the command refuses beside one.
- `--trust-clocks` stops a member, and is not just ignored. The operator of three members then learns at the first of
  them, while the other two still serve.
- Members tell each other of `--strict` from version 3, and the strictest binds. To refuse a mismatch would make the
  flag impossible to change by a rolling restart. A majority that hears no strict member still restarts, so the status
  lists a mismatch as a problem.

## What failed

- Until the judge and `emptyBesideHalf` counted the seat, 53 of 1,000 seeds of a first sketch missed the 10 s.
- Scenarios that lost entries to one old disk of three needed two of four. Fifteen were at first only given a fourth
  member. They passed without reaching their rule, as when two members started and no restart began.
- Eight planted bugs then still went uncaught. Majorities now share a member until they are four changes apart, so a
  story of two changes could give no wrong answer. One story now makes four, and four others assert their rule directly.
- `disks.pml` lost its counterexample to `agree_on_latest` when its offsets were deleted. It keeps them, as a command.
  `offsets.pml` lost two when its restart became one step, since no time passed and no backup was taken in between.
- The ported scenarios showed two faults of even stores. Turns that shortened as a failover began split the vote. And
  two far members outvoted a near one's time.
- `TestMemberWhoseDiskHasJustTurnedSlowStaysProven` began to fail. Its saves were drawn from 1.5 to 4.5 s, and one of
  over 4 s counts as a full disk, so it had failed under 4 of 40 seeds before. It now times each save.
- An independent check broke the same rules in 0.1.0 and in this build, and compared which scenarios failed. Over a dozen
  more ports had lost their rule. Three members outvote one wrong clock, so no ported scenario needed the servers'
  clocks. Other stories left the fourth member unharmed.
- A restart still waits for the lag of far members' clocks (`wallLag`), with a margin for its own rate (`surely`). Only
  the deleted scenarios of disagreeing clocks were seen to fail without that wait or that margin. Package `walltime`
  now tests both figures directly. We built no scenario: an election seems to outlast the wait.
- With named eras went the rule that seconded them. A member of 0.1.0 under `--trust-clocks` still began one, the others
  followed it there, and it voted for nobody. If every majority needed it, service stopped until another member was
  restarted: in a rollback of three, and with one of four dead. The others now lead it on to the next plain era.
- `replace` removed a healthy member of six beside a dead one, and the addition then waited for the dead one. That left
  four of five, with none to spare. It now waits before the removal.
