# A backup that was taken under fast clocks could not be restored

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** `tso restore` advised giving the fast clocks' highest reading as `--advanced-to`, and then refused
  the file as being from the future, for as long as the clocks had been ahead.
- **Cause.** The check of the file's date had no exception.
- **Fix.** `--old-clocks-ahead` lifts the check, if `--advanced-to` is at or above the file's date. It is a flag of its
  own because the file looks the same if it is the new clocks that are slow, and then the refusal prevents a step back.
  `tso restore` now also refuses a file of a later cluster version than its own, from which it would drop the fields
  that it does not know.
- **Cost.** One flag, and one field of `RestoreRequest`.
- **Test.** `TestBackupThatWasTakenUnderFastClocksCanBeRestoredByTheBook`,
  `TestBackupFromTheFutureIsRestoredOnlyOnTheOperatorsWord`.
- **Attacked.** An independent check found that [a second restore of such a file](future-backup-restored-twice.md)
  repeated timestamps.
