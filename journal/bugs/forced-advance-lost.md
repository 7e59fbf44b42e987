# A forced advance was lost with one old disk

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** A tenant was advanced by two days while a member was down. After a blackout with one old disk it
  went back 48 hours.
- **Cause.** `--force` allowed a jump of over a day, and also skipped the members that were down.
- **Fix.** It skips no member. An offset is used once [enough members](old-disk-lost-entries.md) have saved it.
- **Cost.** An odd store with a bare majority refuses an advance, and a suspension there ends only when a member returns
  or is removed. The log lost two fields.
- **Test.** `TestOldDiskUndoesNoForcedAdvance`, `TestForcedAdvanceEndsNoSuspensionButRemovingTheMemberDoes`.
- **Attacked.** An independent check's storms advanced a tenant throughout, and lost no advance.
- **Seen to fail.** With `--force` skipping members again, the first test goes back 48 hours. That is a planted bug.
