# A member that was revoked earlier stranded new clients

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** A member's key was revoked. Twelve agents started 12 s later, in reach of that member and of the
  three honest ones. Three of the agents were never served.
- **Cause.** A *milestone* names a change of members, and a store that lacks the change refuses the client. Any former
  member's disk can [sign one](bug-revocation-undid-a-milestone.md). The client took the thief's as final on that one
  member's word. Its audit then condemned the thief, and the client started over, but kept the milestone.
- **Fix.** Until a client returns its first value, a milestone that one member alone has named is not final
  (`hearsay.go`). It becomes final when an audit clears that member, or another member names it too. If two members list
  that member's own key before then, the client disregards it. For a datagram, the member is the ticket's issuer. A
  ticket that is merely old undoes nothing, so [the fix for idle clients](bug-unserved-client-forgot-its-milestone.md)
  stands.
- **What was not done.** The client could ignore a milestone until its member is cleared. But one that reaches a single
  member would then learn none, and would follow a second store. So requests carry the milestone from the start.
- **Cost.** A client that has returned no value can lose a true milestone. It must have it from a single member that no
  other has ever cleared to it, and a second store must revoke that very member. An audit takes a few seconds if a
  second member is in reach. Such a client is then like one that has just started.
- **Still open.** A client that has returned a value gives up no signed milestone, so a revoked member that it asks can
  still strand it. So can one that it had cleared before the revocation. The README's known issues say so.
- **Test.** `TestRevokedMemberCannotPlantAMilestoneInANewClient`. The limits of the rule are in
  `TestMilestoneIsFinalOnceAnotherMemberNamesItOrAValueIsReturned` and `TestMemberThatWasOnceClearedIsNoImpostor`.
  `spec/milestone.pml` judges a client from its first value on, where no rule has changed. It has no thief that can sign.
