# A member that was revoked earlier can strand new clients

Date: 2027-01-06. Found by an independent tester. **A limit.**

- **How it showed.** A member's key was revoked. Twelve agents started 12 s later, in reach of that member and of the
  three honest ones. Three of the agents were never served.
- **Cause.** A *milestone* names a change of members, and a store that lacks the change refuses the client. Any former
  member's disk can [sign one](revocation-undid-a-milestone.md). The client takes the thief's on that one member's
  word. Its audit then condemns the thief, and the client starts over, but keeps the milestone.
- **What was tried, and undone.** Until its first value, a client disregarded a milestone that one member alone had
  named, if two members listed that member as revoked before any had cleared it. That failed in two ways:
  - It gave [a wrong answer](new-client-dropped-a-true-milestone.md), with no thief at all. That is worse than this bug.
  - It was incomplete. A thief that answered checks with a made-up revoked key became one of its own two accusers. The
    client then started over without refusing it, since the two lists had no key in common, and kept the milestone. Six
    agents of twelve were stranded, and eleven in a second run.
- **Why no rule can drop it.** It was proposed to drop the milestone only if the two accusers lack it. Take two runs. In
  one, a revoked member names a false change, and the real store lists that member and lacks the change. In the other,
  an honest member names a true change, and is retired and revoked. Old disks then start a second store, whose
  `revoked.crt` lists it, as the guide asks. The client hears the same in both. To be served in the first is to get
  wrong timestamps in the second, with no thief at all.
- **What does not work.** The client could ignore a milestone until its member is cleared. But one that reaches a single
  member would then learn none, and would follow a second store.
- **Test.** `TestRevokedMemberCannotPlantAMilestoneInANewClient` is expected to fail. Its thief accuses nobody, and its
  client uses only streams and is told its cluster, so a fix needs tests of the other cases too.
