# A backup from a pipe skipped the operator's notes and receipts

Date: 2027-01-10. Found by the test from other systems' reports (FE8).

- **How it showed.** `tso restore <(zcat FILE)` exited 0, and a tenant that had come from a retired cell went back an hour.
- **Cause.** The command read the backup a second time to find its notes, and skipped them if it could not. Going through the restore's
  other inputs on the operator's machine found the same mistake six more times:

  | input | counted as "nothing to object" | now |
  |---|---|---|
  | receipts, with a pipe or a copied file | none lie beside it | each is also kept among the notes |
  | a directory of receipts | it could not be listed | holds the restore |
  | the directory of notes | it could not be read, or was another user's | holds the restore |
  | its name | a `[` or `*` in it spoilt the pattern | it is listed, with no pattern |
  | a damaged note of leads | the next transfer overwrote it | is left, and holds the restore |
  | all notes, in package `admin` | were never read | are read |

- **Fix.** The notes moved from the command into package `restore`, which has the backup already.
- **Cost.** A receipt that is to be set aside has two copies. The refusal names both.
- **Tests.** `TestABackupFromAPipeIsHeldToNotesAndReceiptsLikeAFile`, `TestNotesThatCannotBeReadHoldTheRestore`.
