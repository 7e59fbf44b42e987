# A second restore, from another backup, went back

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** A cluster was restored with `--advanced-to X`, and lost before its first backup. Another backup of
  the old cluster was restored with the same `X`, as the guide said. Tenants went back by the time between the two
  files, or by an advance that only the first file held.
- **Cause.** A restore must assume that the advance came just after its backup. So it takes every tenant beyond `X` by
  the backup's age, plus the tenant's saved offset. That is itself an advance, and nothing told the operator how far.
- **Fix.** Such a restore prints the value that a restore of any other file must be given. A dry run prints one too, at
  any later time, so the value cannot be lost.
- **Not chosen.** The second restore has the same inputs whether or not there was a first. To be safe by itself it would
  have to assume the oldest backup possible, and so advance every tenant by the old cluster's whole age, for good.
- **Cost.** One more call of `tso restore`, for the store's time. The restore still
  [believes its operator](restore-assumptions.md).
- **Test.** `TestSecondRestoreFromAnotherBackupContinuesAboveTheFirst`.
- **Attacked.** An independent tester found the value too low after `--old-clocks-ahead`: a busy tenant went back 0.9 s.
  It now allows for all that the new horizon can gain before the clock reaches the old clocks' reading:
  `TestAnotherBackupFromTheFutureIsRestoredAboveTheFirstWithTheValueThatWasPrinted`.
