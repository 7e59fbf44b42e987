# The roofline of a request

Date: 2027-01-08

- **Problem.** With 60 servers and 8,000 clients under TLS, a call took 5.7 ms on loopback, where an echo took about
  0.5. A request cost a server three times what it cost an echo. Nobody knew how much of that the machine demands.
- **Choice.** Measure the floors, and judge the request path against them: two round trips for a wait, and 7 µs of a
  server's CPU for a request in a datagram of its own.
- **Deciding figure.** A busy server spends 20 µs on a request, and a lightly loaded one 82. Its core takes 6.5 of the
  82. Most of the rest is sleeping, waking and renewals.

---

The figures are of commit bb304fd4, on loopback. Unless 32 cores are named, they are from 8 cores of a busy EPYC VM, in
runs of 1 to 3 s. One build varies by 15% between runs, and up to twofold when saturated, so trust the ratios.

## Floors

**A wait is at least two round trips:** from the client to the primary, and from there to a majority of the store.
Standbys cannot confirm in the store's place. A majority of the store and one standby may replace a primary. If that
standby is then restored from a snapshot, no server knows of the successor, and an answer that asks only servers goes
back.

**A datagram in and out costs about 7 µs,** however the socket is read.

| a bare echo's CPU for a datagram, µs | saturated | 50,000/s | 5,000/s |
|---|---|---|---|
| Go's poller | 9.6, 9.1, 7.9 | 14, 15, 14 | 50, 46, 51 |
| blocking `recvfrom` | 7.2, 6.8, 6.7 | | |
| blocking `recvmmsg` and `sendmmsg` | 5.8, 7.6, 7.3 | 9.7, 9.6, 8.7 | 26, 26, 26 |
| the same, with connected clients | 6.9, 7.7, 7.2 | | |
| the same, spinning for 50 µs | | 18, 18, 18 | 56, 56, 57 |
| io_uring, multishot | 9.2, 5.8, 9.0 | 10, 11, 10 | 27, 26, 25 |
| segmentation offload, 16 datagrams to one peer | 0.44, 0.48, 0.53 | | |

The last row needs a single peer, so independent clients cannot use it. Only fuller datagrams go below 7 µs a request.

**Waking a thread on another core** costs about 19 µs there, and 17 µs to the sender. One caller's round trip to an echo
took 76 to 81 µs if both ends slept, 15 on one core, and 10 if both spun.

**One machine cannot run the peak.** A spinning generator needs 6.5 µs a request, so 3 million independent requests a
second need 40 cores with no oracle at all. 32 cores stop near 2.4 million.

## The budget

This is one `perf` profile of 5 servers and 500 clients at 25,000 requests a second, with renewals paced as for 20
servers. A request made 5 datagrams and 4.5 context switches.

| µs a request | client and generator | servers | store |
|---|---|---|---|
| Go's scheduler: futex, epoll, spinning | 36.6 | 9.8 | 3.5 |
| sleeping and resuming in a read | | 14.8 | 9.4 |
| waking the receiver | 9.5 | 9.4 | 7.0 |
| sending renewals or grants | | 10.0 | 9.9 |
| sending requests or replies | 10.3 | 6.7 | 0.6 |
| receiving | 4.2 | 7.7 | 4.9 |
| the core | 8.6 | 6.5 | 2.0 |
| the shell, the clock and entropy | 11.8 | 9.4 | 4.7 |
| allocation, and reflection in `msg/layout.go` | 0.5 | 7.7 | 3.5 |
| the generator, and growing stacks | 7.5 | | |
| **all, with the rest** | **89** | **82** | **46** |

The first column is why the benchmark has [a raw generator](raw-generator.md).

## What is left above the floors

| | floor | measured | cause |
|---|---|---|---|
| median wait with 3, 60 and 201 servers on 32 cores, ms | an echo's 0.5, and one more round trip | 1.6, 3.3, 6.0 | All servers share 40,000 renewals a second, so a server's rounds are *servers* / 40,000 s apart. |
| a server's CPU at 50,000/s, µs | 9.6 | 20 | The core, the shell, renewals and garbage. |
| the same at 5,000/s | 26 | 82 | A round, and its wake-ups, for every few requests. |
| requests a second on one core | 140,000 | 76,000 to 86,000 | As for the CPU. |
| the same on four cores | 560,000 | 167,000 to 171,000 | A request holds the server's one lock for about 2.5 µs. |
| renewals a second for a member | 150,000 with one reader, 400,000 with three | 40,000 | The pacer allows no more. |

The pacer's pause of 16 ms is also a cliff. On one core at 50,000 a second, just after a burst, the median was 11, 12
and 15 ms, and without the pause 1.2, 2.2 and 1.6. The pause protects against overload, so it cannot simply be removed.

## What each sketch gained by itself

**None of these is in the product.** They were not run under chaos, overload or the tests with real processes.

| sketch | figure | before | after | verdict |
|---|---|---|---|---|
| One thread reads grants and requests, and requests only when a round can begin | server µs at 5,000/s | 92, 90, 90 | 78, 76, 74 | a gain; it delays redirects by up to 2 ms |
| | at 50,000/s | 20, 19, 20 | 16, 17, 17 | |
| Early rounds go to three members of four | server µs, unpaced | 105, 108, 103 | 82, 88, 92 | a gain; one lost datagram stalls a round |
| | store µs | 80, 81, 78 | 64, 67, 70 | |
| No pacer | median, ms | 1.8, 1.8, 2.0 | 0.48, 0.93, 0.70 | a gain, for 25% more server CPU |
| Two rounds in flight | median, ms | 0.57, 0.79, 0.85 | 0.79, 0.74, 0.81 | none while paced |
| | unpaced, µs | 282, 304, 256 | 174, 224, 222 | a gain |
| Three readers of renewals | thousands a second | 144, 143, 157 | 399, 393, 404 | needed only without the pacer |
| No reflection, and less garbage | the same | 144, 143, 157 | 164, 163, 168 | a small gain |
| Replies by `sendmmsg` | server µs | 65, 86, 90 | 75, 82, 82 | within noise |
| A round begins after a batch | the same | 65, 86, 90 | 77, 76, 86 | within noise |
| Cached map lookups | the same | 65, 86, 90 | 81, 87, 83 | within noise |
| Spinning readers | one caller's median, µs | 318, 340, 365 | 124, 118, 146 | a loss unless each has a core |
| One caller begins all waiting calls | one client, thousands a second | 479, 397, 479 | 719, 1,223, 931 | a gain |
| The caller reads its own reply | client µs | 167, 149, 131 | 126, 120, 137 | none under load; it hung a test |
| The generator reuses goroutines | client µs | 84, 99, 102 | 93, 93, 93 | within noise |

The best of them together, with the pacer kept, took a busy server from 20 µs to 14, one core from about 80,000 requests
a second to 113,000, and four cores from 167,000 to about 250,000. So small changes close about half of the gap in CPU.
The wait needs more renewals a second, and four cores need more than one lock.
