# A restore did not ask a cell that had been added again since its backup

Date: 2027-01-10. Found by the test of the fixes of cells (ZC4), with real processes. Release 0.4.0 has it too.

- **How it showed.** Two cells served one tenant for good, an hour apart, though a third listed both as linked.
- **Cause.** The backup's word that a cell was removed outranked every header.
- **Fix.** While it withholds, a cell asks each removed one that another is linked to, unless its operator has removed that since the restore.
- **Cost.** If the others have yet to remove a cell that is off, the restore waits for it, until it is removed with `--force`.
- **Test.** `TestRestoreAsksARemovedCellThatAnotherIsLinkedTo`.
