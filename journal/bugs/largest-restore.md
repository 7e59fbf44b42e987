# A backup of four million tenants could not be restored

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** The store changed its leader 118 times in 100 s, and restored nothing.
- **Cause.** Before it told a restore to wait, the leader checked the backup, which sorts every tenant. It sends no
  heartbeat meanwhile, so it was deposed before every real attempt.
- **Fix.** The contents are checked as the file arrives, beside the member's work. The leader checks only an outline.
- **Cost.** None. The tester's script then restored twice of twice. To encode the entry still takes the leader about
  0.2 s, so it may be deposed a few times. On starved cores the command timed out at 45 s, though the restore had taken
  effect; a repeat is harmless.
- **Test.** `TestALeaderThatDefersARestoreDoesNotGoThroughItsTenants`.
