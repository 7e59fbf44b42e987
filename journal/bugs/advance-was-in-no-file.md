# An advance was confirmed before any server had saved it

Date: 2027-01-09. Found by a review of the known issues (R5, R84).

- **How it showed.** Power failed just as an advance was confirmed, and the members returned with old disks. Every
  server had its file, yet none objected, and the tenant went back an hour.
- **Cause.** A server took up to 0.2 s to get a mark of the advance and save it, and nothing waited for that.
- **Fix.** An advance has two entries already, and a restart that finds the first completes it. So the leader proposes
  the second only once most live servers say that they have saved a mark of the first. A server that sees an
  announcement fetches and saves its mark at once. Its file lists the announced offset, for a later restore.
- **Cost.** An advance takes two round trips, a server's sync and a few ticks longer. If most servers' disks hang, or
  the leader changes, it takes 0.5 s longer. No format changes. On one busy machine, 40 commands in a row took 104 to
  153 ms each, and 33 to 49 ms before.
- **Attacked.** Overlapping advances of one tenant then held each other up (YR5, [since fixed](advances-took-turns.md)). A later one raises the
  announcement, and a transfer waits while its tenant has any. To hold the later one at the leader until the wait ended
  did not help: 6 of 30 simulated advances ended within 3 s, against 5. A transfer should wait only for the offset that
  it needs, which is a new rule of the log. The wait stays, since the wrong answer was worse.
- **What no design can fix.** A command must succeed though no server can save, so the wait has a limit. Other commands
  take effect in one entry, and their loss sends no timestamp back, so they do not wait.
- **Tests.** `TestOldDisksUndoNoAdvanceThoughPowerFailsJustAsItIsConfirmed`,
  `TestAdvanceIsConfirmedThoughEveryServersDiskHangs`, and `spec/saved.pml`.
