# A declared advance was not covered, if the backup was of a restore that had missed it

Date: 2027-01-09. Found by an independent test of the operator's tools (BO7).

- **How it showed.** A restore, or a drill, left out an advance. Its cluster was backed up, and that file was restored
  with the right target. The tenant went back by 12 to 29 s.
- **Cause.** An advance counts from the earliest time at which the file may lack it. A restored cluster took itself to
  be complete up to its own backup, though it lacks all that followed the earlier file.
- **Fix.** The catalog keeps that file's date. The gap counts as an outage, for a day of service as others do. In a
  drill it counts for good.
- **Cost.** In that day, a tenant that is named in `--advanced-to` starts further ahead than it must, by up to the age
  of the earlier file.
- **Test.** `TestAnAdvanceIsCoveredThoughTheBackupIsOfARestoreThatMissedIt`.
- **Attacked.** A restore below cluster version 4 recorded no date, and that counted as no gap (XR5). But it did record
  the file's term, and eras are numbered by the clock. So the gap now counts from the beginning of that era, which is
  the earlier store's last restart. That can be months too early, and a named tenant then starts as much further
  ahead; `--dry-run` prints the date. A drill records no term, so its gap stays unknown.
  `TestAnAdvanceIsCoveredThoughTheRestoreThatMissedItRecordedNoDate`.
