# Datagrams, and what a request costs

Date: 2027-01-04

- **Problem.** At the peak a server hears 50,000 separate requests a second from 8,000 clients. gRPC streams cost too
  much CPU and memory for that.
- **Choice.** A request is a UDP datagram. We built frames over TCP too, which came close but did worse under loss,
  crowds and failovers.
- **Deciding figure.** Across machines, a request cost a server under 11 µs by datagram and 31 to 37 by gRPC. At 1%
  loss, p99.9 was 12 ms by datagram and about 30 by TCP frames.
- **Superseded in part.** Datagrams stand, but [many requests now share one](request-path.md).

---

At its peak a server hears 50,000 unbatched requests a second from 8,000 clients. Over gRPC streams that cost our first
version 29 to 30 µs of CPU a request and 560 MiB, with a p99 near 300 ms on two cores. A bare echo needs 9 µs, and 0.5 ms.

## Three transports (measured)

We built datagrams, and [frames over TCP](../../experiments/README.md#in-the-history) on an epoll loop a core, around the same two cores, and
ran them against the stream. The TCP server takes the core's lock for each request, not for each batch.

**Across machines.** A 4-core server, a 2-core store, and 8,000 clients on four 8-core machines, at 50,000/s. The network
was tunnelled in software on the same cores, with a round trip of 1 ms, so its speed varies. Three runs; a percentile is
the median of the four machines'. Times are in ms.

| | datagrams | TCP frames | gRPC stream |
|---|---|---|---|
| steady: p99 | 1.5, 3.9, 20 | 2.6, 2.6, 3.2 | 182, 71, 442 |
| steady: server µs a request; MiB | 10.6–10.9; 28 | 11.4–12.2; 31 | 31–37; 609 |
| steady: client µs a request | 96–105 | 87–97 | 116–130 |
| 1% loss each way: p99.9 | 12, 12, 12 | 30, 29, 31 | 144, 238, 335 |
| 8,000 new clients at once: the last is served | 175, 287, 205 | 503, 654, 473 | 76–90% unserved after 11 s |
| one of two servers killed, 3 s lease: longest wait | 4,053, 3,901, 3,797 | 6,692, 6,335, 6,463 or more | did not finish |
| 300,000/s offered: given up on after 4 s | 0%, 1.2%, 0% | 12%, 10%, 5% | 95%, 3%, 81% |

In the failover runs two of the four TCP generators, and all of the stream's, were still draining when their time was up.
So were two of the stream's in its second overload run.

**On loopback.** 2 cores, 4,000 clients, 50,000/s, two runs. The machine had three to five times as much other work as
it had cores, so believe the CPU figures, and the waits only roughly. A dash is a run that did not end within 40 s.

| | datagrams | TCP frames | gRPC stream |
|---|---|---|---|
| steady: server µs a request | 11.7, 12.2 | 19.8, 20.0 | 53, – |
| steady: p99 | 121, 15 | 13, 35 | 3,473, – |
| 1% loss each way: p99.9 | 17, 44 | 73, 86 | 17,373, – |
| all new at once: the last is served | 221, 360 | 533, 625 | 93% and 82% unserved after 15 s |
| one of two servers killed, 3,000 clients: longest wait | 543, **13,800** | 626, 1,053 | – |
| 250,000/s offered to one core, one run: given up on | 0.2% | – | – |

The 13.8 s breaks our promise. The machine was at its busiest then, with over five runnable threads a core, and the run
took 8 s for its 3; we did not find out whether that is the whole reason.

TCP on an event loop is far closer than we expected, and across machines its steady tail was the more even one. We ship
datagrams for the bad days: a lost packet holds up one request and not a connection, a standby can be asked without being
dialled, and a request that is dropped is gone instead of waiting in a buffer.

The stream's stampede was a fault of our client, not of gRPC, and was mended later: see [crowds.md](crowds.md).

## Tuning

| step | before | after | |
|---|---|---|---|
| Block in `recvmmsg`, not in Go's poller | | | Reasoned only: bare echoes of the two kinds differ by a quarter. |
| Deal packets by sender, not at random | 11.3–12.7 µs | 12.3–13.8 µs | Dropped. |
| Deal them all to one of two readers | 11.3–12.7 µs | 8.7–9.6 µs | Waking a thread costs more than a request. So readers now join only as the load needs them. The echo does the same, or it would be no floor. |
| Send a reader to sleep after any calm spell | | | At 180,000/s p99 was up to 5 ms above the floor's. We suspected the cost of steering anew; that is 27 µs. More likely too few readers were left, so now the rate sizes them. That has not been measured on a quiet machine. |
| Spin for the core's lock before sleeping | 0.53–0.56 | 0.80–0.84 | Of the floor's capacity on 8 cores. The shedder changed in the same step. A batch holds the lock for less time than a thread takes to wake. |
| Read the lease's clock with a raw system call | 380 ns | 310 ns | Go's clock takes 36 ns, but stops in a suspend, so the lease and the client keep the dear one. Only the generator changed to Go's. |
| Wake a batch's callers outside the client's lock | 2.7–2.9 M/s | 3.2–3.5 M/s | One busy tenant. The generator also got 30 cores for 22, so the change may have earned none of it. |
| Leave the client's timer armed between calls | 45–53 µs | 44–54 µs | No gain in client CPU, with 8,000 clients or one. Dropped. |

A client's profile is mostly Go's scheduler waking threads (43%) and the kernel sending (16%); the client's core is about 8%.
That is why the echo's minimal client is only 10 to 20% cheaper, and why we stopped there.

## The benchmark was wrong twice

- The first flood's readers were woken for every reply, and on loopback the sender pays for that: 36% of the server's
  profile. It made both capacities low and hid our own costs. They now nap between batches.
- At 180,000/s one generator process is the bottleneck: its own lag was 4 to 18 ms at p99. More pacers did not cure it, and
  more cores made it worse, probably since all its clients share one poller. That row is measured from six processes.
