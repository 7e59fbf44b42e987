# What a lease costs

Date: 2027-01-05

- **Problem.** Six renewals a lease, whether or not anyone asked the server for timestamps, kept an idle cluster busy.
  They also stretched the least lease of 600 servers to 180 ms.
- **Choice.** A short lease is renewed three times, and at the old pace only after a round that no majority has granted.
  A server that nobody has asked for 10 s holds the longest lease.
- **Deciding figure.** That halves the packets. Under simulated loss of 15%, it replaces 2 healthy servers of 20 in a
  minute, where a plain three renewals replaced 23.
- **Superseded in part.** A busy server sends many more renewals, now that
  [every request is confirmed](../bugs/leased-requests.md).

---

## How often to renew

The scoreboard's `lease-` scenarios: 20 servers, 3 members, one simulated minute, the median of four seeds. Loss applies each way between servers and members.
[A patch](../../experiments/renewals/paces.patch) to commit 5c6daa8 builds every column but the last: `KN` is the rounds a lease, `KR` the tries, `KH` the half intervals
of silence that are overdue, and `KT=1` leaves one of five members out of each round.

| rounds a lease | 6, as before | 4 | 3 | 2, retried at an eighth | 3, retried at a sixth | as shipped |
|---|---|---|---|---|---|---|
| calm: a server's renewals a second | 594 | 397 | 299 | 199 | 299 | 299 |
| 5% loss: longest wait in a failover, ms | 28 | 101 | 136 | 21 | 21 | 25 |
| 15% loss: needless failovers | 0.5 | 1 | 23.5 | 8 | 1 | **2** |
| 15% loss and 20 ms of jitter: the same | 1 | 3 | 22 | 1 | 1 | 1 |

With a plain three, one lost round is a delay that lengthens the lease, and so the interval, until the lease is at its cap.

- **Long leases keep six rounds.** With three, the store had too few samples, and a server with a bad link got its groups back.
- **A majority and one to spare** deposed no more servers in the simulator. It can save a fifth of the packets with five members, and none with three. We did not measure its CPU, and left it out.
- **Fewer rounds bear shorter stalls.** At first a pause of 18 ms could depose a server. Silence now counts from 30 ms and not 27, so a 30 ms lease always
  bears 20 ms, where it bore 22. With 32 ms, the store took 2 ms longer over each failover.
- **An idle server fails over slowly,** in about 0.3 s, and so does one that dies within 0.3 s of its first request. That request waits for nothing.
  To let an idle lease lapse would mend the second case only (reasoned).

## Where the CPU goes

An idle process costs about 45 µs for each time that a thread wakes. The long lease took `tso dev` from 0.35 of a core to 0.18, and members that tick only
every 50 ms while all servers are idle took it to 0.15.

Under TLS three quarters of a server's time is the kernel's, and the rest is spread thinly: tickets 5%, the core 6%, the clock 3%. We had suspected `lockForClients`, which is 1%.
A lasting goroutine for the timer, readers locked to their threads and a reader pool that shrinks sooner gained nothing. Six servers with a fixed lease of 250 ms still took
25 µs a request, beside the echo's 17.6, so no pace of renewals can reach the aim of 1.3 there.

## A failover just after a restart of the store

1. Every lease was at its cap for 0.4 s after any outage, and in a new incarnation's first round. A lease now lasts a 32nd of the outage, as a guess at its backlog.
   The rule that kept a new server at the cap for 1 s is gone. We did not repeat [the busy fleet's recovery](busy-recovery.md), which the old rule was for.
2. A quiet client left the outage with no tokens, the dead primary's retries took those that trickled in, and so it asked a standby only after 1 s. The tokens now come back when
   an outage's backlog has left. In the simulator that took the longest wait from 629 ms to 92. To refill after *any* lapse of a lease raised the median wait in an overload from 104 ms to 117,
   so the server must have been of no use for 2 s.

## Old and new

A 32-core VM, d90de2f and the new build alternately, all runs. The new build has the round's other changes too. No call was unanswered, and there was no violation.
Failovers are from `experiments/failover/row.sh`, as the median / worst trial in ms. † The host withheld CPU during that run.

| work | d90de2f | new | aim |
|---|---|---|---|
| `kill` at 100,000/s | 47 / 116, 226 / 354 †, 52 / 204 | 46 / 48, 47 / 54, 47 / 48 † | no worse |
| the same, earlier; this row and the next six have the silence of 32 ms | 43 / 47, 53 / 98, 42 / 45 † | **44** / 47 †, 46 / 46, **44** / 47 | |
| `pause` | 41 / 97, 45 / 56, 208 / 325 † | **53** / 74 †, 45 / 46, 45 / 47 | no worse |
| `cut-clients` at 30,000/s | 57 / 203, 55 / 56, 68 / 203 | 32 / 33, 29 / 29, 28 / 30 | no worse |
| 15% loss at 20,000/s: p99; longest | 38, 41, 46; 328, 312, 402 | 39, 24, 31; **799, 703**, 312 | no worse |
| CPU a request under TLS at 50,000/s, over the echo's: one server on two cores | 1.50, 1.29, 1.61 | **1.58, 1.45, 1.42** | 1.3 |
| the same, six servers | 1.78, 1.66, 1.95 | **1.71, 1.58, 1.60** | 1.3 |
| an idle `tso dev`, cores | 0.30, 0.32, 0.31 | 0.15, 0.16, 0.15 | 0.2 |
| all UDP dropped, 500/s, after 6 s: p99 | 0.48, 0.96, 0.43 | 0.46, 0.48, 0.46 | no worse |
| `strain` at 2,000/s: a failover just after a restart | 1,038, 1,040, 1,046 | **479, 298**, 196 | as the next row |
| another, 3 s later | 272, 243, 250 | 224, 225, 226 | |
| sound servers that those restarts deposed | 4, 1, 2 | 0, 1, 2 | |

The idle figure of d90de2f was 0.7 on a slower day. After those restarts the victim's lease was still 70 to 125 ms, since its cores were busy with the backlog.

**600 servers at 60 ms** cost each of five members 0.46 of a core, pinned to two, for 30,000 renewals a second. No lease lapsed; with early rounds back to back a member took 1.05 cores.
That is one run, without TLS, of 600 lightweight holders, each with a socket of its own and no view: `tso-lab bench leases --members 5 --holders 600 --lease 60ms`.

## Measured again, at the end of the round

2027-01-05. [earlier-figures.md](../earlier-figures.md) has the series at 6d102bf. These runs did not fit its table. A series at 2a01f48 met a
host that withheld up to a sixth of the CPU, and d90de2f's first run in it did not end within ten minutes. We did not trace that.

| | 2a01f48 | d90de2f | e804f2d, in turn with the baseline |
|---|---|---|---|
| 120 primaries killed at 100,000/s: median trial, ms | 59, 68, 39 | 45, 57 | 41, 41, 40 |
| one kill at 50,000/s, ms | 60, 40, 33 | 43, 40 | 43, 34, 40 |
| p99 at 50,000/s, ms | 8.5, 8.9, 2.2 | 1.9, 2.4 | 1.8, 1.7, 1.5 |
| CPU a request in servers, µs | 60, 67, 57 | 58, 66 | 53, 51, 49 |
| one server's CPU under TLS, over the echo's | 1.45, 1.55, 1.56 | 1.69, 1.51 | |

That last ratio is as noisy as any change that we made to it. It misses the aim of 1.3 in every run.
