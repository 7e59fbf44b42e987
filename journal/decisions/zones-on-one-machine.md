# Zones on one machine

Date: 2027-01-08

- **Problem.** Zones are 1 to 2 ms apart, and a call crosses between them up to twice. On loopback it crosses nothing, so
  the benchmark could not show what the place of a primary costs.
- **Choice.** With `--zone-rtt`, every packet passes a relay in the benchmark's process, which delays and counts those
  that cross.
- **Deciding figure.** With 1 ms asked for, an echo's median wait rose by 1.06 ms.

---

## The design

The tests' network already gives each process a loopback IP and a proxy. Each zone's clients now have an IP too, so the
two addresses of a packet say whether it crosses. The network's faults work as before.

Two other ways were rejected without a trial. `tc netem` needs root and a kernel module. The proxies' own delays use
Go's timers, which [are half a millisecond late](load.md), and that is the whole delay of one direction.

So datagrams pass through threads with exact timers, one thread for every four cores. A delay counts from the kernel's
stamp on the datagram, so the relay's own waking is not added. A thread wakes 60 µs early, and polls. Streams stay with
the proxies, which end a delay with an exact sleep.

`--home-zones` deals the tenants to the zones in order of popularity, each to the zone with the least load so far.
Tenants keep their popularity, and the zones get about equal loads.

## Its error

One server in zone 1, six members, and 200 requests a second, all on three cores of a shared VM. One run each; medians
in ms.

| `--zone-rtt` | the clients' zone | the echo | its error | the oracle |
|---|---|---|---|---|
| no relay | | 0.155 | | 0.30 |
| 1 ms | 2 | 1.213 | 0.06 | 2.55 |
| 2 ms | 2 | 2.259 | 0.10 | 5.44 |
| 10 ms | 2 | 10.252 | 0.10 | 22.2 |
| 10 ms | 1 | 0.257 | 0.10 | 12.8 |

A round trip within a zone also gains 0.1 ms, since it has no delay to hide the relay in. The oracle's wait is above one
or two round trips because a request first waits for a round to begin.

## Its ceiling

One relay thread shared three cores with the generator and three echoes. A request is two datagrams.

| datagrams a second | 40,000 | 80,000 | 120,000 |
|---|---|---|---|
| the relay's lateness: median; p99, ms | 0.010; 0.11 | 0.015; 0.41 | 0.17; 8.5 |

So a thread keeps time up to about 80,000 datagrams a second. One thread carries all the datagrams that are sent to one
process's address, so more cores do not raise that limit for a single server. The oracle's renewals pass the relay too:
on the same cores it was 0.02 ms late at 20,000 requests a second, 0.2 ms at 40,000, and 32 ms at 60,000.
