# Loosened tests, and what the judges excuse

Date: 2027-01-06

- **Problem.** The review found tests whose limits had been widened after a failure, and listed every case in which a
  judge lets a run off. Either can hide a broken promise.
- **Choice.** Each strict form was put back and run. Where it failed and a promise was at stake, the oracle was mended.
  What stays is argued below.
- **Deciding figure.** One strict test showed [a bug](../bugs/slow-return-from-a-second-store.md), and the stricter judge
  [another](../bugs/uneven-grants-hid-a-useless-primary.md).

## Tests

| test | how it was loosened | now |
|---|---|---|
| Three stories of a restart under a wrong clock, in `clock_test.go` | A day's error became 3 or 5 s, and a tied vote of the servers got two more minutes | The strict forms hold for four and six members: `even_clocks_test.go`. See below for three |
| `TestServersThatHaveLeftASecondStoreAreNotWonBack` | 1 s more to leave | Strict again, and at four moments instead of one |
| `TestServerWith120PrimariesDies` | A lease of 3 s | The default lease again. One check is a test of its own; see below |
| `TestLargeFleetDoesNotFloodTheStore` | 20,200 renewals a second became 30,200, and it measured only the longest lease | It measures the shortest. The limit stays |
| `TestStaleRedirectIsNotFollowed` | 50 ms became 200 | 50 ms to ask again, and it still watches for 200 |
| `TestClientThatReachesOnlyThePrimaryGoesPastEveryForwarder` | 100 ms became 150 | 100 ms |
| The outside check | Slow callers were not judged, nor HTTP and gRPC under several faults | All are judged, with timeouts of 1 s and 3 s |

These stay as they are:

- **Three members with `--trust-clocks` wait out a doubt.** Two disks and two clocks that differ look the same whether
  the slow clock or the fast one is wrong. In the first case an answer now can go back; in the second, following the
  fast clock can make a later one go back. That is a [known issue](../bugs/old-disk-lost-entries.md) with a test of its own.
- **Three tests count each server's primaries under a lease of 3 s:** `TestInitSpreadsGroupsEvenlyAndAcrossZones`,
  `TestRebalanceWorksWhileTheBalancerIsPaused` and `TestDeadServers120PrimariesAreSpreadOverTheSurvivors`. Under a lease
  of 30 ms a stall of the test's machine rightly moves groups, and [changes the counts](busy-machines.md). No promise
  is about those counts.
- **The flood of forwarded requests runs alone,** and with a lease of 1 s under the race detector. It demands that no
  lease is lost, which is not promised and which no process can do without CPU. Its long waits on starved cores were
  [a bug of the shedder](../bugs/starved-shedder.md), whose tests need no real clock.
- **30,000 routine renewals a second** is a choice of speed, which [shortened a large fleet's leases](lease-cost.md).
  What protects a member is the limit of 40,000 on all renewals, which is half of what it can answer.
- **No stream's caller in the outside check keeps to a route's first server.** The API tells it to try the others, and
  nothing can serve a caller that talks only to a machine that it cannot reach.

## The simulator's judge

These excuses are gone:

- **A link counted as broken if it added over a tenth of the lease,** which is 3 ms under the shortest. A late round has
  confirmed requests since [the slow store](../bugs/slow-store.md) was mended. Now 25 ms must be borne under any lease, and
  the runs with sluggish links have that much.
- **Any tenant that a command had named could be called unknown** at a moment when the judge had skipped entries. Now
  only one can that an operator has asked to delete. So can any named tenant if those entries
  include a restart that may have lost its creation, but no longer for the rest of that run.
- Earlier fixes had removed others. One old disk excuses no lost command, and a restart excuses no loss of what was
  written after it. Clocks freeze freely. `ErrWrongCluster` fails a run. Advances are forced, and memory is restored.

Each of these is a [known issue](../../docs/known-issues.md). A test that is expected to fail shows it without the
excuse. The seeds keep the excuse, since they would otherwise stop at the known issue and find nothing else.

| excused, or never drawn | why no design does better |
|---|---|
| A call that a second store may have answered; a command that two forgotten disks undo | Nothing in reach remembers, so the processes see just what they would see if nothing had been forgotten |
| All disks forget; an advance whose every copy may be lost; a lost restore; an old disk with a false `--destroyed` or two slow clocks, in a store with a flag | The same |
| No service while the members in reach cannot vouch for the log, wait out their clocks, or have suspended a tenant | An answer could be wrong, and the first three promises come before the fourth |
| No service for a client that knows no member in reach | It has no address to ask. The README has the case that could be narrowed |

Two more are known issues that are not fixed yet: blocked TCP counts as a broken link, and a caller's deadline is never
below 100 ms and the delay of its links.

The rest hide no broken promise:

- **A witness counts after 1 s in reach.** No member can act on a message that has not arrived, and links may lose some.
  It matters only once several disks have forgotten. An overruled witness is the operator's choice.
- **Two clocks that are fast at once may drag timestamps.** Promise 9 is about one. Two of four cannot be told from two
  slow ones.
- **Replicas' histories of events are compared at every 16th entry.** They are kept for longer than that, so a
  difference is still there to be found.
- **The same machines must be in reach for all 10 s.** Otherwise a majority could change faster than a message travels.
- **A link may lose 2% and add 25 ms, and a sync 100 ms.** Some limit is needed, since no design keeps the 10 s at any
  delay. The outside check excuses no loss, delay or slow disk, and worse paths have tests of their own.
- **A process that is not a member may exit,** but only if another cluster has most of its addresses.

The simulator has no HTTP, gRPC, TLS or sockets. The outside check has them all.

## Chaos

Its HTTP caller now waits 1 s, as the API advises, instead of 500 ms. Its judge still counts a fault's victim as wholly
out of reach, and it has no wrong clocks, power cuts or TiKV client. The outside check has those, and judges each link
by itself, so a second copy of that work in chaos would find nothing more.
