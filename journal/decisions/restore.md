# Restoring above a past that nobody recorded

Date: 2027-01-04

- **Problem.** The old cluster served on after its backup. A restore that starts from the saved ceilings repeats
  timestamps.
- **Choice.** Every group starts above one floor: the backup's limit on all ceilings (the [horizon](horizon.md)), plus
  the time since. The backup is committed to an empty cluster as one operation.
- **Deciding figure.** None; reasoned.
- **Superseded in part.** A tenant that was advanced no longer puts the others ahead, since it has
  [an offset of its own](offsets.md). A restore now [waits out the clocks' slack](../bugs/second-restore.md).

---

**The floor** (reasoned).

1. Each group's saved ceiling, or the clock if that is later. Wrong for a tenant that has since moved into a group that
   was ahead, and for a group that counted faster than the clock.
2. A margin that the operator picks. It asks for a guess at the worst moment.
3. One floor for all: the saved horizon, plus the time since. The horizon exists to make this bound true of a restart
   from old disks, and a backup is only a very old disk.

We chose 3. One floor also settles tenants created after the backup: it becomes the level that new tenants start above.
The cost is that one group that was an hour ahead puts all an hour ahead. `TestARestoreStartsAboveAllThatFollowedTheBackup`
moves, counts and restarts flat out after a backup, and restores with clocks 10 s slow.

Two facts are in no backup: whether the old cluster has stopped, and whether a tenant was advanced. Both are flags with
no default. We also ask the old members, and refuse if one answers; silence is not taken as proof.

**How it gets into a store** (reasoned).

1. Write data directories offline, as etcd does. Three machines must then agree on one new ID and one floor, and a
   member's command line would have a first time that differs from the rest.
2. Form an empty cluster as always, and commit the backup as one operation in place of `init`.

We chose 2. The new ID, new addresses, placement on the new servers and safe repetition all come from code that was there.
The floor is computed as the entry is applied, from a majority of the store's clocks and not from the operator's laptop.
Losing that entry loses the groups with it, so it cannot leave a floor too low.

A directory is replayed only as far as its commit index. Later entries may belong to a history that lost, and a horizon
that shrank there would bound nothing.

The file travels in parts, because the largest catalog is some thirty times what a member accepts in one message, and
that limit guards every other call too.
