# A second restore of one file went back

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** Two restores of one file 8 s apart, with clocks 10 s apart, went back 2 s. With right clocks, so
  did a restore of a file after a backup of its successor had been restored.
- **Cause.** A restore jumped over the 10 s by which clocks may differ. That put the new cluster 13 s beyond the bound
  that the backup gives, and the next restore knew only that bound.
- **Fix.** The leader waits 15 s after it is asked, and the restore starts lower by the 14.25 s that have surely passed.
  Every descendant of a backup then stays under that backup's bound. No larger jump could do that: two restores that see
  the same file and the same clock start at the same value. A backup that names no members is one that the lab made up;
  it does not wait, and starts higher as before.
- **Cost.** A restore takes 15 s longer. In return timestamps start about 2 s ahead, and not 16 s.
- **Test.** `TestSecondRestoreOfOneFileNeedsNoWordOfTheFirst`, `TestFirstFileOfAChainOfRestoresCanBeRestoredAgain`,
  `TestRestoreOfAFileAfterItsSuccessorsSendsNoTimestampBack`.
- **Attacked.** An independent check saw the tests fail without the wait. It found that [the wait began afresh at each
  leader](restore-waits-afresh.md), and that it does not cover [a backup from the
  future](future-backup-restored-twice.md).
