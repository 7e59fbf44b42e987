# What the third set of changes since 0.3.0 gains, and what is left

Date: 2027-01-10

- **Problem.** After [the second set](second-gains.md), a lost zone had regressed, an idle fleet was dear, and the peak had not run.
- **Choice.** [A late tenant's first request is sent](../bugs/first-request-held-back.md), [servers rest](rests.md),
  [the store does less for each server](thousand-servers.md), and [bundles leave first](phases.md). This entry has their sum, and the leads.
- **Deciding figure.** A lost zone costs 85 ms, against 0.3.0's 531, under one generator.

Commit 5a7abe2c holds all of the first two sets. The hashes that their entries name are no longer in the history.

## Figures

The generator of b7cbaf06 drove both builds in turn, on 32 cores. The host withheld a tenth of the CPU in 0.3.0's first run, and
under 1% in the rest. No run had a wrong answer, or dismissed a healthy server. Later commits change only creations among linked cells, and
the time after clocks have jumped.

| case | figure, ms | 0.3.0 | b7cbaf06 | aim |
|---|---|---|---|---|
| 600,000 a second, no fault | longest wait | 4,726, 50, 87 | 24, 23, 26 | 40 |
| | p99 | 2,432, 8.5, 12.0 | 7.8, 6.6, 6.7 | 8 |
| a starved server | longest wait | 1,692, 1,792, 1,814 | 62, 55, 50 | 100 |
| | p99 | 200, 75, 74 | 8.7, 6.1, 4.8 | |
| a killed server | longest wait | 205, 53, 43 | 41, 35, 39 | 60 |
| a killed zone | longest wait | 531, 580, 212 | 89, 85, 77 | 200 |
| 60 servers, 100,000 a second | median | 2.31, 1.72, 1.33 | **1.33, 1.13, 1.13** | 0.9 |
| | p99 | 17.1, 5.8, 5.7 | **5.2, 4.2, 4.3** | 3 |

On a quiet host 0.3.0 did not collapse with no fault, as it had in every earlier series. [Many machines](where-the-time-goes.md) miss both aims.

## What was given up

- **A stream of routine commands** is confirmed by [five servers' files](thousand-servers.md), and no longer by most. Release 0.3.0 waited
  for none. Advances, keys, members and cells still wait for most. R5 and promise 152 say so.
- **A creation in a linked cell** fails while another cell is down, unless it is forced: see [namesakes](../bugs/namesakes.md).
- **One more special case.** The detector forgets a server's lone delay early (`sinceLoneDelay`). Without it,
  [this scenario](../bugs/slow-recovery-from-a-stall.md) failed one seed of 64, which was one of CI's. With it none failed. The cause is that
  the share of bad renewals takes several leases to fall, and that was left.

## CI

The whole run of b7cbaf06 failed seven jobs, while the host withheld a tenth of the CPU, and other work ran on some cores.

- `TestEveryKindOfClientPaysForTheZonesThatItCrosses`: six members under TLS and the race detector took 32 s to form a store on two cores.
  Their logs show handshakes that waited too long, and heartbeats that came and went. It now has four cores, as have 16 other tests
  that kept two over 80% busy. It may be [the same collapse](../bugs/slow-links-multiply-messages.md) as under jitter.
- `TestReleasedClusterRollsToThisBuildAndBack`: a server of 0.3.0 shut down in good order, which only a signal causes, though the test had
  sent it none. Other work on the machine was being stopped in that minute, and process IDs were being reused. That is a guess.
- `TestStalledPrimaryNeverAnswersFromItsOldWindow` waited 20 s. Its processes got 40% of their two cores, and all stood still for seconds at
  a time. A compiler and the simulator were running on three cores under the idle policy, which we had taken to be harmless. But Linux
  shares a core equally among groups of processes first (`sched_autogroup_enabled`). Which cores the test had was not recorded.
- `TestCommandsAreRefusedBeforeTheyTakeTheRoomForFailovers` met five elections in the same seconds, so its command ended with another error
  than it expects. It kept four cores 84% busy, and now has six.
- `TestVeryBusyTenantIsServedThroughForwardersWhileItsPrimaryDies` kept two cores 81% busy, and a server that stalled was dismissed. Such a
  server is no forwarder until it leads a group again, which it never does while all groups are pinned. So none was left. The test now has
  four cores. **The gap in the product remains:** a server that has recovered should forward again, whether or not it leads.
- `TestAReplyLeavesFromTheIPThatWasAsked` hung in its read. It most likely sent to an IPv6 address before the kernel had added the route, as
  its neighbour once did. It now waits for the route.
- Seed 850 found [a bug in the store's time](../bugs/started-under-slow-clocks.md), which is fixed. Seed 1638 waits 9.2 s, and is untraced.

The second run, of b0f79e50, was stopped after 16 minutes. The host had withheld 18% of the CPU, and `TestChaos` and `TestChaosUnderTLS` had
failed, both in their first episode. Servers led again 2 s after a blackout, but calls that had piled up at an agent took up to 11.5 s, while
leases kept running out. Both had passed in the first run. We suspected the new spinning locks. That was wrong: on three cores of a calmer
host, that episode passed three times each with this build, without the spinning, and with 5a7abe2c, and this build took the least CPU.
So the host is the likely cause, though those runs did not reproduce the failure. Each of the two tests now has two more cores.
Why that backlog drains so slowly when CPU is short is untraced.

## Leads

Wrong answers first.

- **Two restores of cells still go back** if the operator leaves out another cell's advance: both cells restored from before a move, or the
  source retired ([the check](cells-check.md), cases 5 and 6). R9 now says so, but no guard or test does. In the first case one cell was
  told of the advance, and could tell the other when it asks.
- A creation that races two cells' first link is unguarded. So is a client that is given cells which were never linked, or were linked by force.
- `tso cell add` refuses cells with an ID in common, as two plain `tso init`s give. It would be kinder to link them, and have clients of
  both wait for every cell's answer at a tenant's first call. The fix for namesakes has had no independent check.
- `noteCommand` ignores `decidesMove`, and dates a command by when it is applied ([by reading](rests-check.md)).

Then waits.

- **P340.** `experiments/slow-answers.patch` passes its scenario under 48 seeds. It changes reads and proposals, and came too late for a
  whole run and an independent check, and has not run on real processes. Run `members-jitter` and `test/packets` with it first.
- `TestRaiseIsAnsweredThoughItsServerHasTurnedToAnotherMember` fails 2 seeds of 100, outside CI's four, and is untraced.
- **A large fleet that starts at once does not register,** and 1,000 servers never settled. Servers that lose grants stay awake, so an
  overloaded fleet stays overloaded. One run in six of 600 idle servers never rested. A large fleet's blackout is untested.
- At the target's counts the members' lock is the limit: `advanceTransfers` and `reads.Queue.Finish` each look at everything.
- A restart begins with 1 s of waiting. Rounds do not overlap behind a queue. A share that was cut stays down for 30 s.
- Six gatherers with one lane each beat the usual wait by 20 to 37% in four runs. Their failovers are unmeasured.
- The quiet clients' rules, as they are now, and the real surge have not been timed. All marks of P286 stay.
- The outside check and the simulator move no tenant between cells. `crowd-readers` broke promise 67 once, and is untraced.
- Three tests failed once each when starved on purpose: `TestAFailoverIsTold…`, in which two leaders log the same line,
  `TestCertificatesAndKeysRotate…` and `TestCommandsAreRefusedBefore…`.
