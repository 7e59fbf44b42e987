# A copy, or a long run of commands, took a member's room

**How it showed.** Both times the volumes were full, every member failed its saves, and after a server's death 30 to 44 of 101
calls were unserved for 30 s.

- On XFS a plain `cp -a` shares every written block, so each overwrite needs a new one.
- The same 4,000 tenants were created and deleted 42 times. The records of those commands made a snapshot of about 5 MB, for
  files of 3 MiB. Room was taken only by the last snapshot's size.

**Fix.** Each part mends a case by itself.

- On XFS a member keeps two reserves that are allocated and never written, which a copy cannot share. One replaces a shared spare.
  The log needs no new rule, since a record that does not fit already moves it to the spare. After the copy, no save failed and the
  longest call took 12 ms. It costs twice the room there.
- Four times a second a member checks its files for holes, shared blocks and length, and takes room for the present catalog.
- Heartbeats carry each member's room. The leader refuses a command that would leave no majority able to save, and the status
  names a member that is short. The commands above were refused in the eighth round, no save failed, and the longest call took
  13 ms. What a leader proposes needs no gate.

The refusal was first *busy*, so that it left no record. But the leader repeats a busy command until its caller gives up, and the
caller never saw the reason. It is final now. Its record names no tenant, and the limit on records bounds them all.

**Options that lost,** by reasoning.

- `FALLOC_FL_UNSHARE_RANGE` when sharing is seen. It needs free space, and a volume can be full milliseconds after the copy.
- To drop records when short of room. That is a rule of the log, and weakens the answers to retries.
- To refuse commands if any one member is short. One small volume would then stop them all.

**Left.** The bound errs high, so on full volumes commands are refused early. A second copy on a volume that is still full finds no
reserves; the log warns of that. Members of 0.3.0 report no room, and count as having enough. The simulator's disks report none.

**Tests.** `TestSavesGoOnThoughACopySharesEveryBlockOfAFullVolume`, `TestAMemberTakesBackTheRoomThatItHasLost`,
`TestRoomIsTakenAsTheCatalogGrows`, `TestNoSnapshotOutgrowsItsBounds` and `TestCommandsAreRefusedBeforeTheyTakeTheRoomForFailovers`.

**The second copy is a limit (KN13).** A copy keeps every written block of the log for good, and the next save needs a block that
the member alone has. So each copy costs a log's room, and a volume that stays full gives none back. More reserves would only count
more copies. A file's owner has no way to forbid a clone of it. This is by reasoning.
`TestSavesGoOnThoughASecondCopyIsMadeOnAVolumeThatStaysFull` shows it.
