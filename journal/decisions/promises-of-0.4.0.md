# Which promises of 0.3.0 and 0.4.0 hold again

Date: 2027-01-10

- **Problem.** Release 0.4.0 halved the manual. A review then found 26 places where a promise had become weaker than in
  0.3.0, or had left the manual, and 20 where two documents disagreed.
- **Choice.** A promise goes back into the manual if the code keeps it. If the product is weaker, the manual says what
  holds, and the table says **weaker** unless a fix for a wrong answer needed that.
- **Method.** Each line was read against the manuals of 0.3.0 and 0.4.0, and against the code or test that the table
  names. No test was run for this, and some were only seen to exist with no mark of a known bug. No figure was measured
  again.

The other option was to leave the rules in package comments, and link to them. That stays for how the client paces its
datagrams. It does not for anything that an operator or a caller must act on.

W is a weakening since 0.3.0, D a disagreement, and N something that has changed since 0.4.0. "Outside the manual" marks a
correction that belongs in help texts, Go comments or other documents, and is not part of this change.

| | subject | decision | evidence |
|---|---|---|---|
| W1 | 5 million requests a second | **Weaker.** It stays an aim that is not run. The one run of 0.3.0 had waits of 26 s, so it kept no promise of service either. | docs/performance.md |
| W2 | 600 servers | **Weaker.** The manual stays at 500, the most that has run within the 10 s. | P350, KN11 |
| W3 | Upgrades from any release while it serves | Not restored. Earlier cluster versions give wrong answers, and the changelog says so. "Mixed for as long as you like" is restored, since the alert stops nothing. | [version-floor](version-floor.md), [floor-at-five](floor-at-five.md) |
| W4, D9 | Callers of every release | Restored for Go clients and agents. No test runs an earlier release's library, so the manual promises only that an agent speaks every version of the frames. | `TestReleasedClientIsServedByDatagramsAndByStreams`, `TestReleasedClusterRollsToThisBuildAndBack` |
| W5, D8 | A primary 40 ms slower than the median goes within a second | Restored, with its conditions. **Weaker** by those: a busy one has 3 s after another's failover, and a quiet one 3 s in a strained fleet. | `TestPrimaryOnASteadilySlowLinkIsReplacedAndGivenNothingUntilItMends`, the table of package health |
| W6 | A silent idle server goes in 250 ms | **Weaker.** It takes 0.55 to 1.2 s while nobody calls. A caller waits less than in 0.3.0. | [rests](rests.md), `TestFailedRestingServerIsReplacedThoughNobodyCalls` |
| W7 | A dead process goes within half a lease; a zone in 120 ms | Restored as tested: suspected within half a lease, and replaced within the lease. The test allowed three quarters in 0.3.0 too. The zone's figure was back already. | `TestServerThatHangsUpIsReplacedBeforeItsLeaseHasRunOut`, detector/together.go |
| W8 | A store that has gone back restarts by itself, and when overruled starts above all that was known | Both restored. "Usually" hid one exception that 0.3.0 had too, which is now named. | `TestStoreRestoredFromSnapshotsNeedsNoOperatorIfNoCommandIsLost`, `TestStoreRestoredFromSnapshotsHaltsAndThenSendsNothingBack`, package witness |
| W9, D10 | Processes learn new members at once | Restored. Clients take 3 s, and the manual points to the three exceptions. | store/publish.go, `pollInterval`; M26, M71, XK5 |
| W10 | Finalizing refuses an odd store | Not restored. The guard went because finalizing now works there. | `TestReleasedStoreOfSixRollsBothWaysWhileItShrinks` |
| W11 | 60 bytes a tenant on a member | **Weaker:** 70. The doubled room on XFS keeps another promise, that a full volume fails no save, and the changelog has it. | docs/performance.md |
| W12, D12 | Stated figures | Left to the next measurement. The peak's median is back at 60 to 66 ms, and the README's longest wait agrees with its table. **Weaker,** as last measured: one client's rate, a light call, and a large restore. | docs/performance.md |
| W13, D20 | The outside check's list | Outside the manual. Its 52, 77 and 116 differ from the manual, and it cites a page that is gone. | test/outside/PROMISES.md |
| W14, D2 | `Recent` in a paused machine | Now a known issue, which promise 13 and the sentence on monotonic clocks name. | KN5 |
| W15 | A restored cell and a lost one | Narrowed by fixes. The rest is listed. | R9, VC2 |
| W16, D4 | A cell that is down; "no call fails" | The guarantees say what promise 4 needs of other cells. The guide says that the caller needs both cells. | CE1, CE3 |
| W17 | Agents are in time at 50% loss | **Weaker,** by a measurement of 10.2 s, and listed. | P272 |
| W18 | Starved and sick machines | P340 has gone from the list. **Weaker** by the other two, which are listed. | P285, P286, KN10 |
| W19 | 50 ms after a failover or a pause | Holds again. | `TestGrantsThatKeepWaitingInTheSocketSetNoTimestampBehind`, `TestServerThatWakesFromAPauseSetsNoTimestampBehind` |
| W20 | Two slow clocks | A limit, since to follow the fast pair could not be undone. The guarantees now name it beside the vote, and again say what a vote takes. | J59, package walltime |
| W21 | Clocks that are put right are followed at once | Restored. **Weaker** only after a blackout of over 5 s under those clocks. | `TestMembersThatStartedUnderLongSlowClocksFollowThemBackAndNoFurther` |
| W22, D13 | One member from a snapshot; when timestamps lag | R56, J52, J58 and R260 are fixed, and the guarantees no longer name them. The exception for a failed disk stays, since a restart there could undo an advance. | D241, [without-a-save](without-a-save.md) |
| W23 | A disk that failed just before a zone | **Weaker,** and listed as open. | D240 |
| W24 | "Unknown" at a member that no server hears | Holds again, by way of another member. | `TestMemberCallsATenantUnknownThoughNoServerHearsIt` |
| W25 | Rules that only comments had | All restored: the damaged log, another cluster's disk, the 3 s for a server's file, the second of a forwarded call, `Retry-After`, the socket's directory, the choice of a cluster, the balancer's 7% and 20 s, how a lead passes, and TiKV's moves and 9 s. | `damagedName`, `memoryWait`, `remoteLimit`, api/http.go, net/local's tests, `TestChoice`, `zoneSlack`, `cooldown`, package walltime, `TestTransfersCostTiKVsClientNotOneError` |
| W26 | The page on the client, and figures of 0.2.0 | The page is the comment of core/client, which the API now links. Restored from 0.3.0: the 4,096 revoked keys, when a member redirects, what a restore cannot see, and the 400 ms of its calls. The manual of 0.2.0 was not compared. | `MaxRevokedKeys`, api/forward.go, package restore |
| D1 | A revocation lets a backward value through | Fixed in the code. The manual names the one value that a client still gives up. | `givesUpMark` |
| D3 | An ID in two cells is final in Go, and retryable elsewhere | The guides now say that no retry helps. The answers still differ. | `wire.Namesakes` |
| D5 | "A thousand servers can start at once" | The manual is right to keep to 500. The sentence is in the changelog of 0.4.0, outside the manual. | P350 |
| D6, D7, D15, D16 | Help texts: "below min", "two things", "drain first", "6 connections", "halfway" | The manual is right, and now says that SIGTERM needs no drain. The help is outside the manual. | cmd/internal/cli |
| D11 | Order holds "whatever happens" | The guarantees say which faults are covered, and what more it takes. The package's comment is outside the manual. | tso.go |
| D14 | Most servers' files have a command | The recovery guide says when five are enough. | package serve, R5 |
| D17 | A member requests one core | The chart is right, with 1, 3 or 5. Outside the manual. | deploy/helm |
| D18 | `--cancel`, `--files`, the ten minutes | All three are in the manual. | the commands' help |
| D19 | J14's link | Outside the manual. It should lead to the section on HTTP. | docs/known-issues.md |
| N1 | An advance never passes to another tenant | No longer so across cells: an ID that a lost cell may have advanced starts ahead. A wrong answer needed that. The guarantees now list it among the lasting leads. | [pasts](pasts.md) |
| N2 | TiKV's bare client is served; a revocation frees a client of a thief's value | Both went for wrong answers, and the changelog says so. | CL1, `givesUpMark` |
| N3 | A sick server loses its groups at once | **Weaker:** 3 s in a strained fleet, or beyond the store's budget. The changelog says so, but the gain is one of service. | the table of package health |
| N4 | A stall of a zone under 120 ms costs no failover | **Weaker:** 60 ms. In return a lost zone costs less. The changelog says so. | detector/together.go |
| N5 | A silent idle server goes in 0.55 s | **Weaker:** 0.9 s if it leads no group, which no caller waits for. | package detector |
| N6 | A slow disk counts in a restart | **Weaker:** not for about five of its syncs after a failover that needed it. | D241, [slow-disks](slow-disks.md) |
| N7 | A tenant leads its limit by a second and one call | **Weaker** by one loan. The manual says so. | server/allowance.go |
| N8 | What another cell's stolen key can do | **Weaker:** it can name authorities for its own cell, until it is revoked. | docs/threat-model.md |
| N9 | A starting member reaches a majority directly | No longer needed. A server still must. | [relayed-hearing](relayed-hearing.md) |
| N10 | With a zone down, a member's restart costs under a second | Only after an absence of up to 10 s, as in 0.4.0. The shorter wait was built, sent timestamps back, and was undone. The guarantees now give the condition. | CO4, `AfterOutage` |

## Is every known way to break a promise listed?

The manual and the journal's open leads were read for ways that no known issue had. Those below were found. Each shares
its cause with an issue that is listed, and belongs in that entry.

| way | issue |
|---|---|
| Without TCP, a large merge costs failovers, and other tenants wait and lag for seconds. | B53 |
| Two members are doubled. | R81 |
| A cell that still runs is given up with `--force`, and a restored cell then serves its tenants too. | R9 |
| An ID is created with `--force` while the cell that has it is silent, and a caller of both is not served. | CE1 |
| A store waits though most members run, since most disks are empty, or a witness remembers a lost command. | D67 |
| Two stores both stop, once the members of each have been changed. | M72 |
| A client with small datagrams and 20,000 tenants once waited 13 s. | P65 |
