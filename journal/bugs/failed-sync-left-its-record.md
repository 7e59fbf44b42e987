# A record whose sync had failed could be read by the next process

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** By reading. A member that was restarted after a failed sync would build on a record that never
  reaches the disk. A later power cut would then cost its whole log.
- **Cause.** Linux keeps such a record in its cache, and lets later syncs succeed. The record was cut off only at the
  next attempt, half a second later.
- **Fix.** `Save` cuts it off at once. A process that is killed inside the failing sync still leaves it; that disk is
  then at worst one old or empty disk, which the store survives.
- **Cost.** None.
- **Test.** `TestRecordWhoseSyncFailedIsNotFoundByTheNextProcess`.
- **Attacked.** An independent check took the fix out, and the test failed. By reading, the cut removes no saved record,
  even when a replacement fails after its rename.
