# A member that started on a nearly full disk stopped all service

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** One disk of four was full. Another member, which had been down for a while, was started on a disk
  with little room. The store restarted, and the restart never ended.
- **Cause.** A restart [waits for a test of the disks](restart-on-full-disks.md), which had three gaps. It was
  always of 16 KiB, however much the member had to fetch. It used up the room that it showed, and more at every repeat.
  And the member that began the restart announced its new term before it had saved that, so the others stopped granting
  for a restart that it could not even enter.
- **Fix.** See `core/store/room.go`.
  - Each member's heartbeats say how many bytes a starting member would have to save to get its log: the missed entries
    and a snapshot. The test covers that, each server's registration, and a compaction that is about to fall due.
  - The test's padding now follows the log's last record, and later saves overwrite it. So the room is kept for the
    restart, even from other programs, unless the file system copies on write. A repeated test takes no more.
    A test counts for only one restart.
  - If the restart would stop a majority's grants, the member announces the new term only once it has saved it.
- **Why it is safe.** No rule of the protocol changes. The first and the last only delay a restart, which the models let
  begin at any time or never. Zeros after the last record have always been cut off as a torn write.
- **Cost.** A new field in heartbeats, and one more sync before such a restart. The estimate errs high: it is a quarter
  more than the missed entries and up to two snapshots. With less room than that the restart is put off, so tenants are
  served, but nothing can fail over until a disk is mended. If a second disk hangs between its test and the end of
  the restart, [service still stops](second-disk-hangs-in-a-restart.md), as it would after a blackout.
- **Test.** `TestStartingAMemberWhoseDiskFillsInTheRestartStopsNoService`,
  `TestStartingAMemberThatIsFarBehindStopsNoServiceWhateverRoomItHas`, `TestRepeatedTestsDoNotFillADisk`,
  `TestSecondRestartWaitsForANewTestOfTheDisks`, `TestPaddingKeepsRoomForLaterSaves`. Real processes were run on a
  tmpfs with 20 KiB to 2 MiB free, and no call waited for over 4 s.
