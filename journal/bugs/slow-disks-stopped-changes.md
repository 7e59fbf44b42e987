# Two somewhat slow disks stopped every change of members

Date: 2027-01-09. Found by an independent test of [the fix for a slow leader](somewhat-slow-leader.md) (BC1).

- **How it showed.** With two disks of six at 60 ms a sync, no other member could be replaced or removed.
- **Cause.** That fix called such a member unhealthy, so that it would not lead. A change of members needs a healthy
  majority.
- **Fix.** Such a member is unhealthy only while it leads. It leaves the first 1.5 s of an election to the others.
- **Cost.** If only such a member can win, the election takes 1.5 s longer.
- **Test.** `TestMemberIsRemovedThoughTwoOthersDisksAreSomewhatSlow`.
