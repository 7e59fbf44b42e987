# A full volume failed saves, though the member had taken its room

Date: 2027-01-09. Found by a review, and by two independent tests of the store (ST1, ST4, ST12, FD2, FD2b, V1, and a
part of V9).

- **How it showed.** On volumes that others had filled, members failed their saves for good: all four within minutes if
  40,000 tenants had limits; one that caught up after a pause; one that had set a damaged log aside; one that had failed
  a single sync; and one whose files had shrunk by 256 KiB with each of 24 snapshots.
- **Cause.** The core compacted by its estimate of the snapshot, and the disk took room by the real size. A record that
  did not fit was tried for ever, and barred the compaction that would have made room. The disk cut its files short
  after each failure, and the other program took the blocks.
- **Fix.** The disk alone keeps the log in its room. It begins a compaction at two thirds, and
  [makes one at once](../decisions/log-from-memory.md) if a record does not fit. It erases with zeros, and does not cut.
  A damaged log becomes the spare file if there is no other room. A catch-up is saved a megabyte at a time. A failure to
  take the room is logged, and an interrupted `fallocate` or `fdatasync` is repeated.
- **Cost.** A save that does not fit waits for a snapshot. On a full volume a damaged log is kept only until the member
  has caught up and next compacts.
- **Test.** `TestTheDiskAloneKeepsTheLogWithinItsRoom` and `TestRecordWhoseSyncFailedIsNotFoundByTheNextProcess`.
- **Why the simulator missed it.** Its disks had no fixed room, and a compaction was an ordinary save. With `--room` they
  now compact in the background, fail at that, overrun and lose their files, and each new file must lead to the same
  catalog as the old: `TestPromisesHoldThoughLogsAreLostOrOutgrowTheirRoom`.
