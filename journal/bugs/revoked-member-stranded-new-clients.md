# A member that was revoked earlier can strand new clients

Date: 2027-01-06. Found by an independent tester. **Open.**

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
- **What is left to try.** Suspend such a milestone, and do not drop it. Ask the two accusers with it, and drop it only
  if they refuse it. To lose a true one would then take a second store that revokes that very member, which must still
  be weighed against promise 2. Only after that, mend the second failure: do not count a ticket's issuer as its accuser,
  and keep that member's audit open when the client starts over.
- **What does not work.** The client could ignore a milestone until its member is cleared. But one that reaches a single
  member would then learn none, and would follow a second store.
- **Test.** `TestRevokedMemberCannotPlantAMilestoneInANewClient` is expected to fail. Its thief accuses nobody, and its
  client uses only streams and is told its cluster, so a fix needs tests of the other cases too.
