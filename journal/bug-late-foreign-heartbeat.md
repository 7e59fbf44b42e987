# Late heartbeats of an earlier cluster stopped a member

Date: 2027-01-05

- **How it showed.** A new cluster formed at the addresses of a wiped one. Two heartbeats of the old one arrived seconds
  late, and a sound member exited.
- **Cause.** A message of any age could show that most members belong to another cluster.
- **Fix.** Such a message is ignored while the member at that address answers.
- **Cost.** None.
- **Test.** `TestLateHeartbeatsOfAnEarlierClusterStopNoMember`.
- **Attacked.** An independent check took the fix out, and the test failed.
