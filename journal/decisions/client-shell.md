# The Go client's shell: calls that do not block, and cheaper ones that do

Date: 2027-01-08

- **Problem.** Every call took the client's lock and ran an event, so one client stopped at about half a million calls a
  second. A lone caller spent most of its CPU on waking threads. And a call needed a goroutine, which neither a database
  that plans while it waits nor the agent can spare.
- **Choice.** Calls enter through a queue without a lock, and only the caller that finds it empty runs an event. The
  socket is read without telling Go's scheduler. `NextAsync` and the agent's frames share one path that has no
  goroutine.
- **Deciding figure.** 1,000 callers for one tenant make 1.16 and 1.22 million calls a second, against 0.59 and 0.60. A
  lone caller's CPU fell by 38%, and its median by 15%.

---

All runs are of `tso-lab bench limit busy-tenant` or `callers`, with `--clients 1 --servers 3`. They had four cores of a
busy machine for the callers and the cluster together, so builds ran in turn. The deciding rate is from its quietest
spell.

| | before | after |
|---|---|---|
| 1,000 callers, one tenant, a busier spell, thousand calls/s | 360, 519, 484 | 692, 879, 806 |
| 1,000 callers, Zipf 1.0, 8,000 draws from 40,000 tenants | 299, 284, 214 | 308, 318, 306 |
| one caller: CPU, µs | 94, 87, 113 | 57, 59, 66 |
| its median, µs | 193, 188, 233 | 164, 170, 186 |
| `NextAsync`, one goroutine with 2,000 under way, thousand calls/s | | 540, 469 |

What is left of a busy call is Go's parking and waking of its goroutine, and the cache misses when that moves between
cores. With many tenants each call is a request of its own, and the servers take their share of the four cores.

## Each change by itself

| change | gain | |
|---|---|---|
| the queue, and one judgement of a reply's source for all its calls | 277 and 237 thousand calls/s became 482 and 362; none for a lone caller | kept |
| raw reads | a lone caller's 168, 177 and 122 µs became 100, 106 and 93 | kept |
| the timer stays set between calls | 104, 100 and 89 µs, which is within the noise | dropped |
| the socket in an epoll instance of its own, so that a send wakes no poller | 64, 70 and 85 µs became 69, 68 and 78 | dropped |
| the caller reads its own reply | 129, 108 and 85 µs became 83, 57 and 59; the median fell by 5% or so | dropped |
| the caller that finds the queue empty yields first | 16 and 47% more calls with 64 callers; nothing clear with 1,000 | dropped |
| callers ignore their contexts, as a bound on what `select` costs | within the noise | |

Raw reads gain because package net enters each system call through the scheduler, which wakes the runtime's monitor
thread in an idle process. That thread alone was a quarter of the profile. The guess had been the timer.

A caller that reads its own reply cannot watch its context, and between calls nobody reads the answers to revocation
checks. The figure above is from a trial that ignored both. A fuller sketch hung a test, and gained nothing among 500
clients. It and the epoll trial are in [experiments/client-shell](../../experiments/client-shell). A yield was dropped
because in a busy program it puts every new call behind all runnable goroutines.

## Why the order still holds

A call is queued after it began, and enters the core before the request that serves it is built. Every event starts by
emptying the queue, so a call is in the core before it can be cancelled.

An outcome that passes the checks of its source and its milestone at once goes straight to its caller. Any other takes
the loop that blocking calls always had, and a call without a goroutine gets one for that.

## The observer

The context is the argument of a second option. As a field of `Call` it would have broken unkeyed literals, and reached
the logs of programs that print a `Call`. A pending call's observer gets a goroutine, since the one that ends the call
reads every caller's replies.
