# Keeping the old client's tests through its rewrite

Date: 2027-01-04

- **Problem.** The client was rewritten, and its old tests, most of which recorded real failures, no longer fitted it.
- **Choice.** Someone who had not written the new client ported each test by what it protected against.
- **Deciding figure.** None decided it. Ten ported tests failed on the new code, which was changed. The entry lists
  eight ways in which the tests became weaker.
- **Superseded in part.** Many of these tests changed again with
  [the retry budget](retry-budget.md#tests-that-pinned-old-rules). The flood of the last section
  [was traced](forwarded-flood.md).

---

The client core was rewritten around a queue for each destination, and the servers' relays became forwarding through that core.
The old unit tests drove types that are gone. Most of them recorded a failure that had really happened, so each was ported by
what it protected against, by someone who had not written the new core. The new tests state their limits as numbers, not as the
core's constants, so that tuning cannot loosen them.

A "message" below is a datagram. The old client sent one request in each; the new one sends up to 11.

## The client (`internal/core/client`)

"Same" means the same name. **Failed** means that the new core failed the test, and was changed. **Weaker** is explained below the tables.

| old test | what it protected against | new test |
|---|---|---|
| CallNeverJoinsARequestInFlight | values issued before the call began | same |
| LateAndRepeatedRepliesServeNoLaterCall | a late or doubled reply serving another call | same |
| ReplyToAnEarlierAttemptStillCounts | starving behind a server slower than the timeout | same |
| PrimaryWhoseClockFrozeIsAskedAgainConfirmed | values from a lease that has really ended | same |
| AnchorIsRefreshedWhileBusyAndDistrustedWhenOld | drift hiding a freeze; calls waiting for a refresh | same |
| TimeThatOurClockLostDoesNotHideALaterFreezeOfThePrimary | a restored client's clock hiding a freeze | same |
| RestoredClientTakesNoRecordedReply | replies replayed to a restored client | same |
| RequestsInFlightNeverShareAnID | a reply matched to the wrong request | same |
| IdleClientHasNoTimer | wake-ups and leaks | same |
| QuietPrimaryBringsInAStandbyWithOneRequestATenant | a request for each waiting call | SilentPrimaryBringsInAStandbyWithOneRequestATenant |
| StaleRedirectIsNotFollowed | going back to an old primary | same. **Weaker (1)** |
| OutageCostsAProbeAServerNotARetryATenant | retries that grow with tenants; slow recovery | same, in messages. **Weaker (2)** |
| RefusalsDoNotMultiplyTheLoadAndServiceResumesAtOnce | forty times the load after an outage | same. **Weaker (7)** |
| BusyTenantDoesNotKeepItsNeighbourFromTheStandbyThatHelps | one tenant upsetting another's turns | same |
| ClientOfAnOverloadedPrimaryLeavesTheStoreAlone | overload spreading to the store | same. **Failed:** it asked the store after 1 s |
| CrowdOfNewTenantsFindsItsWayPastADeadMember | 2,000 tenants stuck on one member, or overflowing a socket | same |
| CallsGatherOnlyWhileRequestsStandInAQueue | throttling after one stall, for waits in the server, or for ever | same. **Failed:** one stall counted as a queue. The gap now begins one call later |
| RequestIsNotRepeatedWhileThoseBeforeItAreBeingAnswered | retries that only lengthen a queue | same. **Failed:** 12 of 20 were repeated. **Weaker (3)** |
| RefusedCallIsNotPutOffByLaterCallsThatSucceed | starving one call | same |
| TenantsThatFindOneGroupDoNotAskAgainForEachOther | quadratic requests at start-up | same |
| QueueOfLongAgoDoesNotHoldUpAFailover | an old estimate delaying the standby | same |
| CallsTooLargeToShareARequestDoNotGather | throttling that saves nothing | CallsTooLargeToShareARequestLeaveTogether. **Failed:** 7 of 8 waited out a gap. **Weaker (4)** |
| TenantThatALossyPrimaryKeepsMissingGoesThroughAStandby | starving one tenant | same |
| PrimaryThatRefusesIsNotAskedThroughAStandbyToo | standbys multiplying a troubled primary's load | the server's ATroubledPrimarysClientsCannotFloodItThroughAStandby. **Weaker (5)** |
| RefusedConnectionBringsInAStandbyAtOnce | waiting for a primary that is known to be down | same. **Failed:** it waited 50 ms. **Weaker (8)** |
| TenantThatLeftADeadGroupIsFoundAmongHundredsThatStayed | a lost tenant; a flooded store | same, also for the last tenant. **Failed:** 11 messages in 2 s, not 9. **Weaker (2)** |
| ThousandsOfTimersShareFewTicks | each tick walking every tenant | EachEventDoesBoundedWorkHoweverManyCallsWait; timers are now a heap |

## The server (`internal/core/server`)

| old test | what it protected against | new test |
|---|---|---|
| ARelayCostsNoMoreFromALongLineThanFromAShortOne | quadratic work costing a lease | ForwardingCostsNoMoreFromALongLineThanFromAShortOne |
| RequestsThatWaitForRoomShareARelayButNoValue | duplicates; a request that joins late | WaitingRequestsShareAForwardedRequestButNoValue |
| OnlyTheServerThatWasAskedMayAnswerARelay | values from another process | OnlyTheServerThatWasAskedMayAnswerAForwardedRequest |
| AnOverloadedPrimarysClientsCannotFloodItThroughAStandby | a flood that is not shed | ATroubledPrimarysClientsCannotFloodItThroughAStandby. **Weaker (2)** |
| RefusedRelayDoesNotKeepItsClientWaiting | a client taking a standby for dead | ClientHearsFromAStandbyWhosePrimaryRefuses. **Weaker (6)** |
| StandbyClaimsAGroupWhoseRelaysAreOfNoUse | no claim, or a claim from a slow primary | StandbyClaimsAGroupWhosePrimaryIsOfNoUse. **Failed** |
| StandbyDoesNotClaimFromAPrimaryThatDidNothingWrong | a claim after a loss, a stall of the network or a restart | same. **Failed** |
| PrimaryThatStalledOnceKeepsItsGroupByAnsweringTheNextRelay | a claim after one stall | PrimaryThatStalledOnceKeepsItsGroupByAnsweringTheNextRequest. **Failed** |
| CongestedStandbyIsSlowerToClaimButDoes | deposing a busy server when it is most needed | same. **Failed:** it claimed after 0.7 s, not 3 s |

The last four failed for one reason: the new server claimed a group as soon as one request had waited 0.7 s. `claim.go` again asks for
two requests to one incarnation. The other tests of the server only changed their spelling: three now say `Mode: wire.Direct`,
since they expect a redirect or a refusal, and a request that names no mode is now forwarded.

## Where the new tests are weaker

1. After a stale redirect, the client asks again within 200 ms, not 50. No server sends one: a server that is behind waits.
2. The old limits counted requests, and the new ones count messages against the same number or a lower one. A lost client asks the
   store about several tenants in each of its 4 messages a second. A standby sent a troubled primary 193 requests in 17 messages
   in 1.3 s, where it used to send 128 in 128. After an outage, 100 tenants take two round trips, not one.
3. A call that has waited 50 ms goes to a standby too, even if the primary's queue is moving. The test counts only repeats to the primary.
4. While a queue stands, one large call leaves at once and the other seven a round trip later. Four used to leave at once.
5. A client does now ask a standby to forward to a primary that refuses. The standby's own backoff bounds the load instead.
6. The client gets an acknowledgement at once, but the refusal only after 1 s, not 0.3 s.
7. The limit of 200 ms is the same, but the test passes only because of when its outage ends. In a long outage the pause between
   probes grows to 500 ms, so that a client of many servers stays under 100 messages a second.
8. The test now runs only for a client that uses streams alone. One that has fallen back on streams waits the usual 50 ms for its primary.

An independent check added the last two, and found that (5) and (6) hid the cause of a wait. A standby's "the primary has not answered"
replaced the primary's own reason, such as "suspended", in the Go client's error and in a forwarder's refusal. Both now give the
primary's reason. The others cost a fraction of a second at most, and only while something else is already wrong.

## What the new tests found

- A server that had not heard of a tenant could cost a client its route until the catalog next changed. The client compared clock
  readings to tell whether the denial was older than the route, and two events can share a reading. It now compares positions.
- Answered requests counted against a forwarder's bound until its next tick, so it would have refused requests above 65,536 a tick.
- The stricter claims showed that `TestSlowServerIsGivenLess` had been passing because a standby deposed the slow server, not because the balancer relieved it.
- `FuzzClient` found nothing in 168,000 runs. It caught each of six bugs put in by hand.

No test counts a core's instructions. Bounded work is checked by the datagrams sent and the timers run in one event, by the memory
allocated, and by a million calls ending at all.

## Planted bugs

The simulator's seeds catch a caller that joins late (seed 9 in a client, 1,047 in a forwarder) and leftover values (seeds 8 and 9).
In 4,000 seeds they caught neither a forwarder that sends leased requests nor a forwarded reply that sets an anchor. The first needs
two servers to freeze together, and the second needs a deposed primary to forward just as it wakes.
`internal/lab/sim/routing/forward_test.go` stages both, and the late request at a forwarder too.

## Ordinary calls during a flood

In `TestFloodOfForwardedRequestsCostsNoServerItsLease`, some ordinary calls wait for nearly all of the flood's 3 s. The cause is plain overload.
The servers' sockets stay full, so a round trip takes about 130 ms and many datagrams are lost. The flood is spread evenly over the
same tenants as the ordinary calls, so the shedder cannot tell the two apart. These runs were on a shared machine:

| build | flood, for each server | median wait | longest wait |
|---|---|---|---|
| old | one sender, 0.2 million requests a second | 0.3 ms | 0.01 s |
| old | four senders | 19 ms | 1.0 s |
| old | seven senders | 0.7 to 0.9 s | 3.1 s |
| new | one sender, one request a datagram, 0.2 million a second | 30 to 80 ms | 1.2 s |
| new | one sender, 11 requests a datagram, 1.5 to 2 million a second | 0.5 s | 3.1 s |
| new | the same, but no request asks to be forwarded | 19 ms | 0.4 s |

So the old build was as slow once it was saturated. But it redirected most of such a flood, and the new one forwards it, which costs more.
Our first guess was the client's window of 1, but a wider one changed nothing. Dropping every request in mode Forward while the queue stands
cut the longest wait to 1.1 s. We did not keep that rule, because the clients of a very busy tenant use the same mode, and would be sent back
to its primary. A milder rule, which dropped them only at the shedder's least share, changed nothing.
