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

125,000 fresh seeds ran in batches of 5,000, each on the newest build, from 0d375532 to dd251a32. None gave a wrong answer,
lost a command or panicked. In five a call missed the 10 s, and in one a command did. Nearly all ran before the last of
the fixes, so this does not show what those gain.

| Seed | Build | Cause |
|---|---|---|
| 251682249204021 | 0d375532 | [Patience held up a backlog](patience-held-up-a-backlog.md); fixed |
| 543973175717438 | 35246fcb | The same |
| 452793063679582 | 35246fcb | [An overtaken reply was taken for a queue](overtaken-reply-taken-for-a-queue.md); fixed |
| 452793063683069 | 35246fcb | [Handovers to failing servers, under a long lease](restarted-server-cost-a-long-lease.md); partly fixed |
| 543973175716009 | 35246fcb | The command: [two successors split the vote](two-successors-split-the-vote.md); fixed |
| 180593878084709 | dd251a32 | A client dialled no member; **open** |

- **180593878084709.** The call was for a tenant that did not exist, which only the store can say. No member answered
  the client's datagrams, and one server that kept pausing did. In 10 s the client dialled once, and that was this server.
  Its late replies gave the client a patience of over 1 s for half of that time. Most likely its returns also made the
  client [spare its dials](flapping-server-stops-dials.md), but that is not confirmed. There is no scenario yet.
- **62959383179250,** the one miss in an earlier sweep of 3,500, has the cause of 452793063683069.
- **What is worse than in 0.1.0,** which missed in one run of 40,000. The two counts are too small to show a difference.
  But [patience](../decisions/patience.md) is new, and had a part in four of the five late calls.

### Near misses

44 more runs had a wait of over 8 s. We looked at the first 28. In 19 of them the client had a patience of 0.5 to 2 s
for seconds. Where we followed that up, it came from the late replies of a server that woke or a link that healed, mostly
just after an outage. It slows the search, so it costs most where UDP is blocked. In most of the others, a restart of the
store had taken the first 3 to 4 s. None of these is traced further. Nor are seeds 494341931318058 and 62959383180679,
which took 9.3 and 9.6 s at 0d375532: each had a restart on slow disks, and then primaries that failed.
