# Late heartbeats of an earlier cluster stopped a member

Date: 2027-01-05. Found by the review of e69f4ed.

- **How it showed.** A new cluster formed at the addresses of a wiped one. Two heartbeats of the old one arrived seconds
  late, and a sound member exited.
- **Cause.** A message of any age could show that most members belong to another cluster.
- **Fix.** Such a message is ignored while the member at that address answers.
- **Cost.** None.
- **Test.** `TestLateHeartbeatsOfAnEarlierClusterStopNoMember`.
- **Attacked.** An independent check took the fix out, and the test failed.
- **The judge.** It let any process that was not a member exit, whenever another cluster was about. Now a newcomer may
  not exit either, and another cluster must really have answered at most of the process's addresses:
  `TestRemovedMemberRunsOnThoughAnotherClusterHasOneOfItsAddresses`. What is left is the documented stop for wrong
  `--peers`, which a removed member made in 2 of 1,500 seeded runs.
