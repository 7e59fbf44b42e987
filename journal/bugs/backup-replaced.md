# A backup replaced a better one

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** A scheduled backup was slow, and ended after the one that followed an advance; a restore then went
  back 59m40s. `tso backup --from-data` of a member that had been down destroyed a later file, and a tenant with it. A
  symbolic link was replaced, and the file behind it stayed stale.
- **Cause.** `backup.Save` renamed over whatever had the name.
- **Fix.** `Save` follows links, locks the directory, and replaces a backup only with one that supersedes it: one of the
  same cluster whose term and revision are both no lower, or one of the cluster that was restored from it. So a schedule
  goes on working after a restore, but does not destroy the only good file after a mistaken `tso init`.
- **Cost.** A backup gains two fields, and the catalog one. A backup of another cluster needs another name. The lock
  holds between the processes of one machine; on a network file system it may not hold between machines.
- **Test.** `TestSlowBackupDoesNotReplaceALaterOne`, `TestBackupOfAnOldDiskDoesNotReplaceALaterOne`,
  `TestBackupThroughALinkReachesTheFile`, `TestSaveReplacesOnlyWhatTheNewBackupSupersedes`.
- **Attacked.** An independent check read the rule against restores, links and lost entries, and found no hole. The
  tests fail without the fix.

**Later, 2027-01-08.** The lock is now on a file, which a network file system shares:
see [safer-defaults.md](../decisions/safer-defaults.md).
