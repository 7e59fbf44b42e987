# A store member that is restored from a snapshot of its memory (open)

Date: 2027-01-05

- **How it shows.** Timestamps go back, or members' catalogs differ. The member has forgotten votes, grants and entries,
  and still counts itself proven.
- **No design can fix it for three or five members.** Cut C and a primary off from A and B. In one run B is frozen and A
  is dead. In the other, B is snapshotted, helps A to replace the primary, and is restored as A is cut off. B, C and the
  primary hold the same memory and get the same messages in both. In the first, promise 4 makes them serve.
- **Four or six members outvote one restored follower,** since two majorities share another member.
- **They are not safe from a restored leader.** It writes a second entry under a term and index that it has used, and
  Raft takes the two for one. That happens even after an election, if it appends before it hears of that.
- **What is left to try.** Chain each entry to the last by a random mark, and compare marks wherever Raft compares
  terms: in appends, their answers and votes. A snapshot must keep its last mark. To stop a leader that hears of a
  longer log in its own term would not do: it may have appended first.
- **Tests.** `TestRestoredMemberSendsNothingBack` (three members) and `TestRestoredLeaderUndoesNothing`. Both are
  expected to fail.

## Two related limits

**Two processes at one member's address** are two copies of a member with different disks. In a store of three, each can
make a majority with one of the others, by the argument above. Four or six members outvote one such pair:
`TestTwoProcessesAtOneMembersAddressSendNothingBack`.

**A restored client** repeats whatever its program did after the snapshot. A call that was under way may find the same
reply in its socket, and one that had just returned has its value in the caller's memory, where no library can reach it.
`TestCallUnderWayAtASnapshotGetsNoRepeat` is expected to fail. Without a VM generation ID, a restored machine draws the
same random numbers too, and so nothing in it can differ from its original:
`TestClientRestoredWithoutNewRandomNumbersTakesNoRecordedReply`.
