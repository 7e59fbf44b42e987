# With half of the disks full, restarting the other members stopped backups

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Two disks of four were full. The two members with good disks were restarted in turn. Tenants were
  served, but `tso backup` failed.
- **Cause.** A member gives a backup only if its log holds the ends of a majority's logs. The latest log ended in
  entries that only the good disks had saved. Their members were [provisional](starts-on-full-disks.md), and those
  gave no backup.
- **Fix.** A provisional member gives its own log as a backup, after the same read as any member (`mayRead` in
  `core/store/reads.go`). Its disk may be old, but that does not count as an answer: it answers the read with the latest
  log that a majority of the others told it of. A log that lacks a committed entry therefore fails the read.
- **Cost.** None.
- **Test.** `TestBackupIsGivenThoughBothMembersWithGoodDisksAreProvisional` and
  `TestProvisionalMemberGivesNoBackupThatLacksACommand`, in `internal/lab/sim`.
