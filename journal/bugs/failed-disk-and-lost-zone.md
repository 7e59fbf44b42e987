# One failed disk and a lost zone stopped every failover

Date: 2027-01-09. Known as D240, and shown on real processes by an independent check of clients' records (RC3).

- **How it showed.** One disk of six hung, and another zone lost power 8 s later. That zone's 40 tenants went unserved.
- **Cause.** A commit needs four members, and only three of the four that were up could save.
- **Fix.** After 4 s, the others record that the member [may vote from memory](../decisions/diskless-voter.md). It also
  joins that way if it starts on the failed disk, which ends D35 for one such disk. Another member that starts can now
  join with its vote, which ends the usual case of D37. All this needs cluster version 4.
- **Cost.** One kind of blackout now waits for another member or an operator (D241). The other order of the two faults
  remains, and [has no short cut that is safe](../decisions/without-a-save.md).
- **Tests.** `TestFailoverIsInTimeThoughAZoneIsDownAndADiskSavesNothing`, the scenarios in `diskless_test.go` beside it,
  `tso-lab sim --failed-disk`, `TestZoneFailsOverThoughADiskHasHung`, and the episode `disk-then-zone`.
