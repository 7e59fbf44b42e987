# The history lists backups that were never saved

Date: 2027-01-10. Found by the test of the fixes to the operator's tools. **Open:** it is TO9 in the known issues. Worse
bugs took the time.

- **How it showed.** `tso cell remove --dry-run`, and a `tso backup` that could not write its file, each left "backup:
  done".
- **Cause,** by reading. A member records the event when it hands out the bytes.
- **A possible fix,** not made. Let internal reads say so, and word the event as a reading.
- **Fixed in part.** A dry run of a removal reads no backup now: `TestDryRunOfACellsRemovalRecordsNoBackup`.
- **Test,** marked as expected to fail. `TestBackupThatCannotBeSavedIsNotListedAsDone`.
