# The value that a restore printed was too low after wrong clocks

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** The store's clocks were 600 s ahead for a moment, between two backups. The later backup was
  restored, and that cluster was lost. The earlier one was then restored with the `--advanced-to` that the first restore
  had [printed](second-restore-from-another-file.md). Every tenant went back by 555 s.
- **Cause.** The printed value took the new cluster's groups to be near real time. But a restore keeps the lead that the
  groups had at the backup, and no other backup has that same lead. With `--advanced-to none`, nothing was printed at
  all. The test then showed a second gap: if the *other* backup is dated in the future, its restore counts none of the
  time that the first cluster has lived.
- **Fix.** The value includes the lead, and is printed whenever that is more than right clocks allow. It also allows for
  another backup whose date is as late as the `--advanced-to` that was given.
- **Cost.** The value is higher: a restore cannot tell an advance from fast clocks, so it counts the distance to
  `--advanced-to` twice. That takes effect only in a second restore from another file. For a target beyond the year 2527
  the value is over the highest timestamp, and is refused.
- **Test.** `TestAnyBackupIsRestoredAboveAnyOtherWithTheValueThatWasPrinted` tries five histories of the clocks, with the
  files in either order. `TestPlainRestoreAmountsToNoAdvance`.
