# Restarting a member while disks were full stopped all service

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Two or four disks of four were full, and tenants were served. One member was killed and started.
  About 2 s later every caller stopped, and so did `tso backup`.
- **Cause.** The new process could not join, so it began a restart. The others followed it, and stopped granting. No
  majority could save the new term, so the restart never ended.
- **Fix.** A member begins no restart unless a majority's disks are beyond doubt (`core/store/room.go`). Each heartbeat
  says whether its sender's is. A disk is in doubt while a save has been under way for 1.5 s. If the restart would stop
  a proven majority, a disk is also in doubt until it has been tested, since an idle disk shows nothing. The test
  appends 16 KiB of padding, because a full disk may still fit a small record into its file's last block. Members stop
  granting long leases ahead of a restart, and now go on again once it has been put off for 2 s.
- **Why it is safe.** The rule only delays a restart, as a slow process could, and the models let one begin at any time
  or never. So it does not matter if an old disk, a restored member or a wrong clock makes a heartbeat wrong: the
  restart then begins as it did before, or later. The test changes nothing that the member's disk holds.
  A restart still waits for the grants that were really made, and never counted on their being stopped early.
- **Cost.** A new field in heartbeats. While a restart is put off, each member's log grows by 16 KiB every 10 s,
  until it is next compacted. A blackout costs nothing more.
- **Test.** `TestStartingAMemberWhileNoDiskSavesStopsNoService`, `TestRestartWaitsUntilAMajorityOfDisksCanSaveIt`,
  `TestStartingAMemberStopsNoServiceThoughADiskFilledWhileIdle` and
  `TestPauseOfAMemberBeginsNoRestartThatCannotBeSaved`.
- **Attacked.** At first the test wrote the whole log anew. An independent tester left two disks room for entries, but
  not for that. The failed test then held up all their saves: `TestDiskIsTestedWithoutASecondCopyOfItsLog`.
- **Left over.** A member that was far behind passed the test, and then had no room for what it had to fetch: see
  [the next fix](disk-filled-in-a-restart.md), which also stops the log from growing. And the new process granted
  nothing until its start was committed, so it [counted as dead](starts-on-full-disks.md).
