# How the load is generated

Date: 2027-01-04

- **Problem.** The usual benchmark asks again only when it is answered, so a stall stops the asking and hides what
  tenants feel.
- **Choice.** `tso bench` begins calls on a random schedule, whatever the answers, and counts each wait from when the
  call was due. A kernel timer (a timerfd) paces it.
- **Deciding figure.** At 10,000 calls a second, the median call left 60 µs late with that timer, and 526 µs late with
  `time.Sleep`. The schedule itself was only reasoned.
- **Superseded in part.** Calls no longer share one deadline across nodes: [each node has its own](backlog.md).

---

`tso bench` exists to show what a tenant feels when a server dies. The usual benchmark, a few connections that each
ask again as soon as they are answered, hides exactly that: a stall stops the asking, so three lost seconds become one
slow sample a connection. It also batches far better than 8,000 nodes at 375 requests a second ever could.

## The shape (reasoned, not measured)

- **Open loop.** Transactions begin as one Poisson stream, dealt at random to the clients, so each client has an
  independent Poisson stream without a timer of its own. Each is a whole `tso.Client`, and shares nothing.
- **A wait counts from when the request was due.** If the generator falls behind, that counts against us, and
  `send_lag` says how much of the wait was the generator's. A caller gives up after 15 s, beyond the 10 s promise,
  and its wait stays in the percentiles, which are exact because every call is kept anyway.
- **Start and commit.** A commit is due 5 ms after its start was, but never before the start is answered: a database
  could not send it sooner. Sending it straight after the answer would find every thread awake, and flatter us.
- **Working sets.** A node serves some tenants, not all 40,000. We take clients × 100 evenly spaced samples of the Zipf
  distribution, shuffle them, and deal 100 to each client, which picks evenly among them. Every tenant's share is right
  to within one sample. Drawing *distinct* tenants and weighting them again would count popularity twice. The price: a
  tenant whose share is under one sample may get no traffic. More clients or a larger `--working-set` reach further.
- **Warm routes.** Before the warm-up each client asks once for each of its tenants. At 20 requests a second a client,
  no short warm-up would get through a working set, and we would be timing route lookups. These calls are checked too.
- **One clock.** Calls are timed on the machine's clock, not the process's, so `tso check` can judge the histories of
  several generators together.

## Pacing (measured)

A warm request takes a tenth of a millisecond or so, and pacing errors add to it. We ran the generator with 2,000
clients against a counter in the same process: a shared 32-core VM, 1.5 s a cell, one run. Each cell is the lag from
due to sent in µs (p50 / p99), then the cores used by the whole process.

| the pacer waits with | 10,000/s | 50,000/s | 500,000/s |
|---|---|---|---|
| `time.Sleep` | 526 / 1,091; 0.1 | 494 / 1,132; 0.3 | 322 / 1,142; 1.9 |
| spinning | 104 / 182; 1.5 | 45 / 130; 1.7 | 24 / 93; 2.3 |
| `nanosleep` | 124 / 169; 0.5 | 96 / 160; 0.9 | 91 / 199; 2.0 |
| a timerfd | 63 / 128; 0.8 | 54 / 855; 1.4 | 52 / 153; 2.6 |
| **a timerfd, sleeping at least 50 µs** | 60 / 121; 0.7 | 65 / 139; 1.1 | 93 / 213; 2.4 |
| a timerfd, sleeping at least 100 µs | 81 / 183; 0.7 | 97 / 190; 0.9 | 129 / 264; 2.4 |

`time.Sleep` is cheap because it is wrong: Go's poller sleeps in whole milliseconds, so requests leave in bursts, which
also makes them batch. We chose the timerfd with a 50 µs minimum, for the least lag at everyday rates. It even beats
spinning at 10,000/s, probably because the pacer parks and its thread runs the new request at once, while a spinner
must wake another thread.

We had expected it to be nearly free, and it is not: in this VM, waking threads for 10,000 separate moments a second
costs 0.7 of a core. So `client_cpu_us_per_request` includes up to 70 µs of generator at 10,000/s, 22 µs at 50,000/s and
5 µs at 500,000/s. Compare it only between runs at one rate.

The first version gave each call a context with its own deadline, which was 22% of the profile at 500,000/s. Calls that
are due within 10 ms now share one; that column went from 3.5 to 2.4 cores, and its p99 from 1,151 to 213 µs.

## The generator's garbage looked like the oracle's fault (measured)

The first failover runs (20 servers, 300 clients, 10,000/s, a server with 120 primaries killed) showed tenants of
*other* servers waiting 142 and 168 ms, against 2 to 3 ms before the kill. It looked like a stampede on the store.
`GODEBUG=gctrace=1` showed something else: the retries made garbage in the generator, and each slow second held one
collection of its heap, 150 ms long. Real nodes do not share a heap, so a run now collects once before the warm-up and
then allows 2 GiB of garbage. In three more runs, on a much busier machine, those tenants waited 64, 53 and 28 ms,
against 9 to 14 ms before the kill.

The price: `client_cpu_us_per_request` leaves out most of the cost of collecting, and `client_rss_mib` has to be read
when the clients have connected. A long or fast run still collects; `client_collections` says how often, and if it is
not 0, suspect it before the oracle.
