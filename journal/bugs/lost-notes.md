# A backup or a rebalance could be missing from `tso events`

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** By reading: the command succeeded, its leader died, and the history had no record of it.
- **Cause.** These commands have no log entry of their own. The leader proposed a note of them, and answered without
  waiting for it.
- **Fix.** The leader answers once the note is committed. If it is deposed first, the command is repeated at the next
  leader.
- **Cost.** Each takes one more commit, or 2 s more if the store cannot save.
- **Test.** `TestBackupOrRebalanceThatSucceedsIsInTheHistory`.

## What no design can fix

A store whose disks are full can record nothing, so it must either refuse a backup or give one without a record. It
gives the backup, since that is when one is most needed, and the member's log has a line for it. The subtest "the store
cannot save" shows this, and is expected to fail.

**Later, 2027-01-08.** A rebalance now fails if its record is not saved:
see [safer-defaults.md](../decisions/safer-defaults.md).
