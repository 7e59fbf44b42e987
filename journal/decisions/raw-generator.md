# A generator that can load the servers

Date: 2027-01-08

- **Problem.** `tso bench` spent 60 to 100 µs on a request, so it filled a machine before the servers were busy.
- **Choice.** With `--raw`, a few threads play all the clients. Each client keeps the library's core, but repeats the
  core's last good request without it.
- **Deciding figure.** One core offers three servers 75,000 checked requests a second under TLS, at 11 to 12 µs each.

---

## The design

[Most of the cost](roofline.md#the-budget) was Go's scheduler, so a raw call has no goroutine, lock or timer. A thread
begins the calls that are due, sends, reads the replies, and runs the timers. The schedule, the record, the figures and
the checker are those of any other run. A wait counts from when its call was due, so a thread that falls behind makes the
figures worse, and never better.

A client with rules of its own would behave differently in a fault. But the cores of thousands of clients do not fit in
a cache. So a core finds the route, and later calls copy its request with a new ID. A timeout, or any news in a reply,
hands the tenant back to the core. Each client has its own ticket, and seals its own datagrams.

## Figures

The generator had one core of a shared VM, and the whole cluster had two others. All runs are under TLS, of 3 s, and
single. They were taken while the changes below were being made.

| servers | clients | offered a second | sustained | the generator's µs a request | its lag: median; p99, ms |
|---|---|---|---|---|---|
| 3, without `--raw` | 500 | 10,000 | 9,979 | 62 | 0.06; 0.24 |
| 3 | 2,000 | 75,000 | 74,910 | 10.9 | 0.09; 3.1 |
| 3 | 8,000 | 75,000 | 75,171 | 12.4 | 0.13; 1.6 |
| 3 | 2,000 | 140,000 | 94,183 | 11.4 | 6; 2,300 |
| 60 | 2,000 | 50,000 | 50,796 | 16.6 | 0.08; 2.8 |
| 60 | 2,000 | 72,000 | collapsed | | |
| 60 | 8,000, each with 20 tenants and not 100 | 25,000 | 25,198 | 26.6 | 0.05; 0.9 |
| 60 | 8,000 | 25,000 | collapsed | | |

**So 70,000 a second has not been shown with 60 servers.** They hardly fit on two cores, even as they ran here, with
leases of 3 s and 6,000 renewals a second. At 50,000 there was a retry for one request in six. In the collapses the
generator was saturated too, and its part in them was not separated from the cluster's. Against 60 echoes it sustained
120,000.

## What each change gained

| change | figure | before | after | verdict |
|---|---|---|---|---|
| A thread that is behind begins 256 calls at once, not 64 | thousands a second to 60 echoes, of 120 offered | 106, 118 | 120, 120 | kept |
| Retries leave 64 at a time | calls begun during an outage of the store, of about 70,000 due | 39,000 | 70,000 | kept |
| A thread for each 20,000 a second in a run with a fault | p99 of the lag when one server of three is paused, ms | 1,057 at 60,000 | 176 | kept |
| [Datagrams for one server share a system call](../../experiments/trains) | µs a request | 11.4, 11.4 | 11.0, 11.2 | dropped: it helps little, and only on loopback |
| 512 clients connect at once, not 64 | seconds to set up 2,000 | 13, 10 | 7 | dropped: a busy store gave no ticket for 3 s |

The limit on retries was first judged by a paused server, where it gained nothing, and was nearly dropped. It matters
only when every call is waiting.

## In an overload

Date: 2027-01-10. The first raw clients overstated overloads in two ways. A shortcut sent each call at once, where the
library keeps two datagrams in flight and leaves a gap behind a queue. And a whole batch left by one of 16 sockets, which
a server takes for [one sender's flood](only-floods.md). Now each client has a `line` to each server, which applies the
window, and the gap by the library's own estimator. A socket sends six requests, and then the next of 256 has its turn.

This changes the figures by itself, so **compare two builds with one generator** (`--binary`). Here one server shared its
core with nine busy loops, and 1,000 clients offered it 35,000 requests a second under TLS. The host was shared.

| generator | server sheds only floods: longest wait, ms | datagrams a call | generator's µs a call | server sheds as 0.3.0: longest wait |
|---|---|---|---|---|
| the library | 275 | 0.40 | 30 | 3,867 |
| raw, before | 3,875 | 1.16 | 21 | 3,949 |
| with lines, and 128 sockets of six *datagrams* each | 4,593, 244, 4,490 | 0.53 to 0.57 | 9 to 22 | 5,022 |
| **with lines, and 256 sockets of six requests each** | 244, 382, 329 | 0.24 to 0.44 | 8 | not run |

With no overload (three servers, 60,000 a second) a call cost the generator 8.4 and 8.1 µs, against 7.4 and 7.7, and
still had a datagram to itself. Handing calls to the cores behind a queue was not tried: it costs about 20 µs a call, so
the generator would fall behind just when it matters. A line does not combine one tenant's calls, nor waive a
forwarder's acknowledgement, and a shortcut's timeout is still the thread's. Its failovers were
[mended later](failover-timeline.md#the-generator).
