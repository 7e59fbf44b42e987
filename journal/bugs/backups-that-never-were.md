# The history listed backups that were never saved

Date: 2027-01-10. Found by the test of the fixes to the operator's tools (TO9).

- **How it showed.** `tso cell remove --dry-run`, and a `tso backup` that could not write its file, each left "backup:
  done".
- **Cause.** A member records the event when it hands out the bytes, and cannot know what becomes of them.
- **Fix.** The event says what the member knows: "backup sent to the caller". `tso backup` first checks that it can write the
  directory, and a dry run of a removal reads no backup. A disk that fills in between still leaves the event, which is then true.
- **Cost.** The event's text has changed.
- **Tests.** `TestBackupThatCannotBeSavedIsNotListedAsDone` and `TestDryRunOfACellsRemovalRecordsNoBackup`.
