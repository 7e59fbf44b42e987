# A member of a second store rejected the real leader's log without end

Date: 2027-01-06. Found by a sweep of fresh seeds.

- **How it showed.** Seed 40472078862862 at b091486 never ended, and took 73 GiB. A member and its leader exchanged one
  append and its rejection as fast as the network allowed, and a link that repeated messages multiplied them.
- **Cause.** A second store had committed the first entry of its restart, and met the real store before it had opened its
  era. The real members followed it into that era. The member with the old disk knew that it lacked a change of members,
  but such a member stays in Raft during a restart, which may need it. It acknowledged the leader's log up to its own
  commit index, though the two differed there, and then rejected all that followed.
- **Fix.** A member that lacks a settled change, and has applied an entry of the present restart, leaves Raft and joins
  again. In the real store that change would have come before the entry.
- **Cost.** None known.
- **Test.** `TestMemberLeavesASecondStoreThatHasYetToOpenItsEra`.
