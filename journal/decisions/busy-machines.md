# Two tests that failed on busy machines

Date: 2027-01-05

- **Problem.** A review found that the test of a flood of forwarded requests had gone from a 1 s lease to 3 s under the
  race detector, and that a failure of `TestServerWith120PrimariesDies` had never been traced. Each hid a fault of the
  product.
- **Choice.** The readers of clients' datagrams queue among themselves before they wait for the core's lock. And in
  choosing successors, the store's leader passes over a delayed server for its present lease, not for the longest
  possible.
- **Deciding figure.** The flood then cost no 1 s lease in 25 runs, against 4 of 12. The other test failed no run of 30,
  against 4. All runs were on four cores of a busy machine, so the counts are rough.

---

## The flood

Renewals and grants waited for the core's lock behind one batch from each reader, for up to 230 ms with four readers. A server with many cores has 16.
Cells are the runs that failed. The first column adds four busy loops.

| | default lease, 4 readers | the same, race detector | 1 s lease, 16 readers, race detector |
|---|---|---|---|
| before | 6 of 17 | 11 of 11 | 4 of 12 |
| readers never spin for the lock | 3 of 4 | 3 of 3 | |
| whoever holds the lock runs an overdue timer | 4 of 6 | 3 of 4 | |
| and also counts the grants that wait | 2 of 6 | 0 of 4 | 4 of 4 |
| **readers queue among themselves** | 1 of 6 | 3 of 4 | **0 of 25** |

We guessed that the garbage collector was to blame, but with `GOGC=2000` one run of five still failed.
The fourth row keeps leases best, but leaves forwarded requests behind the readers. In the one failure of that row's build that we read, which had 4 readers and eight busy loops, no lease was lost: a standby took its flooded primary
for cut off, and claimed its groups.

**The price.** Forwarded requests get more turns and readers fewer, so with 16 readers the longest call took 5.8 to 6.8 s, and not 4.4 to 5.5. A batch takes one more lock; the peak was not measured again.

**What is left.** No order at the lock keeps a 250 ms lease on cores with several runnable threads each, where a timer alone fired up to 225 ms late.
Without the race detector the test still demands the default lease, so there it needs a machine with cores to spare.

## The 120 primaries

In the failures, one survivor inherited no group. A trace showed why: the survivor had missed half a lease of renewals 115 ms earlier, and its lease was 49 ms.
The leader chooses such a server last "for a lease", but the code still read the catalog's length, which became the 250 ms cap when leases began to adapt.
A delay within the last lease still has that effect, by design, so the unchanged test can still fail on a starved machine.

## Four cores

`./test.sh --long` took 25 minutes, of which `test/` took 19, and no test failed. Its 200 tests ran one at a time. Three that we profiled kept 1.25 cores busy, a third of that
in starting commands. We did not try two at once, which has [starved clusters before](process-tests.md); the script's timeout grew instead.

**Not mended.** In a second full run `TestChaosUnderTLS` failed: after every process had restarted, an HTTP call waited 23 s. Beside 16 busy loops it fails before these changes and after them (11 s and 18 s, one run each).
The cluster was back within seconds, and logged abandoned handshakes to the end. We infer that the calls which piled up kept the cores saturated: each try makes two new TLS connections,
gives each 500 ms, and is repeated after 100 ms with no backoff.
