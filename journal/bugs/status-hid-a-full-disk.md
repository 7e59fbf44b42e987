# `tso status` said "All is well" while a member could not save

Date: 2027-01-07. Found by an independent tester, in the simulator.

- **How it showed.** One disk of four was hung, and the status listed every member as a voter, with no problem. The guide
  to an upgrade takes that as leave to stop another member, and then nothing can be committed. The removal of another
  member was never confirmed, and its error blamed a member that was down, though none was.
- **Cause.** Heartbeats tell of a stuck save, but the status left that out. Only the member's `/readyz` and metrics showed it.
- **Fix.** The status names each reachable member whose save has been stuck for 4 s, which is when a disk counts as full.
  A disk that only awaits its test after a restart is not named. The error of an unconfirmed command names both causes.
- **Cost.** The status's JSON has a new field, `cannot_save`. No message between processes has changed. For the first 4 s
  of a stuck save the status still says nothing.
- **Test.** `TestStatusNamesAMemberThatCannotSave`, `TestStatusBlamesNoDiskThatIsOnlySlowOrHasJustRestarted`, and on real
  processes `TestStatusNamesAHungDiskUntilItSavesAgain`.
