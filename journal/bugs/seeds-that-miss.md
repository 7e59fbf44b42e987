# Six seeds missed the 10 s, for five causes

Date: 2027-01-06. Found by a sweep of the simulator.

All six failed with "no service" at 47a241b3. Replay one with `tso-lab sim --seed N --trace`. Each cause's entry has its
fix, its cost and a scenario that fails without the fix.

| Seed | Cause |
|---|---|
| 32373979279698, 893056134300644 | [A member kept restarting](restarting-member-hid-a-forgotten-primary.md) |
| 893056134301465 | [A deaf member passed for a far one](deaf-member-passed-for-a-far-one.md) |
| 32373979284935 | [A primary held a short lease for moments](short-lease-hides-a-lossy-primary.md#two-more-ways) |
| 282341462212549 | [A server outside a group never claimed it](short-lease-hides-a-lossy-primary.md#two-more-ways) |
| 887352383449334 | [A client dialled members too seldom](flapping-server-stops-dials.md) |

`TestSeedsThatMissedTheTenSecondsAreServedInTime` replays two of them.

## A longer hunt

Fresh seeds ran on three builds: 33,675 on 31927c0, 9,311 on f1de3b7, and 34,040 on 2ed633e. None gave a wrong answer or
lost a command, and two missed the 10 s. Two small changes to the cores have followed. Neither miss was traced to a rule.

- **447854594110807, at 31927c0.** After many blackouts, a bare majority with slow disks restarted, and one client with
  hundreds of waiting tenants could reach only a standby. It was served from about 5 s on, but too slowly. Later changes
  have reshuffled that run, which waited 8.8 s at f1de3b7, so it shows nothing about a fix.
- **700196683168623.** The store restarted in 4 s. A client then had a backlog with calls for 65,536
  values, while operators moved and split its tenant several times a second. It got a few answers between the moves, and
  one call was late. The seed no longer misses, which shows nothing about a fix. A scenario with 400 such calls, and a
  move every 20 ms, was served in 4.5 s. It takes a far client, and a move about once in its round trip: at 200 ms, 300
  calls take 5.2 s with no moves and over 15 s with them. `TestBacklogOfLargeCallsIsServedThoughItsTenantKeepsMoving` is
  expected to fail.

## The last hunt

Date: 2027-01-07

Fresh seeds ran on three builds: 88,000 on 979942b, 24,000 on 45d684b, and 16,000 on 5e0ab53. None gave a wrong answer or
lost a command. Three missed the 10 s, and in one a process exited.

| Seed | Build | Cause |
|---|---|---|
| 914512058763063 | 979942b | [A restored leader proposed nothing](restored-leader-proposes-nothing.md), which is fixed |
| 891522344667228 | 979942b | [A standby's wait to claim kept beginning again](claim-wait-begins-again.md) |
| 914512058764644 | 979942b | [A client kept a second store's route](route-from-a-second-store.md) |
| 519386701332024 | 45d684b | [A removed member exited](removed-member-exits-beside-another-cluster.md) |

## The sweep before 0.2.0

Date: 2027-01-08

200,000 fresh seeds ran in batches of 5,000, each on the newest build, from 0d375532 to e6645868. None gave a wrong answer,
lost a command or panicked. In seven a call missed the 10 s, and in one a command did. Six of the eight came in the first
125,000, nearly all of which ran before the last of the fixes. That is too few to show what those gain.

| Seed | Build | Cause |
|---|---|---|
| 251682249204021 | 0d375532 | [Patience held up a backlog](patience-held-up-a-backlog.md); fixed |
| 543973175717438 | 35246fcb | The same |
| 452793063679582 | 35246fcb | [An overtaken reply was taken for a queue](overtaken-reply-taken-for-a-queue.md); fixed |
| 452793063683069 | 35246fcb | [Handovers to failing servers, under a long lease](restarted-server-cost-a-long-lease.md); partly fixed |
| 543973175716009 | 35246fcb | The command: [two successors split the vote](two-successors-split-the-vote.md); fixed |
| 180593878084709 | dd251a32 | A client dialled no member; **open** |
| 617371528337906 | e6645868 | [A lossy standby took a healthy primary's group](#a-lossy-standby-took-a-healthy-primarys-group); **open** |
| 617371528338248 | e6645868 | [A backlog drained slowly through lossy primaries](#a-backlog-drained-slowly-through-lossy-primaries); **open** |

- **180593878084709.** The call was for a tenant that did not exist, which only the store can say. No member answered
  the client's datagrams, and one server that kept pausing did. In 10 s the client dialled once, and that was this server.
  Its late replies gave the client a patience of over 1 s for half of that time. Most likely its returns also made the
  client [spare its dials](flapping-server-stops-dials.md), but that is not confirmed. There is no scenario yet.
- **62959383179250,** the one miss in an earlier sweep of 3,500, has the cause of 452793063683069.
- **What is worse than in 0.1.0,** which missed in one run of 40,000. The two counts are too small to show a difference.
  But [patience](../decisions/patience.md) is new, and had a part in four of the first five late calls.

### A lossy standby took a healthy primary's group

Seed 617371528337906 has two servers, slow disks and `--lease 3s`. From 11.4 s on, server2 loses 31% of its packets each way.
A *variant*, here and below, is the same run with its random draws reshuffled from a given moment on.

- **Confirmed by the trace.** The healthy server1 served from 13.4 s. Server2 claimed the group at 15.0 s, after six of its
  forwarded datagrams had no reply, and was dismissed for its link at 17.0 s. At 17.43 s, the very moment that it held a lease
  again, it claimed once more. That was by the rule for impatient callers, `tooSlow` in `core/server/claim.go`, which took
  three unanswered datagrams for a slow primary. The store granted the claim, and service then came only in bursts.
- **The late call waited 3.4 s.** It began at 18.0 s. The judge counts such a call from the last fault, since service must
  return to stay. The run's longest wait was 5.5 s.
- **Confirmed by variants,** 40 from 17.42 s. 25 are late. None is if server2 makes no claim, or without `tooSlow`.
- **Inferred.** Loss alone explains the missing replies. The store did not dismiss server2 again because it spares a
  claimant that was on trial, for 10 s: see `spared` in `core/store/detector/suspects.go`.
- **What failed.** Leaving the standby's time without a lease out of the request's age still left 18 of 40 late.
- **The fix to try.** A standby makes no `tooSlow` claim for some seconds after its own dismissal or lapse. A claim against
  a silent primary must remain, since that standby may be the only server that a client reaches. There is no scenario yet.

### A backlog drained slowly through lossy primaries

Seed 617371528338248 has four servers and `--lease 3s`. From 16.8 s on, server1 loses 44% of its packets each way. Server4
loses 13%, and delays most by up to 192 ms. A new client has 134 callers, each of whom gives up after 554 ms and tries again.

- **Confirmed by the trace.** The store restarted, and server1 took both groups back, and could serve after 4.2 s.
  Server4 then claimed them, though it was in neither and both standbys were healthy. It led the late tenant's group from
  6.0 s on, and the balancer planned nothing. The client had few tokens, and in the last 4 s it sent the standbys five copies,
  for one tenant each. Values for the late tenant came twice, each time after the caller had given up.
- **Confirmed by variants,** 40 from 22.8 s. One is late, so the miss also took bad luck. The table gives each run's longest wait.

  | Trial | Median | Longest |
  |---|---|---|
  | No change | 8.1 s | 9.3 s |
  | No patience | 7.7 s | 9.0 s |
  | A tenant bypasses its primary after 3 s, unless there is an overload | 7.6 s | 8.8 s |
  | Every tenant bypasses its primary | 7.1 s | 8.0 s |

- **A wrong guess.** Server4's claims are not the cause. Without them, 20 variants from 21.5 s had a median of 8.0 s, not 8.1 s.
- **Inferred.** Server4 answered too often to be bypassed, or for this group to be claimed. The store kept it because
  server1 was in trouble too, and it served more than any healthy server, so load might have been its trouble.
- **The fix to try.** The bypass after 3 s, which gains only 0.5 s. Copies feed overloads, and it has not met those
  scenarios. Next, let the balancer relieve a degraded primary whose standbys are healthy and idle. There is no scenario yet.

### Near misses

68 more runs had a wait of over 8 s. We looked at the first 28. In 19 of them the client had a patience of 0.5 to 2 s
for seconds. Where we followed that up, it came from the late replies of a server that woke or a link that healed, mostly
just after an outage. It slows the search, so it costs most where UDP is blocked. In most of the others, a restart of the
store had taken the first 3 to 4 s. None of these is traced further. Nor are seeds 494341931318058 and 62959383180679,
which took 9.3 and 9.6 s at 0d375532: each had a restart on slow disks, and then primaries that failed.

## The sweeps before 0.3.0

Date: 2027-01-09

These seeds miss at 2732d27b. Each was traced through the late client's datagrams, and all are **open**, as part of P65.

- **7100032083.** A restart of the store and a failover took 6.3 s. The late client had no UDP, and the outage had used up
  its tokens. In the next 3.6 s it sent 13 datagrams for its calls, and only one went to the one live server. No answer to
  that came. The rest went to members, and to the dead servers on its routes, while operators moved its tenants four times.
- **7100030188.** A restart and a failover took 7.2 s. The late tenant was one of dozens for which its client waited. It then
  asked four times through a forwarder that kept pausing, and turned to the primary just after a drain had sealed the group.
- **8100002548.** A backlog of calls for 65,536 values, whose tenant kept moving: see [above](#a-longer-hunt).
- **8100019916.** Such a backlog too. It began to drain only 5.6 s after the healing, and its primary kept losing its link.

Seed 8100015972 [is fixed](stalls-hid-lost-raises.md).

Five more were found on later builds. Each misses at 2732d27b too, so no later fix has caused it. They are **open**:

- **8100037260, at 3e9432c6,** is D241. A blackout caught an entry that began to add a member, while a failed disk was on
  record. Such an entry drops the record's savers, so three members of four waited for the fourth.
- **8100034145, at 40dfc5fd.** No datagram reached the primary. Its standby answered, but could neither forward nor, it
  seems, claim. A new client dialled nobody at first, since that standby answered. Its call had waited 4 s.
- **8100028060, at 9fae1e4c.** A restart took 4.9 s, and the late tenant's group then kept changing hands. The client's
  datagrams were not traced.
- **8100041250, at 2e306af0.** A restart took 5.8 s, and gave the group back to a primary that no client could reach. The
  group was sealed for a claim 4 s later. The standby may have been in its 3 s wait for congestion, which is not confirmed.
- **8100057138, at 061707fe,** is most likely the judge's fault. Three disks were old or empty, and the fourth had been cut
  off. Two servers remembered the lost entries, so the store waited, as is documented. The judge did not excuse that wait.

Seed 8100050058 failed the judge of the diskless record. The leader was lost just after slow saves had given two members a
patience of 1 s, and the first election failed. So the record was not changed within the 2 s of D241. No call was late by then.
