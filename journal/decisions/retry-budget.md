# One retry budget, and one search

Date: 2027-01-05

- **Problem.** A busy fleet took up to 18 s to recover from an outage of 20 s. The client's four modes were among the
  causes, and so were its streams, one for each process.
- **Choice.** Every retry is paid from one budget, which prompt replies refill, and one search looks for a server that
  can help. [internal/core/client/doc.go](../../internal/core/client/doc.go) has the five rules.
- **Deciding figure.** In the simulator, clients like those at the peak had their backlog served 2.9 s after the repair,
  and not 5.8 s.
- **Superseded in part.** The budget now
  [refills after an outage](lease-cost.md#a-failover-just-after-a-restart-of-the-store), and a standby that serves for a
  hidden primary [needs no token](dead-ends.md#the-second-hunt). [Slow paths](slow-paths.md) no longer count as queues.
  Replies now [earn far less](../bugs/lasting-overload.md), and copies cost more.

---

Every figure here is simulated, by the scoreboard: `go test ./internal/lab/sim -run Scoreboard -v -score.first 301 -score.seeds 6`. A review wrote the scoreboard and a first sketch of the budget.
We tuned under seeds from 101, switched rules off under three from 201, and compared under six from 301. Each figure is a median.

| | before | now |
|---|---|---|
| lines; tuning numbers | 2,316; 55 | 2,121; 31 |
| failover, ms: at light load; at 75%; at 120% | 36; 828; 1,355 | 36; 320; 1,375 |
| failover half a second after a restart of the store, ms | 1,001 | 150 |
| p99, ms: a hidden primary; 15% loss | 22; 33 | 22; 24 |
| last answer after an outage, s: 2,000 tenants on 60 servers; a fleet that is 75% busy | 5.8; 2.8 | 2.9; 1.6 |
| packets a call while a minority of the store runs | 2.6 | 0.6 |
| dials a second in a zone that is cut off | 4.4 | 2.1 |
| UDP becomes blocked: longest wait, s; a later failover, ms | 5.2; 32 | 1.2; 37 |
| a doubled load on CPUs: p99, ms | 842 | 390 |
| **worse:** 20 ms of jitter: p99, ms | 53 | 74 |
| **worse:** where UDP is blocked: p99, ms | 0.7 | 2.2 |
| **worse:** short queues at the ports, p99 in ms: a doubled load; a lost zone | 1,097; 761 | 1,371; 1,138 |
| **worse:** quiet clients of 40 servers, normal after an outage, s | 8.5 | 11.3 |

After a restart, the store itself took 57 to 158 ms to promote a standby, and the client added at most 1 ms. Neither client recovers within 12 s behind queues of 200 ms.
We aimed for 1,400 lines and missed. The sketch had 1,455, but lacked verified routes and the search, and had the four faults named below.

## Each rule, switched off

| off | what changed |
|---|---|
| the budget | Quiet clients' last answer: 5.3 s became over 12. Normal after a zone returns: 4.5 s became 9. |
| a copy needs a token | Median wait under a doubled load: 82 ms became 155. |
| the gap | Failover at 120%: 1.4 s became 3.7. The peak's last answer: 2.9 s became 5.7. |
| only the primary is asked for 2 s after it returns | The peak's last answer: over 6 s. |
| an outage does not count as waiting once the primary is back | The same: 3.6 s. |
| a probe that succeeds gets its token back | The same: 4.3 s. |
| the timeout allows for all servers' delays | Failover at 75%: 373 ms became 1,244. |
| an anchor is dropped when its server has no lease | Quiet clients' last answer: 8 s. |
| no timeout while earlier datagrams are being answered | Jitter's p99: 68 ms became 87. |
| no timeout before the request has left | Normal after a zone returns: 6.5 s. |
| the window of two | Failover where UDP is blocked: 38 ms became 99. Failover at 75% got better, 209 ms. |
| slow retries behind a queue that overflows | Failover at 75%: 554 ms. |
| the search | Blocked UDP is never found. But quiet clients are normal after 6.5 s and not 10, so the search is the cause of the last row above. |
| a needed copy, or a full datagram, pays for the next; no gap after a full datagram | Nothing on the scoreboard. They were added for a lone server, late replies and calls too large to share, which `budget_test.go`, `search_test.go` and `load_test.go` cover. |
| the store is not hurried while it only confirms primaries without leases | Nothing on the scoreboard, whose store has no limit at the peak. It came with the 2 s rule, and together they cut 42,000 requests to the store to 370. |

## What failed

- We first took a refusal of a request that had long been parked for a sign of life. Servers without leases then earned tokens, and an outage cost four times the packets.
- At first every tenant that had waited asked both standbys and the store as soon as they returned. The backlog was sent three times, and was not served in 6 s.
- Giving back the token of *any* flight that served a call kept overloads going: the median wait after a zone's loss was 30 ms, not 11.
- Emptying the budget at a late reply helped in overloads, but took jitter's p99 to 158 ms. Holding back copies while a primary queues made the test of the returning zone fail under 14 seeds of 24.
- Sparing the search's probes, and its copies, brought quiet clients back in 9 s. We left that out: it takes three more conditions, each of which narrows the last resort.

## Not done

**`TestOverloadOfManyQuietClientsEndsWhenALostZoneReturns` is marginal.** The old client failed it under 3 seeds of 32. The client of the tables above failed under 4 of 48, the default seed among them.
Not giving a copy's token back while its primary is heard left 3 of 48, which is no cure, so we left it out.
In the run that we looked at, some servers kept 23 to 25 of the 120 groups for seconds. A much longer gap after a loss left none of 48 failing, but took jitter's p99 to 211 ms.

The search has a pace of its own, and takes no tokens: a turn in the budget's line can take 3 s, and a call may need several steps (reasoned). A client made `WithStreamsOnly` still has a stream to each process.
The search can ask only servers that the client has known. A client that has gone to a relay's stream stays there until some datagram is answered, so it may keep the extra hop where only that server's UDP is blocked.

## Tests that pinned old rules

The sketch's four faults were unbounded parked requests, an overloaded primary's clients asking the store, a slow flight being repeated, and an old queue delaying a failover. Their tests stand unchanged, and pass.
These were changed or replaced, all in `internal/core/client`.

| was | what it protected is now in |
|---|---|
| `QueueAtOneServerHoldsBackRetriesAndCopiesAtAll` (one datagram in 400 ms) | `LossesAndLateRepliesHoldBackRetriesAndCopiesEverywhere` (two) |
| `DelayWithoutLossHoldsBackNoCopy` (100 ms) | the same name, with 150 ms for a primary never measured; the scoreboard's jitter |
| `CopyRidesWithAnotherCallUnderCongestion` | nothing: the ride is gone. The simulator's quiet fleets cover overload |
| `CongestionIsForgottenAfterPromptRepliesOrAnIdleSecond` | `PromptRepliesEndTheThrift`, `TwoIdleSecondsEndTheThrift`, `QueueOfLongAgoDoesNotHoldUpAFailover` |
| `LapsedLeaseIsCongestionOnlyTogetherWithLoss` | `PrimaryWithoutALeaseBringsInAStandbyAtOnce`; the lossy half is gone |
| `BacklogOfAnOutageLeavesAtThePaceOfTheReplies`, `LateRepliesAfterAnOutageBringNoRetriesOrCopies`, `RecoveryLastsForAsLongAsRepliesAreLate` | `BacklogOfAnOutageLeavesOnceAndAtThePaceOfTheReplies`: 2,000 tenants, up to 15% more requests, or 40% if replies take 150 ms |
| `OneLapsedLeaseBeginsNoRecovery` | `OneLapsedLeaseSlowsNoLaterFailover`, `FailoverJustAfterAnOutageIsAsQuickAsAnyOther` |
| `OutageMakesAClientTryOneStreamAtATimeAndEachPeerInTurn` | `SearchDialsEachOfTheRoutesServersAndThenTheStore`, `CutOffClientDialsOnlyTwiceASecondAndOnlySilentProcesses`; the first dials are closer together |
| `AnOverloadedServersClientsDoNotRushToDialIt` (5 s) | `ClientDialsNobodyInAShortSilenceOrWhileAStandbyAnswers` (1 s, or 5 s while a standby answers) |
| `WhichStreamedRepliesBringAStreamToOtherServers` | `WhereUDPIsBlockedOneStreamServesEveryTenantUntilItFails`, `OnlyAFreshDatagramShowsThatUDPWorks` |
| `SilentStoreCastsDoubtOnTheTicketBeforeAStreamIsTried` | `SilentStoreCastsDoubtOnTheTicket`; a stream is now tried by then |
| `GapGrowsWithTheQueue`, `CallsGatherOnlyWhileRequestsStandInAQueue` | the same names, with the new gap; "about 55 ms" became 93 |
| `TenantsThatFindOneGroupDoNotAskAgainForEachOther` | the same name; it allows for the one request that verifies an address |

Five more only set or read other fields of the core: `EachEventDoesBoundedWork…`, `ClientLeavesAMemberThatRefuses…`, `BacklogIsNotHeldBack…`, `SilentPrimaryIsDialled…`, and the fuzzer's check of an idle client.

## The surge on real processes

At 3f4bf433, 8,000 clients made 15,000 calls a second of 18 servers that share one full core, and the fault lasted 5 s.

| seconds after the repair | median, ms | p99, ms | calls given up a second |
|---|---|---|---|
| 0 to 5 | 1,047, 386, 850 | 1,979, 1,959, 1,973 | 9,536, 5,479, 6,867 |
| 5 to 10 | 10, 3.0, 3.1 | 1,860, 18, 21 | 327, 0, 7 |
| 10 to 15 | 6.4, 3.5, 3.5 | 24, 31, 27 | 0, 0, 0 |

So all three runs were normal by 10 s, though the simulator's harsher surges are not.
