# A reader keeps its processor

Date: 2027-01-04

- **Problem.** A lightly loaded server spent several times as much CPU on a request as a busy one. Go's monitor thread
  kept waking to take the processor from a blocked reader.
- **Choice.** While a socket is busy, its reader waits in a raw system call, which Go's scheduler does not see.
- **Deciding figure.** A server's CPU for a request fell from 71 to 37 µs, in one run of each.

---

One server at 50,000 requests a second cost 12 µs a request, but twenty servers sharing that load cost
60 to 90. Something was fixed per process. Per-thread accounting (`/proc/PID/task/*/schedstat`, 2,500 requests a
second a server, on a busy machine) put it in one thread that answers nothing: Go's monitor.

A reader that loops over a blocking `recvmmsg` never passes through the scheduler. So every 10 ms the monitor finds
it in a system call and takes its processor away, and each time it does that it goes back to polling every 20 µs.

| | the monitor, in a server | in a store member | server µs a request | store µs a request |
|---|---|---|---|---|
| ordinary blocking call | 4,375 wakes/s, 78 ms/s | 2,643 wakes/s, 52 ms/s | 71 | 28 |
| raw call while the socket is busy | 125 wakes/s, 4 ms/s | 109 wakes/s, 3 ms/s | 37 | 14 |

One run each. At 10 requests a second a server, the whole process went from 40 ms/s to 24.

**Options.** Go's poller avoids the problem, but costs two more system calls a wake-up, which is the common case
at peak (reasoned from the echo's figures; not built). A raw call hides the wait from the scheduler, so the monitor
only sends a signal now and then. It needs spare processors, which the shell provides, and a receive timeout, so
that the collector's signal ends the call. A socket that stays empty goes back to the ordinary call, and sleeps.
