# A request costs little more than its packets

Date: 2027-01-10. [The usual wait](usual-wait.md) supersedes its gathering in small fleets.

- **Problem.** A saturated server spent twice an echo's CPU on a request: 9.2 µs, of which the kernel took 4.7. Twelve
  cores collapsed at 900,000 requests a second, which echoes carry with ease.
- **Choice.** Six small changes, and one draw of a nonce for a batch. None adds a way for values to leave: each request
  still passes every check in `issue`. A faster path for whole runs of requests was built, and left out.
- **Deciding figure.** An answer costs 1.47 times an echo, from 1.95, and the path that was left out cost 1.51 in the
  same runs. **That misses the aim of 1.3,** which the sketch had reached in an hour when the kernel was slower.

---

[experiments/saturate](../../experiments/saturate) keeps a fixed number of requests in flight, from 8,000 clients under
TLS, for 40,000 tenants by Zipf's law. All figures are from a few cores of a VM whose others were busy. One build varied
by 15% there, and an echo took from 2.4 to 4.7 µs from one hour to the next, so only figures in one table compare.

## Where the time went

| µs an answer, from profiles scaled to the kernel's 4.7 | 0.3.0 | the first sketch of all six |
|---|---|---|
| kernel: receive and reply (the roofline, and an echo's cost) | 4.7 | 4.7 |
| find the session, decrypt, encrypt: half was cache misses | 1.46 | 0.43 |
| core: take, park, confirm, count | 1.32 | 0.17 |
| rounds | 0.90 | 0.22 |
| Go's timers and scheduler | 0.36 | 0.09 |
| parse, prefetch, encode, the rest | 0.47 | 0.48 |
| **all** | **9.2** | **6.1** |

The sketch served 153,000 a second on one core and 548,000 on four, where 0.3.0 served 98,000 and 334,000, and an echo
199,000 and 740,000. Waiting for the core's lock was 0.5% of its profile, so a server keeps one lock.

## Each change by itself

Each sketch alone, on 0.3.0, as the median of four runs. Without any it was 9.7 µs, and with all 6.2. Single changes are
within the noise, so the stages above are the better guide.

| change | what it does | µs |
|---|---|---|
| runs, since replaced by standings | finds a tenant in a flat table, and parks a turn's requests as one record | 9.0 |
| sessions | prefetches a batch's sessions and keys, and again before sealing | 9.0 |
| gather | gathers rounds in a small fleet too, and rests 0.15 ms, not 0.35 | 9.1 |
| timer | the first reader is the core's timer | 9.3 |
| backlog | early rounds are 2 ms apart while the socket has a backlog | 9.3 |
| garbage | rounds allocate nothing; it is for the tail, and this figure is noise | 8.4 |

The commits, each on top of the last, in five turns on one core. The machine's speed changed by half between turns.

| µs an answer | before | sessions | standings | backlog | gather | timer | garbage | nonces | the sketch | echo |
|---|---|---|---|---|---|---|---|---|---|---|
| least | 4.21 | 3.76 | 3.92 | 3.45 | 3.48 | 3.57 | 3.19 | 3.02 | 2.97 | 2.09 |
| mean | 5.08 | 5.11 | 4.93 | 4.46 | 4.83 | 4.45 | 4.40 | 3.83 | 3.93 | 2.60 |
| most | 6.86 | 6.39 | 5.31 | 5.21 | 5.72 | 5.34 | 5.42 | 5.19 | 5.18 | 3.33 |

**Prefetching** is the only new use of `unsafe` and assembly: one loop of five instructions, for amd64. It was
[turned down before](wake-ups.md), at 2% of a profile. With 8,000 clients it takes the sessions' stage from 1.46 µs to 0.43,
though the prefetches themselves are 5% of the profile. No arm64 machine was at hand, so there it does nothing.

**Nonces.** Drawing 96 bits from the kernel and the processor took 4.3% of the profile, and encrypting a reply 3.3%.
[Snapshots](snapshots.md) forbid a lasting counter, and drawing ahead. But all of a batch's replies are settled before
the first is sealed, so a copy that resumes in the middle seals the same bytes under the same nonces. A batch now draws
once, and counts on.

**Gathering is a trade.** With two servers at 40,000 a second, the sketch cost servers 11.0 to 11.7 µs, against 16.7 to
18.4 and an echo's 8.4. The store's cost rose from 14 to 20. Its median wait was 0.52 to 0.66 ms, and direct rounds with
the same rest gave 0.37 ms for 21 µs, in one run. The sketch gathered always. Here a server of a small fleet gathers only
above 10,000 requests a second, so that a quiet one keeps the shorter path. That rate was reasoned, and not tuned.

**Garbage.** In a trace of 0.3.0 at 40,000 a second, the slowest 1% met the collector (58%), Go's scheduler (20%), and
the second's report and raise (10%). With the sketch no collection showed, but p99 only fell from 2.4 ms to 1.9, since
the host withheld the CPU.

## Below saturation

One server of one core under `tso bench --raw --secure`, with 8,000 clients and six members. These are single runs, and
the second build also has other changes than these.

| | median, ms | p99, ms | server's µs | store's µs |
|---|---|---|---|---|
| 0.3.0 at 90,000 a second | 0.62 | 1.3 | 8.1 | 6.7 |
| this build, twice | 0.37, 0.37 | 1.0, 3.2 | 6.2, 6.3 | 9.9, 9.8 |
| this build at 150,000 | 1.3 | 14 | 5.7 | 3.9 |

**The store pays more,** for more rounds and their bundles. At 90,000 the server's core is 56% busy. Two thirds of that is
system calls, and half is sending.

## Standings, and not runs

[The sketch](../../experiments/request-cost/runs.patch) let a turn's plain requests take values and leave as one run. That
was a second place that issued, with its own copy of the checks, and a rule that runs dissolve before any change. A bug
that was planted in it, a run that left on the wrong round, survived 300 seeds. It counted a run as one wait, no
tenant's wait at all, and a dissolved request twice.

Its gain came mostly from the flat table and its prefetch, and little from skipping checks, which read memory that is
already in the cache. So only the table was kept, as `standing.go`. The other costs of parking went too: requests are
counted by tenant only once 8,192 are parked, below which every tenant has room, and the histogram of waits needs no
atomic operations. The table also serves forwarded, limited and HTTP requests, which runs did not.

**The price is about 5% of a saturated core.** The core takes 9.4% of the profile, and with runs it took about 4%. The
nonces win back 4%. The one new rule is that a change voids the table. It has a model, four planted bugs, and an
assertion that checks one entry at each tick.

## What failed

| tried | result |
|---|---|
| [offers count as renewals](../../experiments/request-cost/beats.patch) | 16 servers at 1,625 a second each: 84 to 89 µs, against 80 to 91. Renewals only became bundles |
| a tenth of the renewals, by `--lease 3s` | 80 to 86 µs on the same load: wake-ups cost more than renewals do |
| [huge pages](../../experiments/request-cost/huge-pages.patch) | 9.6 µs, against 9.7 |
| [no rest for a quiet reader](../../experiments/request-cost/quiet-rest.patch) | nothing clear |
| [io_uring and AF_XDP](../../experiments/bypass) | a bare echo over veth: sockets 8.9 to 10.4 µs, io_uring 9.3 to 11.0, AF_XDP 2.7 to 5.1. AF_XDP needs privileges and its own routing |

## What is left above the roofline

As parts of a saturated core's profile, where the kernel has 66%:

- AES-GCM takes 7%, and prefetching 5%. Go's cipher has about 750 bytes for a key, a third of which it never reads.
- The core takes 9%, spread thinly. A reply is copied three times between the core and its datagram.
- Any change of the view voided every standing, until [later](#standings-outlive-other-groups-deltas).
- The kernel's part is mostly in sending, one datagram for each client.

## Standings outlive other groups' deltas

Added on 2027-01-10. A delta that names only groups and tenants, as a creation's does, now voids only their standings, and those
of other servers' tenants. With a delta after every 256 lookups of 4,096 among a million tenants, a lookup took 92 ns, against
200 to 219 (`BenchmarkStandingsBesideDeltas`). That is 2% of a saturated core with warm caches. It was not timed in a cluster.
