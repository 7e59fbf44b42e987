# No read ended while disks were slow or full, and so clients under TLS stopped

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Two disks of four were full, or one member was dead and another's syncs took 0.8 s. `tso backup`
  failed. Under TLS, Go clients and agents got no timestamp for as long as that lasted.
- **Cause.** Since [the fix for restored leaders](restored-member.md), a read waited until the catalog held all that
  a majority had saved. Raises keep coming, so the good disks always held an entry that was not committed. A member
  answers clients' revocation checks only after such a read.
- **Fix.** A read names what it is about. After 100 ms it passes over saved entries that its own log holds, if they
  cannot change the answer. Only a revocation, a restart or a change of members concerns the revoked keys. A backup that
  is stuck behind a command is taken from the leader's log, as `--from-data` would take it. `spec/leaders.pml` has the
  two new rules.
- **Cost.** A member decodes a slow entry once more for each kind of read. Such a backup may hold a command that timed
  out. While a command is stuck, a dry run and the answer "unknown tenant" still wait for it.
- **Test.** `TestReadsEndThoughEntriesAreNotCommitted`, `TestRestoredLeaderConfirmsNoStaleListOfRevokedKeys`, and three
  planted bugs. In the tester's runs on real processes, backups now succeed and no call waits over 3.2 s.
- **Attacked.** An independent tester restored a leader's memory 28 times, and got no stale answer. But clients still
  stopped in two cases, both mended. With every disk full there is no leader, and a read needlessly asked for one; a
  member that has had none for 3 s now also gives a backup: `TestReadsEndThoughNoDiskSaves`. And a follower with a slow
  disk lacked the entries to pass over, so each member now says when its own log last changed the keys:
  `TestMembersWithSlowDisksConfirmTheirRevokedKeys`.
- **Later.** A revocation, a change of members or an entry of over 1 MB still stopped these reads:
  see [the next fix](reads-behind-a-stuck-command.md).
