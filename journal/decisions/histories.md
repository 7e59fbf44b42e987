# Whether one history contains another

- **Problem.** Marks, logs and backups were each compared in their own way, and each took a later term for a longer
  history. That [destroyed commands](../bugs/later-term-overwrote-the-only-copy.md), and
  [silenced witnesses](../bugs/marks-expired.md).
- **Choice.** One comparison, with three answers: contained, lacking, undecided. From cluster version 4 the catalog and
  its backups keep the digests of the last 4,096 entries of commands, and the first entry of the last 256 eras.
- **Figure.** That is at most about 70 kB. The trail's 256 digests lasted 4 s with 60 servers.
- **Supersedes** what [marks](marks.md) says of entries that are too old to check.

| answer | a mark | a log | a backup |
|---|---|---|---|
| lacking | halts the store | stays, and halts the store | stays, and the command fails |
| undecided | is admitted | is set aside | is kept beside the new one |

A member halts a store that is serving only for a lost advance. For other commands it sets its log aside and joins.

An undecided mark must be admitted. Otherwise a server that was down for long, or a thief with an old mark, would halt a
healthy store. `spec/histories.pml` shows that as the rule `aged`.

Before version 4 there is only the last command's digest, and the entry of the last restart. Those suffice unless a
command has followed. Backups have neither, but a lost advance still shows in their offsets.

## What else was considered

- **A longer trail.** At 60 entries a second, a day takes 20 MB of every snapshot. Not built.
- **Eras alone.** Members that resume from snapshots of memory begin no era. Not built.
- **Going on from the good log,** though its term is earlier. The other history may have confirmed commands too, and
  Raft's order of logs would have to give way. Not built; the operator restores from that disk.
- **Objecting only to a store that commits.** Tried. In seed 472 a restart needed the objecting member's vote, and
  waited with no other member knowing why. The member now always tells the others.
- **Halting a serving store for any command in a member's log.** Tried. Four scenarios in `sim/restarts` demand service
  after two old disks have lost a creation, a move, a pause or an addition, none of which sends a timestamp back.
- **Judging every candidate by the voter's whole log.** Tried, and dropped on reading: a deposed leader's uncommitted
  entries would contradict true marks in a healthy store.
