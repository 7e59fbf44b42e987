# The guide chose between a disk and a backup by their dates

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** The clocks were set back after a backup, and a tenant was then advanced. One disk was left.
  [The guide](../../docs/recovery.md#when-most-disks-are-lost) said to restore whichever had the later date. That was the
  backup, so the tenant went back an hour.
- **Cause.** A backup's date is its last entry's time, which can go back. Only its place in the log orders it.
- **Fix.** The guide now has each disk saved over a copy of the backup. `tso backup` already
  [replaces a file only with a later one](backup-replaced.md), by term and revision. That costs nothing.
- **Attacked.** Another tester saved a deposed leader's long log first. A shorter one of a later term, with a confirmed
  advance, was then refused because the file was "later", and the tenant went back an hour. Where term and revision
  disagree, the refusal now says that each may lack the other's commands, and asks for `--advanced-to`.
- **Test.** `TestSaveCallsTheHeldBackupLaterOnlyIfItIs`.
