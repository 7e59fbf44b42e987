# Renewals before crowds

Date: 2027-01-04

- **Problem.** Thousands of clients' connections could delay a server's lease renewals until its lease ran out.
- **Choice.** After each read, a connection must wait its turn through the same two queues as a renewal, and only two
  for each core may do so at once.
- **Deciding figure.** Nine kinds of crowd each cost 2 to 11 lapses of the lease in a run. Afterwards none cost any.
- **Superseded in part.** Connections are now [charged for their memory](sharing.md#an-independent-review), and share
  their turns by certificate.

---

Datagrams had a shedder, and peers a socket of their own, but nothing held back connections. In
[crowds.md](crowds.md) a fleet of stream clients lapsed a lease for seconds. [experiments/stampede](../../experiments/stampede)
showed the same through every door. It opens thousands of connections at once, on four cores, and never backs off. Three
members share one core and a server has another, under a 250 ms lease. Beside it a few bystanders ask by datagram.
All figures are from loopback, on a machine that was shared, at a load average of 8 to 30.

## What we tried

The server's core was never slow. A renewal was waiting behind thousands of goroutines, in the scheduler and at the core's lock.

| 4,000 streams at the server, 10 s, one run each | lapses | the longest |
|---|---|---|
| before | 2 | 7.9 s |
| after each read, a connection takes its turn to yield to the scheduler | 8 | 4.6 s |
| and clients queue at a lock of their own, before the core's | 3 | 177 ms |
| a turn includes waiting for the core's lock, with no second lock | 1 | 42 ms |
| **both** | 0 | |

The second row cured HTTP and PD, but not streams. We blamed the collector for the third, as its lapses fell in
collections. A trace showed 3,800 goroutines asleep on the new lock instead. To the scheduler the process looked idle, so more
were let in, and the lock then released them by the hundred. So whoever is let in must first get through *both* queues.
That needs no rate, and no guess at what a request costs. A backlog of answers is released at the scheduler's pace too.

One connection at a time halved what HTTP could do on three cores, from 49,000 a second to 25,000. Four a core let one
lapse of 42 ms through in nine runs. We took two a core. HTTP on three cores then made 38,000 and streams 232,000, one run each;
before, over several runs, they made 30,000 to 49,000 and 133,000 to 216,000. So it may cost HTTP a quarter.

## Before and after

Two runs each. A lapse that had not ended with the run is counted, but not timed.

| crowd | lapses before | the longest | bystanders' longest wait | lapses after | bystanders' longest wait |
|---|---|---|---|---|---|
| 4,000 new Go clients, streams only | 7, 10 | 3.4 s | 3.2 s | 0, 0 | 77 ms |
| 4,000 streams, 16 deep, at the server | 5, 4 | 3.8 s | 5.1 s | 0, 0 | 108 ms |
| the same at the store | 3, 4 | 5.5 s | 5.5 s | 0, 0 | 7 ms |
| 2,000 streams, 1,000 deep | 7, 2 | 5.9 s | 8.5 s | 0, 0 | 174 ms |
| 4,000 unary callers | 4, 7 | 329 ms | 701 ms | 0, 0 | 118 ms |
| 4,000 PD streams | 2, 4 | 450 ms | 641 ms | 0, 0 | 98 ms |
| 8,000 HTTP connections | 10, 11 | 833 ms | 993 ms | 0, 0 | 107 ms |
| 16,000, all for one tenant | 3, 5 | 1.3 s | 3.7 s | 0, 0 | 81 ms |
| 8,000 HTTP clients at the store, a connection a request | 4, 2 | 258 ms | 216 ms | 0, 0 | 18 ms |

Three more runs of the first row had no lapse either, and a bystander waited up to 208 ms.

## Refusing

On a connection a refusal costs as much as an answer, so it cannot protect the lease: waiting does. It is a way to tell a
client to back off, and the operator to add servers. So it begins only when the line is a second long, and the datagrams' shedder
decides who gets one: the tenants that ask most. The PD door used to retry any refusal every 10 ms by itself, which would
have gone round the turnstile; it now passes this one on.

## What is left

- The crowd itself is served no faster than the CPU allows. Of the 4,000 new Go clients, the last was served after about 7 s
  in three runs; in two, 195 and 1,768 were still waiting after 10 s. Before, 404 to 934 were, in each of three runs.
- Clients that ignore refusals lose by them. The 16,000 for one tenant got 6,000 to 7,000 answers a second, and before 9,000 to 14,000.
- Health probes and operators' commands wait in the same line.
- Where peers too must use TCP ([fallback.md](fallback.md)), their links skip the line but share Go's poller. One run in
  three then had a lapse, of 47 ms.
- Nothing but the limit on connections bounds memory: 35 to 90 KiB each.
- None of this was repeated across machines, or with such crowds under TLS.
