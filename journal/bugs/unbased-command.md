# A late change without `based_on` undid a confirmed one

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** A program called `Admin/Change` without `based_on`. Its delete timed out, arrived late, and removed
  a tenant that had been created afterwards.
- **Cause.** The field was optional, and the catalog skipped its check without it.
- **Fix.** The API refuses such a change, unless it is a dry run. A member cannot supply the position itself, because a
  late request looks the same as a fresh one.
- **Cost.** A script needs one more call, `Admin/Position`, before each change.
- **Test.** `TestLateCommandWithoutABasisUndoesNoLaterOne`.
- **Attacked.** An independent check found no other way to send a change without a position. The test fails without the
  fix.
