# One slow disk kept the store from electing a leader

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Four members ran as real processes, and one follower's syncs were delayed. Then the leader died,
  and the other three elected none for a long time. Nothing failed over, and timestamps fell behind. Order was kept.

  | Sync | What happens | Before | After |
  | --- | --- | --- | --- |
  | 0.7 s | the leader and a primary die | served after 9.4 s | 4.9 s |
  | 1 s | the same | 17 to 22 s | 7.0 s |
  | 1.5 s | the same | not in 40 s | 14.5 s |
  | 1 s | the leader dies | timestamps 9.1 s behind | 0.4 s |
  | 1.5 s | the same | 37.7 s, and growing | 7.9 s |
  | 1 s | a member dies, and another restarts | not served in 40 s | 10.2 s |

  Each figure in the last column is from one run.
- **Cause.** A member's timeouts [grew with its own disk's time](hasty-elections.md) alone. The two with quick disks
  gave an election up after 600 ms at most. Every majority needed the slow member, whose vote was always saved too late.
- **Fix.** Heartbeats already say how long each member's saves take. If every majority has a disk that takes 300 ms or
  more, nobody interrupts an election for two such saves and 200 ms, up to 3.2 s (`awaitsSlowVote` in
  `core/store/raft.go`). Lengthening the timeout instead also lengthened the members' turns, and was slower by seconds.
- **Why order is safe.** The fix only delays a call for votes. Raft is safe whenever those are made.
- **Cost.** On such disks, an election that has failed is repeated up to 3.2 s later. No format changes.
- **Test.** `TestLeaderIsElectedThoughOneVoteIsSlowToSave`.
- **Still open.** An election and a failover take about ten syncs in a row, so syncs of 1 s or more can still miss the
  10 s, and ceilings do not rise during an election. A vote that takes over 3.2 s to save can still come too late in
  every term. The first election is usually lost, probably because the slow member answers both candidates' pre-votes
  together. Avoiding that would save about two syncs, and was not tried. Expected failures:
  `TestFailoverIsInTimeThoughItNeedsAnElectionAndOneSlowDisk` and
  `TestTimestampsStayNearRealTimeThoughAnElectionNeedsOneSlowDisk`.
