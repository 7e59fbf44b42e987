# Tests with real processes

Date: 2027-01-04

- **Problem.** A fault thrown at random misses a transfer that takes milliseconds, and clocks that agree hide a lost
  ceiling.
- **Choice.** Tests drive the real binary from outside. They put a group an hour ahead of the clock, and hold a transfer
  at a step by pausing the process that it waits for.
- **Deciding figure.** Of four planted bugs, one at first passed every test. It now has a test of its own.
- **Superseded in part.** Groups are now [put ahead in other ways](offsets.md#how-tests-put-a-group-ahead). Faults of
  clocks and disks use [a patched build](shell-bugs.md).

---

A transfer takes a few milliseconds, and all clocks on one machine agree. A fault thrown at
random misses the step it is meant for, and a dropped ceiling is covered up by the clock.

**What we do.** `test/` knows the product only from outside, and the binary has no hooks for it.

- Every source is first pushed an hour ahead.
- A transfer is held at a step by pausing the process that it waits for: the source's primary (sealed), the
  target's (carried), or the source of an earlier transfer (queued). The test sees the step in `tso status`, then
  strikes. Failpoints would be more exact, but would test a binary that nobody runs. We only reasoned about that.
- A full disk is `RLIMIT_FSIZE` set to zero on the running member. It needs no root, and can be undone. The error
  is `EFBIG` rather than `ENOSPC`, and comes from the write, never from the sync.

**Do they catch anything?** We planted four bugs, one at a time.

| planted | caught by |
|---|---|
| a carry does not lift the target's floor | all five transfer tests that we ran, as backward timestamps |
| a primary does not check its lease | the stalled primary, and the store with no majority |
| a carry does not wait for the fence | no test that only loads a healthy transfer; one that holds it never sees it sealed |
| a primary ignores the seal | at first, nothing |

The last one is wrong only between fence and carry, and 1,000 requests a second never showed it. So one test now
fills every member's disk at that point: leases go on, the carry cannot commit, and it can ask at leisure.

**A wrong guess: one test a core.** With the race detector, 24 tests at once on 32 shared cores starved each
other: load average 49, and clients that got nothing for seconds from a healthy cluster. Nine holds were over before
their command arrived, and one call waited 11.1 s, of which the store's restart took 6.3 s. Alone, that
test's longest wait was 5.9 s, and it kept two cores busy. Under the race detector a test now gets four cores, or all
there are; its load and its limits stayed as they were. The package then took 33 s on 30 cores, and about 3 minutes on 2.

**Ports.** A killed process must get its port back, while other clusters start in other processes. So ports come
from below the ephemeral range, in pairs: the cluster listens on the even one as a claim, and the process gets the
odd one. A lock file would do too, but would need a directory that all users share.
