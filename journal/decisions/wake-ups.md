# Callers wake each other, and what is left of a server's tail

Date: 2027-01-08

- **Problem.** On 32 idle cores, blocking callers of the libraries had 62 to 69% of the Go client's rate, and a flood
  of unknown tenants held up an agent's other callers for 0.5 s. With three servers, p99 was five times an echo's.
- **Choice.** Woken callers wake the next ones. Tenants with a route take turns with those without. A server leaves
  less garbage.
- **Deciding figure.** Blocking callers have 74 to 87% of Go's rate, and the flood costs others 50 ms at most. **A
  server still misses its aims** for p99, CPU and capacity.

---

Figures are from 32 idle cores of a VM, on loopback, in runs of 1.5 to 3 s, unless they say otherwise.

## Libraries

One thread woke all 64 callers, which took about as long as their calls. Now each woken caller wakes two more. The
thread goes on waking too, so no caller depends on one that is slow to run. Java gained nothing until its callers also
spun briefly for the lock, presumably because each that parked there was woken only once the one before had run.

| percent of Go's rate | C | Rust | Java |
|---|---|---|---|
| before | 66, 66, 67 | 62, 65, 69 | 62, 62, 67 |
| callers wake callers; the host withheld CPU in the second run | 84, 74, 86 | 84, 74, 87 | 60, 62, 59 |
| and spin for the lock | | | 78, 79, 80 |

## The Go client

| million calls a second | 1,000 callers, one tenant | 4,000 | 4,000, a working set of 100 |
|---|---|---|---|
| before | 0.67, 0.53, 0.66 | 0.96, 0.78, 1.09 | 0.63, 0.50, 0.68 |
| a large batch is woken on several cores | 0.63, 0.47, 0.56 | 1.02, 0.71, 0.97 | 0.78, 0.63, 0.75 |
| and no call races a reply for the lock, and lists are reused | 0.64, 0.65, 0.61 | 1.07, 1.01, 1.06 | 0.90, 0.92, 0.89 |

The last row is of a later series. Only the last column clearly gained. We had guessed that the reader's wake-ups, and
then the lock, kept 1,000 callers at 1.4 ms a call. Neither did, and the cause is not found.

## Unknown tenants

Eight connections kept 32,000 made-up tenants in the queue to one server, and an honest call stood behind them all.
They also filled the cache of routes, which was then emptied. Now the two kinds of tenant alternate, and those without a
route are evicted first. Strict priority would let a valid flood starve first calls. On four busy cores the longest wait
fell from 649 and 506 ms to 46 and 50. A tenant's first call still stands behind the flood.

## A server's tail

Three servers at 40,000 requests a second each, six members, TLS. This is the one round of three in which the host
withheld no CPU.

| | median, ms | p99 | CPU a request, µs |
|---|---|---|---|
| an echo | 0.16 | 0.43 | 9.9 |
| as it was | 0.84 | 2.37 | 17.8 |
| no collector | 0.88 | 2.51 | 19.1 |
| no collector, and no reports of load | 1.01 | 2.61 | 22.8 |
| no collector, and no gathering | 0.72 | 1.98 | 18.6 |
| no collector, and rounds go to all members | 0.72 | 1.54 | 18.9 |

So the collector and the ticks were wrong guesses. A round that asks a bare majority waits for its slowest wake-up, and
rounds now go to all. A later series has that, grants that are decoded in place, and reports that are encoded once:

| | median, ms | p99 | CPU a request, µs |
|---|---|---|---|
| an echo | 0.17, 0.16, 0.15 | 0.46, 0.38, 0.37 | 10.1, 9.3, 9.3 |
| **gathering for 0.35 ms** | 0.82, 0.69, 0.75 | 2.76, 1.44, 1.80 | 21.1, 18.6, 20.0 |
| no gathering | 0.72, 0.55, 0.53 | 2.07, 1.39, 1.32 | 22.5, 22.6, 22.1 |

The aims for p99 and for CPU pull against each other, since a shorter wait takes more rounds. Neither row meets either.
Gathering stays until a server near its capacity has been timed without it.

## Capacity

| offered | median, ms | p99 | CPU a request, µs |
|---|---|---|---|
| 120,000 a second to one core | 7.7, 0.98, 7.5 | 738, 8.4, 682 | 8.4, 8.1, 8.5 |
| 380,000 to four | 31, 44, 22 | 654, 738, 469 | 9.6, 9.5, 9.6 |
| a million for one tenant, from 4,000 clients, to 14 servers | 5.0, 4.2, 3.8 | 43, 16, 12 | 11.7, 11.8, 11.9 |
| the other tenants meanwhile | 2.1, 2.2, 1.7 | 9.9, 8.5, 7.1 | |

All those rates were answered, but the first two mostly from a standing queue. In a profile of one core, 70% of the time
is the kernel's, and no function of ours has 3%. The gains from less garbage were not timed by themselves. To
[fetch a batch's sessions ahead](../../experiments/server-path/prefetch-sessions.patch) saved about 2% of that profile,
which is not worth its use of `unsafe`.
