# What an idle fleet costs

Superseded in part by [rests.md](rests.md), which builds the design below.

**Problem.** 600 servers that nobody asked, and their store, took 19 to 29 cores. The aim was 6.

**Choice.** An idle server's reader waits in Go's poller, and the mark's file is written when the mark changes. A server
then wakes a third to a half as often, and 600 with their store take about 16 cores. **The aim is missed.** What is left
is protocol: 24 rounds of renewals, a mark, a raise and six reports for each server in each second.

A second aim is missed too, and nothing here bears on it: see [light load](#light-load).

[experiments/idle](../../experiments/idle) measures a fleet: six members, TLS, 2,000 groups and 40,000 tenants.

## Where it went

60 servers on six cores of a busy machine. Each took 10.3 ms and 500 wake-ups a second.

| a server's cause | share of its CPU | |
|---|---|---|
| Go's monitor thread | 14% | at least 100 wake-ups a second while any goroutine holds a processor |
| the scheduler | 14% | mostly for 60 preemptions a second of a reader in a raw system call |
| the mark's file | 11% | half for reading it ten times a second |
| sending and reading rounds | about 35% | |

The store took 0.8 of a core. Datagrams were 39% of that, and reading TCP, with what it brings, 25%. Its idle threads
cost little beside those, so members are unchanged. Agents were not measured.

## Threads sleep

A server is idle if it has had no request for 10 s, and its lease is at least 250 ms. Its reader then waits on an epoll
instance that Go's poller watches (`net/udp/park_linux.go`). It holds no processor, so the monitor thread sleeps too.
The instance is closed after the first request, so a busy socket's packets wake no poller.

- The timer is a timerfd. One of Go's would wake the monitor thread and a spare one at every tick.
- An ordinary blocking system call was not tried. By the runtime's source, the monitor thread then polls some 60 times
  before it takes the processor away.
- A server is not parked by its rate of wake-ups, though that would help under light load. A parked reader is up to
  10 ms late if the thread that last polled runs something long, and a lease of 30 ms cannot afford that.
- Within one process, a datagram ended a parked wait in 29 µs, and a raw one in 38 (medians of 600). That favours
  parking, since the sender's thread can do the polling. The first request's whole wait was not timed.

The file's goroutine waits for `Server.Edition` to change. It looks every 2 s besides, in case the file was lost.

| the two together | before | after |
|---|---|---|
| 60 servers, busy machine: ms a second each | 9.1 to 10.8 | 6.2 to 7.0 |
| wake-ups a second each | 470 to 520 | 165 to 175 |
| 600 servers, 32 quiet cores: ms a second each | 22 to 34 | 14.1 |

The two were not timed apart. By the profiles, the monitor thread fell from 1.4 ms to 0.2, and the file from 1.1 to 0.4.

The figures for 600 are thin. The older build twice failed to start and settle within 130 s, so its samples are from one
run, which may not have settled either. The newer one ran under the variants below by turns. Only two samples had none
of them, and the other, in which most renewals were missing, had 21.8 ms.

## What more could be gained

600 servers on 32 quiet cores, in samples of 3 s. `experiments/idle/paces.patch` switches the variants by the clock.

| cores | servers | store | samples |
|---|---|---|---|
| this build | 8.5 | 7.4 | 1 |
| timers on a grid of 5 ms, so that members get renewals in batches | 8.3 to 9.2 | 5.6 to 7.1 | 3 |
| 12 rounds a second | 5.7 | 5.1 to 5.7 | 2 |
| both | 5.8 to 6.7, once 8.9 | 4.3 to 5.2, once 6.4 | 5 |

- **The grid** gains about a twentieth, which is within the noise. It is left out.
- **12 rounds a second** under the same lease is left out. It halves the pause that makes a server degraded, and a
  closed connection would condemn a live server between two rounds.
- **No empty message on a link that carries others** (`no-empty-messages.patch`) saved a tenth of the TCP segments among
  20 servers, and no CPU that could be seen. A broken link can be found a second later. It is left out.

Extrapolated to no rounds at all, servers take 3 cores and the store 3.4. **So rare renewals alone cannot reach 6.**

## A design that could, not built

1. An idle server asks for a lease of 2 s and renews twice a second. Its renewal also gives the length that it would ask
   for if it were busy. That is a new field, so it needs a gate.
2. A closed connection, or a standby that holds a request for it, makes each member ask it for a renewal at once. The
   member suspects it after the busy length. That bounds a failover from the first call that needs it, which today takes
   up to 250 ms for a paused idle server.
3. A report that has only zeros is not sent, and the renewal says so. Reports now count for 1.5 s, in the detector, the
   balancer and `tso top`.
4. Idle groups are raised seldom.

Every rule of the detector that says `lease.AdaptiveCap` assumes a renewal within that time, and so does
`lease.Introduction`. Marks must stay at one a second, since a restart's margin depends on that.

A smaller step is to let an idle server's six grants collect, since each wakes it. But it chooses its gatherer by their
round trips.

## Light load

Twelve servers and six members took 12.6 cores at 600,000 requests a second. At 2% of that they took 4.5 to 5.3, or 36
to 42%, before and after. The aim was 20%. A request then costs its server about 215 µs and the store 200. Requests are
a millisecond apart at each server, so most must have a round of their own, to six members. The next thing to try is
rounds with fewer datagrams.
