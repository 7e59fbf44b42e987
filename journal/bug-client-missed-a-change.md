# A client that missed a change went over to a second store

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** An agent was paused while the members were replaced. It woke to a real server, and to a second
  store at its old members' addresses. The real server served it. At the next cut it went over, and gave timestamps from
  an hour back.
- **Cause.** A *milestone* names the last settled change of members, and
  [keeps a client out of a store that lacks it](bug-client-follows-a-second-store.md). Only members could give one, and
  this client heard no real member. For the same reason it would not have helped to let the members on a server's list
  confirm that list.
- **Fix.** Values bring their primary's milestone, also through a forwarder, and the client keeps it before the caller
  has them (`core/client/milestone.go`). It drops values that answer a request with an earlier milestone, unless they
  have the present one. A client that starts over after a member's key was revoked keeps its milestone, as one that
  it can give up. Before, it forgot every milestone.
- **A thief** with a server's key could make a milestone up, which every honest process would then refuse. The members
  cannot overrule it, because a second store's would say the same of a true one. But only the real members know of the
  thief's revocation. So the client keeps a milestone only from values that pass their revocation check. It gives one up
  if members refuse it and meanwhile list a key that it had not heard of (`net/clientconn/milestone.go`). For forwarded
  values, keys of the last 14 s count as not heard of, since the forwarder may lag.
- **Cost.** A new field in replies: 8 bytes, once for each client and change. If a full datagram has no room for it, the
  client asks again. A server whose view lags keeps a client waiting that has just been served by one that is ahead.
  Until it is revoked, a thief with a server's key can now stop a client with one reply, where it could already give it
  any timestamp. If every member is replaced before the revocation, that client must be restarted. Without TLS, so must
  one that gets a forged reply.
- **Test.** `TestClientThatMissedTheChangesDoesNotLeaveTheRealStoresServersForASecondStore`, which was expected to fail;
  `TestOneForwardedValueKeepsAClientOutOfASecondStore`, `TestOneValueKeepsAClientUnderTLSOutOfASecondStore`,
  `TestRequestsCarryTheMilestoneOfEarlierValuesThoughTheClientStartsOver` and
  `TestStolenServerCannotPlantAMilestoneForGood`. `spec/milestone.pml` models the rules.
- **Milestones hid a planted bug,** in which a member grants a lease to a primary that has missed changes of members.
  The test's client kept away from that primary by itself.
  `TestPrimaryThatMissedTwoChangesServesNoClientThatMissedThemToo` catches it.
- **A bug in this fix,** which an independent tester found. Without TLS, a client that dropped values then looked at
  its list of revoked keys, which it lacks, and panicked. So a change of members could crash a busy client.
  `TestCallAsksAgainIfItsValuesAreFromBeforeTheClientsMilestone` shows it.
- **A hole in it,** which the same tester found. Any revocation retires a client's ticket, and so makes it start over if a
  member's word awaits its audit. It then forgot a milestone that only a member had named, and an idle agent went back an
  hour. `TestClientThatStartsOverKeepsAMilestoneThatOnlyAMemberHasNamed` shows it.
  Another tester then stranded a client for good, by a thief that named a false milestone and was one of its own two
  accusers. Now any key that either lists is suspected: `TestMilestoneIsGivenUpThoughOnlyOneAccuserListsTheThief`.

## What is left

All but one of these have a test that is expected to fail.

- **Open: a key that is revoked in the second store.** Its members then refuse the milestone and list a new key, just as
  the real ones do after a theft. A revoked member's key can say the same. The client must be one to which no real
  member has named the milestone. Left to try: members sign each milestone, so that no server can make one up and none
  need be given up. Replies would have to carry a certificate. `TestClientStaysOutOfASecondStoreInWhichAKeyIsRevoked`.
- **Open: an old key counts as new for forwarded values,** since the 14 s run from when the client first hears of it. An
  independent tester so sent an agent back an hour. Every listed key counts as new after the client
  has started over, too. Left to try: count from the revocation itself.
  `TestOldRevocationDoesNotUndoAForwardedMilestone`.
- **Read, and not shown:** a thief's higher milestone replaces the true one when a client starts over. Once the client has
  given it up, it has none until its next value or list of members. It has no test.
- **No design can fix: a client that was last served before the change settled,** or before its primary heard so. A
  restart may undo an unsettled change, with `--trust-clocks` or when an operator ends its wait, and the store must then
  serve the client. Take one run in which that happens, and one in which the change settles while the client sleeps and
  the same disks start a second store. The client hears the same in both. Only a store that served nobody during a
  change would avoid it, and a change can wait for a dead member for ever.
  `TestClientThatWasServedOnlyBeforeAChangeSettledStaysOutOfASecondStore`.
- **No design can fix: the way back from a second store whose members have changed.** Each store then lacks a settled
  change of the other's, and nothing but the operator's choice makes one of them real. Any rule that let a client leave
  the second for the real one would let another leave the real one for the second.
  `TestClientReturnsFromASecondStoreWhoseMembersHaveChanged`.
