# What the first changes since 0.3.0 gain, and what is left

Date: 2027-01-10. [The usual wait](usual-wait.md) has later figures for the median, and for a saturated server.

- **Problem.** With twelve servers as busy as the brief's, 0.3.0's calls waited for seconds, with no fault or with one
  starved server.
- **Choice.** Shed only floods, judge servers by their [stalls and queues](sick-servers.md), name ousted servers in
  replies, and make a request cheaper. Each has its own entry. This one has their sum, and the leads.
- **Deciding figure.** The longest wait beside a starved server fell from 2,347 ms to 85, as medians of three runs.

## Figures

`tso bench --raw --secure --members 6 --servers 12 --server-procs 1 --clients 8000 --raw-threads 14`, on a VM of 32 cores,
with the two builds in turn. Lists have every run. No run had a wrong answer, or dismissed a healthy server.

| case | figure, ms | 0.3.0 | now | aim |
|---|---|---|---|---|
| 600,000 a second, no fault | longest wait | 12,171, 5,541, 1,610 | 53, 33, 36 | 40 |
| | p99 | 10,187, 4,104, 117 | 19, 9.7, 9.3 | 8 |
| 450,000; a server is stopped for 70 ms in every 100 | longest wait | 4,414, 2,063, 2,347 | 119, 85, 84 | 100 |
| | p99 | 849, 225, 150 | 18, 7.1, 5.2 | |
| 450,000; a server is killed | longest wait | 1,459, 460, 452 | 113, 103, 59 | 60 |
| 400,000; a zone is killed | longest wait | 2,046, 2,364, 529 | 547, 504, 185 | 200 |
| 900,000, no fault | thousands answered a second | 633, 724, 741 | 916, 901, 901 | 900 |
| | p99 | 5,802, 3,063, 3,592 | 216, 15.3, 15.0 | 15 |
| | server's µs a request | 26, 21, 21 | 12.6, 12.3, 12.2 | |

The last case is of e616271e, on a quiet host. The others are of c58f42e5, on a host that withheld 15, 7 and 3% of the CPU
from 0.3.0's runs, and 10, 6 and 1% from this build's. So the third runs are the best guide, and the ratios flatter us.

**Each build used its own generator, and this build's now slows down behind a queue, as the library does.** That
alone shortens the waits of an overload. Two sets of runs came before that change, and so compare like with like:

| longest wait, ms | starved | killed | zone | 900,000 |
|---|---|---|---|---|
| 016a8e84: the shedder, the news, and part of the request path | 1,928, 847, 868 | | | |
| and a draft of the controller | 94, 83, 92 | 101, 770, 81 | 189, 169, 395 | 2,803, 1,056, 1,295 |

At e0d3ce23, with the new generator but before its shortcuts heard the news, a killed server cost 82 to 96 ms in six runs, and
a zone 281 to 358. In turn with those, 0.3.0's killed server cost 241, 41 and 238.

**The median wait may have risen,** from 1.2 or 1.3 ms to 1.5 in that last case on a quiet host. Busy servers of a small
fleet now gather their rounds, which is the likely cause. It was not tried without.

**The cost of a saturated server is not settled.** One core took 1.47 times an echo's CPU on a busy machine. Three runs of
`experiments/saturate/run.sh` on the quiet one were void. Both programs were named `tso`, which merged their rows, and every
run of four cores lost over 1,900 requests. Its few sockets probably look like a flood.

## CI

A whole run took 1,259 s from an empty build cache, and the aim is 900. Tests of real processes held 26,639 core-seconds
and used 13,915. Everything else used 15,000, half of it in scenarios. So even with no idle core it would take 910 s.
Idle clusters must get cheaper, and tests that mostly wait need fewer cores. That run had these failures of its own:

| failure | cause |
|---|---|
| `TestServerThatIsPromotedInPassingKeepsItsUrgentClaim`, seed 3 | [A late claim](../bugs/late-claims.md); mended. |
| seed 566 | [The judge counted clocks that nobody could hear](judges-of-seeded-runs.md). |
| `TestCommandsAreRefusedBeforeTheyTakeTheRoomForFailovers` | It kept its two cores 92% busy, and the store changed leaders until a command timed out. It now has four. |
| `TestGeneratedClientBehindHAProxyNeedsNoLogic` | **Not mended, and not reproduced.** One gRPC call of 8,805 ended with "server closed the stream without sending trailers". Most likely its server was killed between a reply's headers and its trailers, where HAProxy cannot retry. Nothing was changed, so it can fail again. |

A second run, of 3da36018, failed `TestOldDiskUndoesNoConfirmedCommand`. Four members of six restarted the store. Their
elections took 5 s, the first commit 3 s more, and so the call missed its 10 s. The test used 75% of its two cores, and half
a minute later the host was withholding 27% of the CPU. So it was most likely starved, and now has four cores, on which
it passed once. That mends no cause. `memory-store-overruled` shows the same: a starved bare
majority repeats its elections. Nor is it ruled out that the [longer wait for rivals](../bugs/crossed-pre-votes.md) adds to that.
Three new tests of upgrades use 80% of their two cores too. They keep two, since the two that were tried on four took longer
there: 74 s against 43, and 84 against 65, in one run each.

## Leads

For the longest wait:

- Time one generator against both builds, with `--binary`.
- Trace a killed server's 60 to 110 ms, and a zone's 185 to 550, with and without gathering in small fleets.
  That is [done](failover-timeline.md), with the lease that one stall lengthens and the large delta.
- Nine scenarios of [sickness](judging-sickness.md) miss their bars under some seeds (P286).
- The controller added 16 thresholds and removed 9. The detector's older rules are all still there.
- Two tests of `placement` went with `capacity.go`, and have no equal. A zone with a longer path now hands groups over, and a
  draft gave a server that had failed under its load 16 groups, where the old limit was 14. The second guarded against
  [P285's long waits](../bugs/starved-servers-got-groups-back.md). Port both to the controller first.
- Untried: the lease that one stall lengthens, the large delta that suspends detection, and new source ports for bad paths.
- The surge of 130% still has waits of 0.5 to 2.4 s on real processes, and at times a failover.

For recovery:

- Three failures of [the outside check](outside-check.md) have no settled cause. Two have one, and no fix: O271, and EB1, where
  a forwarder adds up one client's repeats.
- `tso-lab sim --failed-disk` found two more cases of D241. A restart of the store could void the diskless record.
- Seeds still pass with provisional members and later servers switched off.
- Seed 9640638401731, at c915053b, failed a bound on a wait that the judge counts from the fault.
- A command now waits for most servers' files, so one caller of a fleet of 100 gets ten commands a second, by design. That was
  not measured.
- Streams, claims and handovers carry no news of ousted servers. That rule, and the rules for 0.3.0's files of servers, have no
  model.
