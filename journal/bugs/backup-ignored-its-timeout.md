# A backup waited for a disk past its timeout

Date: 2027-01-09. Found by an independent test of faults that other systems have reported, at e7d5cee1 (FD4).

- **How it showed.** Behind a backup that was stuck in its sync, another with `--timeout 2s` still ran after 16 s, and
  ignored SIGTERM.
- **Cause.** The wait for the lock had no context, and nor did reads and syncs.
- **Fix.** The command waits for any work on a disk only until its context ends. The process then exits.
- **Cost.** It may leave a temporary file. Nothing removes those, since `tso.backup.PREUPGRADE` looks just like one.
- **Test.** `TestBackupBehindAStuckOneKeepsToItsTimeout`.
