# Bugs in shells

Date: 2027-01-04

- **Problem.** Tests missed bugs in the *shells*, the code that does I/O. The simulator replaces that code, and real
  processes never lost unsynced writes or had frozen clocks.
- **Choice.** For tests, a patched build redirects every sync and clock reading, so that the power can fail and clocks
  can freeze. The product is unchanged.
- **Deciding figure.** Seven of twelve planted bugs had passed CI, and now none does. Of fourteen more, written by
  someone who had seen no test, six were caught at first sight.
- **Superseded in part.** Chaos has since [left the shipped binary](layout.md#the-decision), so the reason in the last
  section no longer holds.

---

## The problem

A review planted twelve bugs by hand, and seven passed all of CI: no fsync, a restarted member that forgets its promises, a restart
that waits out too short a lease, and four ways of skipping confirmation. The simulator could not see five of them, because it
replaces the shells. The tests with real processes could not see them either. SIGKILL loses nothing that is in the kernel's cache, so
fsync made no difference; and SIGSTOP does not stop a clock, so a primary always knew that its lease was over, confirmed or not.

## Where the faults go

The faults must need no root, stay out of the shipped binary, and lie below the code under test. We built only the last of these
options. The reasons against the others are reasoning, not experiments.

| option | against it |
|---|---|
| interfaces for the clock and the file system, with a build tag | The real implementation is then the one piece that no fault reaches, and it is the piece that calls fsync |
| FUSE, or seccomp notifications | Containers often forbid them, and seccomp does not see the clock readings that Go makes without a system call |
| an overlay on Go's `time` and `syscall` | Everything would be compiled again, and Go refuses to overlay a toolchain that it downloaded |
| **an overlay on our own sources** | It knows calls by their spelling. But a sync that it misses is forgotten, and a clock that it misses does not freeze; tests fail on both |

So `internal/lab/faulty` parses the product, and redirects each `Sync`, `time.Now` and `clock_gettime`. The product did not change.
A sync copies the file, or the directory's listing, aside, and a power cut rebuilds the disk from those copies. It does not model
torn sectors, which the tests of the log's format and the simulator cover, nor a kernel that drops dirty pages after a failed sync.

A whole cluster can notice only some missing syncs, because a member that rejoins replaces its log. So the log and the backup are
also tested alone, with a power cut before every sync. Removing any one of their syncs is a planted bug.

A frozen clock is also what takes luck out of these tests. A primary whose clock stands still believes in its lease for as long as the
test needs, and the test checks that it does. A store that restarts while all clocks stand still has the whole lease left to honour,
however slowly its processes start.

## Fourteen bugs written blind

Once the tests caught the twelve, we tried fourteen more, written by someone who had not seen any test. **The tests caught six at first
sight, and missed eight.** Only one of the six needed the new disk.

We planted all fourteen together, and ran every package's tests but the simulator's, which runs no shell. Where a failure could have had
several causes, we planted the suspects singly. Seven of the misses were then planted together, and passed again under the race
detector. The eighth, the short counter, passed the tests with TiKV's client when planted alone.

| bug | at first sight |
|---|---|
| a stream's reply loses its cluster | caught by a unit test |
| a server's certificate is good at any port of its host | caught by a unit test |
| the directory is synced before the rename | caught by the new power cuts |
| a failed append moves the end of the log | caught by real processes with full disks. The unit test missed it: its entry was all zeros, and so is a gap |
| a deposed leader confirms the commands that it holds | caught by real processes with full disks |
| callers share reply channels | caught by both chaos tests: one saw a backward timestamp, and the other a server that hung |
| a cancelled call leaves its wake-up to the next | **missed** |
| a request that waits for a ticket takes a later one's ID | **missed** |
| a server without a store says that a tenant is unknown | **missed** |
| TiKV's client gets 16 bits of the counter | **missed** |
| incarnations are drawn from the process ID | **missed**. We moved it to where the generator had meanwhile gone |
| a backup of an old disk is dated now | **missed** |
| a backup that was cut short replaces the last | **missed** |
| `--strict` does not reach the core | **missed** |

All fourteen are now planted, each with a test that meets it on purpose; chaos is too much a matter of chance to be named. But those
tests were written with the bugs in view, so six of fourteen remains our only measure of the next unknown bug. None of the misses was
about clocks or syncs. They were in plumbing that no fault reaches: a flag, a conversion, an error path, a race a few instructions wide.

## Wrong guesses

- To test `WithConfirmedRequests`, we first stepped the primary's clock ahead, to hide its freeze from a client inside the test. That
  caught the bug until the client learned to distrust a clock that gains, and then the planted bug survived. The client now runs as a
  process (`test/asker`) on the primary's own machine, and freezes with it.
- We expected a server that restarts with the same incarnation to be seen issuing as it. It was not, probably because the store notices
  that its renewals have gone back. The test now reads the first message of each run.
- The test of PD's ranges did not fail under its bug, but hung. A hang does not count as a catch.

## Not done

`tso chaos` has no clock faults or power cuts. It is part of the shipped binary, which must not hold `internal/lab/faulty`.
