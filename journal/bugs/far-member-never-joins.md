# A far member did not join after a blackout

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** Three members were near, and one 800 ms away. After a blackout the far one stayed unproven. When a
  near member and two servers died, calls waited 13 s, against 6.5 s without the blackout.
- **Cause.** Members with a majority nearby [treat a far one as unreachable](far-members.md), and drop its Raft
  messages. The far member hears them, and so entered their restart. The leader never took its acknowledgements, so it
  never got the entry that opened the era. It could have joined, which needs no Raft message, but only a member outside
  Raft asks to join. A far member that had never stopped was caught in the same way, if the near ones restarted.
- **Fix.** A member leaves a restart, and joins, once a healthy majority has ended that restart, and no member that can
  commit says that it hears this one, or its leader has not said so for 2 s. It already did so if that majority worked
  in an earlier era.
- **Why it is safe.** To leave Raft is to act as if the process had started again, which may happen at any time. The
  member draws a new nonce, and counts for nothing until the others have committed that. Its log is then replaced, so an
  old disk plays no part, and nor does anything that a restored memory has forgotten. No clock is read.
- **Not chosen.** To judge a heartbeat's age by its own sender's round trip would let a far member's old reading of its
  clock into every restart, which would have to wait that out.
- **Cost.** A member whose link to the leader is broken as a restart ends may be sent the whole log, and not just what
  it lacks.
- **Test.** `TestFarMemberJoinsAfterABlackout` and `TestFarMemberStandsInForANearOneAfterARestart`.
- **Attacked.** At first a member stayed if any other heard it. An independent tester put two members of six far away,
  where they heard each other: `TestTwoFarMembersOfSixJoinAfterABlackout`. Another put a member halfway, which heard the
  far one and could commit: `TestFarMemberJoinsAfterABlackoutThoughAnotherLiesHalfway`. So now the leader counts by
  itself. To leave at the first break in that link was wrong: beside a lossy leader it cost a second restart, in one run
  of twelve of `TestLossyLeaderMakesWayThoughEveryDiskIsSlow`.
