# An odd store waited though a majority had never stopped

Date: 2027-01-05. Found by an independent check of another fix.

- **How it showed.** An independent check healed only a bare majority after each burst of faults. In two of some 450
  runs a store of five then waited for a fourth member, though none of the three had stopped. One of them had been cut
  off during a change of members, and falsely named with `--destroyed`.
- **Cause.** That member had to replace its log, so it left Raft and no longer counted as proven. But a disk cannot go
  back while its process runs, so there was nothing to wait for.
- **Fix.** Its heartbeats say that it was proven, and a restart counts it as it counts a proven member.
- **Cost.** One more field in the heartbeats of such a member.
- **Test.** `TestOddStoreDoesNotWaitThoughOneOfAMajorityThatNeverStoppedHasLeftRaft`.
- **Attacked.** An independent check took the fix out, and the test failed. By reading, one old disk cannot come to
  count as proven, and a stale member has acknowledged nothing since the change settled. A process that was replaced at
  its own address, and runs on, does count, as it already did if the members had not changed: see [two processes at one
  address](restored-member.md).
