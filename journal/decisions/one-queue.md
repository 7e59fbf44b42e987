# One queue for all of CI

Date: 2027-01-08

- **Problem.** `.ci/run` took 33 minutes on 32 cores, most of them idle. The aim was 15, with no test, seed, load or
  limit weakened.
- **Choice.** Build once, and run every job from one queue. A test of real processes gets two cores and a network of its
  own. Jobs that depend on no real clock run in the time that those tests leave idle.
- **Deciding figure.** Under the race detector, 111 tests of `test/` took 1,761 s and used 1,767 s of CPU. Each had been
  given six cores. The first run of the queue on 32 cores took 759 s, without the planted bugs that seeds catch.

---

**Where the time went.** Seven `go test` commands and the planted bugs waited their turns. `test/` ran five clusters at
once, `test/pods` and most of `test/pdclient` ran one, and many tests built `tso` for themselves.

**Why cores are pinned.** More tests on shared cores had [starved one another before](process-tests.md). A pinned test
meets nearly the same machine whatever runs beside it, so a failure in CI can be repeated on a laptop. The price is that
a test cannot borrow a third core for a burst, and that a caller which asks in a loop asks less often than on 32 cores.
The one test whose purpose is to flood the machine still gets all of it.

**The estimate.** Fifteen minutes on 32 cores is 28,800 core-seconds. These figures are from seven cores of a machine
whose other cores were busy.

| jobs | number | measured | core-seconds held, in all |
|---|---|---|---|
| tests of `test/` | 379 | 111 | 13,500 |
| other tests of real processes | 90 | all | 1,900 |
| other packages, lint, alerts and manifests | 61 | all | 1,400 |
| planted bugs that tests catch | 80 | 8 | 1,400 |
| builds, from a partly warm cache | 141 | all | 500 |
| scenarios, under four seeds | 2,361 | 593 | 2,000 |
| planted bugs that scenarios catch | 102 | 8 | 1,650 |
| models | 188 | 32 | 800 |
| seeds 1 to 2,000, and one at full size | 2 | 200 seeds, and that one | 600 |
| planted bugs that seeds catch | 43 | a guess, for a fresh `seeds.txt` | 1,000 |
| total | | | 24,750 |

Cores also stand idle during the first builds, and while the last three jobs take the whole machine in turn. We put that
at 3,500, which left no margin.

**Idle time.** Tests use about half of what they hold. So scenarios, models and the bugs that scenarios catch, 4,450
core-seconds, now run under `SCHED_IDLE` on any core, where any thread of a test displaces them. By the estimate that
saves 140 s. Only one runs for every four cores, since two virtual cores may share a real one.

**What failed on two cores.**

- Chaos starved its store, and gets four or six.
- Tests of the transport and of the API waited for seconds, with their cores idle. Each socket's reader keeps one of
  Go's processors. A real process raises `GOMAXPROCS` for that, and these tests had never needed to.
- `go list` with an import path as its pattern fetches modules that no build needs, and a test's namespace has no way
  out. The test of imports now names directories. For the same reason, the tests that build a kept release find only the
  modules that are already in the cache. Today that release needs the same ones as this build.

**Idle time is idle only within a scheduling group.** In one run, a call waited 39.6 s while a store of six rolled from
the released build. We suspected the mix of builds. But that test used 156 s of CPU in 147 s, where it takes 1.6 cores of
two, and a roll takes 2.0 to 2.4 of four. Other work was running on the machine, meant to be under `chrt -i 0`. With
`kernel.sched_autogroup_enabled`, Linux first shares a core equally among the groups that `setsid` makes.

| run, with the race detector | cores that it got | longest wait |
|---|---|---|
| the test on two cores | 1.6 | 0.45 s |
| beside four `SCHED_IDLE` loops for 40 s, in its own group | 1.5 | 0.43 s |
| beside the same loops, each in another group | 0.3 meanwhile | 40.0 s |
| one roll of the members on four cores, released to new | 2.1 | 0.10 s |
| on one core, released to new | 1 | 103 s |
| on one core, new to new | 1 | 74 s |
| on one core, released to released | 1 | 15 s |

So it needs no mix of builds, and it ends with the starvation. Each row is one run, so the last three do not settle
whether the new build bears starvation worse. The test now gets four cores. Run nothing else beside the suite.

**Stale seeds cost most.** After changes to the store, twelve of the 43 bugs that seeds must catch outlived their first
49 runs. A run takes about 0.2 s, so a bug that survives all 31,000 takes the whole machine for over three minutes.

**The short tests.** `./test.sh` passed in 825 s on two cores, as an ordinary user with an empty build cache. `test/`
took 517 s, and the simulator 469 s beside it. That is far above the [five minutes](quick-tests.md) that it once took.

**What we left.** Each planted bug now runs its tests without the bug too, where one run had served all. A test binary
under the race detector sleeps for a second as it exits, which holds 900 core-seconds in all. We kept that second, since
a race among leftover goroutines can show in it.

**Nothing was dropped.** We listed what the old scripts' commands select, with `go test -list`, and compared it with
`./test.sh --long -all -list`. Both gave the same 4,216 tests, searches and bugs, each under the same seed and the same
setting of the race detector. The suite's eleven other lines are the old scripts' remaining commands.

## Tests that fail by chance, and the longest jobs

Date: 2027-01-10. A run now takes 22 minutes, and **the aim of 15 is missed.** Jobs use 30,600 core-seconds and hold 40,900, and
15 minutes are 28,800. So no order of the queue can reach it, and to share cores would make tests fail by chance.

- The tests of the client's core have one goroutine, and now run without the race detector: about 45 s, against 314.
- The two longest tests of releases run two or three clusters at once, on four and six cores. On three cores they took 113
  and 214 s, against 209 and 226 on two. They were not timed on their own shares.

To find tests that fail by chance, a real-time process took 20 to 30% of each of two cores, in bursts of up to 0.2 s, beside
what the host took. 46 tests of real processes ran so once each: those that expect no change or count primaries, and new ones.
New tests of the client and of the shells ran four or five times, and none failed.

| failure | cause | what was done |
|---|---|---|
| `TestStoresEmptyACellThoughLeadersAndWholeCellsDie`, also with no such process | It asserted a speed, with two clusters on two cores. | It waits for each step, on four cores. |
| `TestReleasedCommandsAndThisBuildsReadTheSameFromEitherStore`, in 2 of 3 new stores, with two clusters on three cores | One slow call makes a slowdown, which only this build prints. | Slowdowns are left out of the comparison. |
| `TestAFailoverIsToldInTheLogTheStatusAndTheMetrics` | The leader changed within 0.2 s of the failover, and both leaders logged its end. | Nothing. |
| `TestCertificatesAndKeysRotateUnderLoadWithNoError` | Its cluster needed 11 of the certificates' 12 s to start. CI gives it four cores. | Nothing. |
| `TestCommandsAreRefusedBeforeTheyTakeTheRoomForFailovers` | Elections outlasted a command's 3 s. CI gives it four cores. | Nothing. |

**A wrong guess** was that the control of sick servers would upset tests under a fixed lease. Under one of 3 s, 274 pauses of up
to 0.9 s cost no failover. Pauses that followed each other within 0.2 s cut servers' shares, and those 1 s apart did not.
