# A revocation drew a client over to a second store

Date: 2027-01-06. Found by an independent tester, and by the author of [the fix before](client-missed-a-change.md).

- **How it showed.** A *milestone* names the last settled change of members that a client knows of, and keeps the client
  out of a second store, which lacks that change. A client forgot its milestone, and went back an hour, if the second
  store revoked any key. It did so too if both stores listed an old key, and its last value had been forwarded.
- **Cause.** A thief with a server's key could make a milestone up, so the client needed a way to give one up. Members
  could not say whether a milestone that they lacked was false or only unknown to them. The client guessed from their
  list of revoked keys. But a second store can list anything, so each better guess left another case.
- **Fix.** Members sign milestones, with a key that is drawn as the cluster forms and is kept only in their logs
  (`ids.MilestoneKey`). A second store starts from the same disks, so it has the same key. Any member can thus tell a
  false milestone from a true one that it lacks, and says which. A client drops a milestone for that reason alone, once a
  second member has cleared the speaker. Revocations play no part, and the code that guessed is gone.
- **Three details.** The client keeps every milestone that it has taken, so a false one displaces no true one. A change
  that has not settled has no signature yet, only a digest of it, or a thief could plant a true one that a restart then
  undoes. And a right change with a wrong signature gets no values, unless they bring a later milestone.
- **What was not done.** A signature that clients and servers could check takes 64 bytes in every request. One that
  shared the milestone's old 8 bytes would have been short enough to guess, since members say whether a guess is right.
- **Gain.** A false milestone no longer stops a client until the thief is revoked, but only until it has asked the store.
  That holds without TLS too.
- **Cost.** A milestone takes 16 bytes and not 8, and a list of members has it in that field, and not in place of a
  group. There is a new reason for a refusal. A member's disk now holds a key. Each false milestone cost a client a
  round trip, until [a later fix](false-milestones-dropped-one-by-one.md). A client that reaches only one member drops none. And see below.
- **Test.** `TestClientStaysOutOfASecondStoreInWhichAKeyIsRevoked` and
  `TestOldRevocationDoesNotUndoAForwardedMilestone` were expected to fail. The second now runs real processes. In both,
  the stand-in for the real store's server now signs its milestone, since it would otherwise be a thief. New are
  `TestClientStaysOutOfASecondStoreThatRevokesTheServerWhichServedIt`, `TestFalseMilestoneDoesNotDisplaceATrueOne`,
  `TestClientGoesBackToItsLastTrueMilestone`, `TestOnlyAMemberThatAnotherHasClearedIsBelieved` and
  `TestMilestoneWithoutItsSignatureGetsNoValuesUnlessTheyBringALaterOne`. `spec/milestone.pml` models the rules.

## What no design can fix

A thief that has had a member's key or disk can sign. A client that takes such a milestone is refused until it is
restarted. Before, it recovered once the thief was revoked, by the very rule that sent other clients back.

Take two runs. In one, a thief that knows all that a member knows names a change that never happened, and the store
revokes it. In the other, an honest member names a true change, and a second store from before that change revokes that
member. The client hears the same in both. It must be served in the first, and must not be in the second, so safety
decides. A new key at each revocation would not help, since a second store can revoke too.
`TestThiefWithAMembersLogCannotPlantAMilestoneForGood` is expected to fail.
[An attempt](revoked-member-stranded-new-clients.md) to spare clients that start after the revocation was undone.
