# `tso upgrade finalize` raised the version, and said that it had not

Date: 2027-01-07. Found by an independent tester.

- **How it showed.** The command was given while the cluster came back from a blackout. It printed "nothing to finalize",
  though it had raised the version for good. Likewise `tso member remove` could print "nothing was removed", and
  `tso tenant limit` could leave out that it had replaced a cap.
- **Cause.** These three commands word their result from a status that they fetch first. After 1 s without a leader they
  took any member's status, while the change itself waited on for a leader.
- **Fix.** They wait up to 5 s for the leader's status. Without it, they say only what is true whatever the state was.
- **Cost.** These commands take 4 s longer while the leader cannot confirm a status.
- **Limit.** The status and the change are still two calls. The wording misses what another operator does between them.
- **Test.** `TestChangeDuringAnOutageSaysWhatItDid`.
- **Attacked.** An independent tester found that the first version, which waited without a limit, hung on slow disks. A
  leader can commit there, and yet confirm no status: `TestChangeIsMadeThoughNoStatusIsConfirmed`.
