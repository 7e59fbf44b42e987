# A backup from the future, restored twice, repeated timestamps

Date: 2027-01-05. Found by an independent check of another fix.

- **How it showed.** A backup was taken under clocks a day ahead, and [restored](future-backup.md) by the book. That
  cluster was lost too, and the file was restored with the same flags, as the guide said. Both began at the same value.
- **Cause.** A restore starts higher by the time since the backup's date. That is nothing until the date has come.
- **Fix.** `--advanced-to` is now asked to be what the old clocks would show now, and not the most that they showed. It
  then grows between two restores, twice as fast as the first successor can count. The cluster cannot do this by itself:
  the file's date is false, so nothing tells it whether a first successor has served for a minute or for years.
- **Cost.** Tenants are advanced further, by the time since the clocks were stopped or set right.
- **Test.** `TestBackupFromTheFutureCanBeRestoredTwiceByTheBook`. With the same value twice,
  `TestSecondRestoreOfABackupFromTheFutureNeedsNoWordOfTheFirst` is expected to fail.
