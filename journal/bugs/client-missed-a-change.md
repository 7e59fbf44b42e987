# A client that missed a change went over to a second store

Date: 2027-01-06. Found by an independent tester.

- **How it showed.** An agent was paused while the members were replaced. It woke to a real server, and to a second
  store at its old members' addresses. The real server served it. At the next cut it went over, and gave timestamps from
  an hour back.
- **Cause.** A *milestone* names the last settled change of members, and
  [keeps a client out of a store that lacks it](client-follows-a-second-store.md). Only members could give one, and
  this client heard no real member. For the same reason it would not have helped to let the members on a server's list
  confirm that list.
- **Fix.** Values bring their primary's milestone, also through a forwarder, and the client keeps it before the caller
  has them (`core/client/milestone.go`). It drops values that answer a request with an earlier milestone, unless they
  have the present one. A client that starts over after a member's key was revoked keeps its milestone. Before, it
  forgot it.
- **A thief** with a server's key could make a milestone up, which every honest process would then refuse. At first the
  client gave one up if the members refused it and listed a newly revoked key.
  [Signatures have replaced that rule](revocation-undid-a-milestone.md).
- **Cost.** A new field in replies: 16 bytes, once for each client and change. If a full datagram has no room for it, the
  client asks again. A server whose view lags keeps a client waiting that has just been served by one that is ahead.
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

## What is left

Each of these has a test that is expected to fail.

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
