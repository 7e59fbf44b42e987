# A member takes its room beforehand

Date: 2027-01-08. With a zone down, every commit needs all four members that are left, so one full volume stopped every
failover. A member now keeps two files of a fixed size, and only overwrites them. With **all** volumes full, a zone
and then a primary can be lost, and no save fails. On ext4 a sync takes half as long.

## The sync

Each figure is the median of 300 writes of 1,500 bytes with a sync, in µs. The six kinds took turns, on a busy virtual
machine. The file system with a journal was on a loop device, and was timed twice.

| the file | the call | ext4 with a journal | ext4 without |
|---|---|---|---|
| grows | `fsync`, as before | 3,361; 1,516 | 482 |
| grows | `fdatasync` | 3,004; 1,447 | 487 |
| is allocated | `fsync` | 3,004; 1,369 | 442 |
| is allocated | `fdatasync` | 1,854; 944 | 435 |
| holds zeros | `fsync` | 3,172; 1,488 | 398 |
| **holds zeros** | **`fdatasync`** | **1,244; 781** | **383** |

With a journal, neither change gains much by itself: a file that grows has a size to commit, and `fsync` commits the
file's time. A block that is only allocated must be marked as written.

## The room

- **The format is unchanged.** Release 0.1.0 takes zeros after the records for padding, and deletes the spare file as an
  unfinished snapshot. So nothing needs a gate, and a cluster rolls back.
- **One file would only put the failure off** until the next compaction. So the old log becomes the spare, by a hard
  link, and its blocks are never free for another program to take. `RENAME_EXCHANGE` would be one call, but fewer file
  systems have it.
- **The spare is zeroed when it is used,** and not beforehand. That needs no further goroutine, and no proof that the
  zeroing ended before a crash. It costs a member that joins a write of 3 to 48 MiB. Every compaction now runs in the
  background, so that no commit waits for that write.
- **The tests of the disks before a restart stay.** A disk can still be read-only or hung, or copy on write.

Tests that flipped a bit in the middle of a log, or cut its end off, would have hit only zeros and gone on passing. They
now leave the zeros out.

## Not built: committing with a disk that saves nothing

With a zone down and a read-only disk, three members can save. A failover would need the fourth, X, to acknowledge from
memory. Say that A, B and C then save an entry. After a blackout B and C stay down, the zone returns, X's disk is mended,
and A's is an old copy. No disk in reach has the entry, or knows that X ever acknowledged without saving. Those four must
restart the store, since they see just what they would if nothing had been committed. So one old disk would lose an
entry, against the promise. That is D240.

If the disk fails while all zones are up, four others could first record that X's disk counts in no restart. That order
could be made safe. It needs a voter without a disk in elections, reservations, reads and restarts, and a model of each.
[That has since been built](diskless-voter.md).
