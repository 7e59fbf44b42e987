# Half a second, not ten

Date: 2027-01-04

- **Problem.** When a server died, its tenants waited 3.3 s, nearly all of it for the server's lease to run out.
- **Choice.** Shorten the lease from 3 s to 250 ms. Hints from standbys gained nothing, and were dropped.
- **Deciding figure.** The longest wait fell from 3,375 to 308 ms, in the median trial. The choice of 250 ms over 200
  was reasoned.
- **Superseded in part.** The lease now [adapts, from 30 to 250 ms](adaptive-lease.md). The client's retries
  [were replaced](retry-budget.md).

---

When a server died, its tenants waited 3.3 s in our first version, and 6.5 to 8.6 s with PD's stock client.
Unless a line says otherwise, figures are from a quiet 32-core machine with 5 members, 20 servers, a victim with 120
primaries, 2,000 clients and 100,000 requests a second. [earlier-figures.md](../earlier-figures.md)
has the present figures, and `experiments/failover/row.sh` measures a row.

## The parts of the wait

Medians of 7 kills, in ms, from the logs and the clients' history. They are medians each, so they do not add up exactly.

| part | before | after | with hints |
|---|---|---|---|
| detection: from the kill until `Revoking` is committed | 232 | 231 | 67 |
| revocation and promotion: until `Revoked`, which is one entry for all 120 groups | 67 | 66 | 230 |
| until the last heir has learnt of it | 5 | 4 | 4 |
| clients find the heir, and the backlog: from the first answer to the last | 11 | 10 | 15 |
| **the longest wait: median trial / worst** | 307 / 313 | 302 / 312 | 305 / 312 |

The first two rows are one thing: a promise runs for 295 ms from the last renewal, and detection happens inside that
time. Clients need no time to find the heir, since their requests are already held there. So the design had left out
most parts before we tuned any, and the largest, by far, is the lease. It was 3 s, and shortening it is the gain.

- **The store's tick** (kept). A member noticed a promise's end at its next 10 ms tick; now it sets a timer. From the last
  renewal to `Revoked` went from 299.9 to 297.3 ms, of which 295 is the promise. In the wait it is lost in the spread.
- **The margin** (left). It is 45 ms: half for clock rates, half for the clients' check of a frozen clock. Cutting it
  would buy 20 ms at most, out of safety, or out of more confirmed requests on a slow network. Reasoned, not tried.
- **The client's timers** (left). They are off the path, as the fourth row shows.
- **Hints** (dropped). A standby reported at once that clients found a primary quiet, and the leader began to revoke
  on that and one missed renewal. `Revoking` came 164 ms sooner and `Revoked` no sooner, since a hint may not shorten a
  promise. It only gives up the majority's judgement. To repeat, apply [the patch](../../experiments/README.md).
  A closed connection is the same hint a little earlier, and we did not build it.

## The lease

Kills at 100,000/s (3 trials; 10 at 250 ms and 3 s). Then 15 s of `noise` at 30,000/s: 1% loss, 20 ms of jitter on
every path, and a busy loop on every core.

| lease | longest wait: median / worst | needless failovers in `noise` | store CPU, 5 members together |
|---|---|---|---|
| 150 ms | 191 / 192 ms | 0 | 1.2 cores |
| 200 ms | 239 / 256 ms | 0 | 0.9 |
| **250 ms** | 308 / 329 ms | 0, but see 5 below | 1.3; 0.9 in three other runs |
| 500 ms | 586 / 594 ms | 0 | 1.0 |
| 1 s | 1,140 / 1,145 ms | 0 | 1.2 |
| 3 s | 3,375 / 3,391 ms | not run | 1.7 |

We expected short leases to cost the store CPU. Any such cost is lost among the renewals that confirmed and relayed
requests start, and these runs are full of failovers.

We had aimed at a wait of 250 ms, and 200 ms gives it. **We chose 250 ms all the same, and miss that aim by 55 ms.**
Fifteen seconds cannot tell the leases apart, so the choice is reasoned: on VMs with round trips of 30 ms, a 200 ms
lease is left with about 135 ms for a stall, and one of 250 ms with 180.

## Overload that outlived its cause

We expected the work to be in the 300 ms. It was here.

1. **The first run**, at 4,000 clients and 300,000/s, collapsed: waits of minutes, and no files left. Clients had all
   fallen back to streams, and idle servers burnt CPU ([sysmon.md](sysmon.md)). Both were fixed, but that rate is also
   twice what the generator can offer. It tops out near 165,000/s; at 150,000/s one run of two fell a second behind
   before any fault. So the table uses 100,000/s, which keeps about 13 cores busy.
2. **Retries.** After a 3 s cut of the store at 30,000/s, the cluster stayed down for 9 s more. Clients spared only a
   *silent* server, and these were refusing, so every waiting tenant retried five times a second, to up to three
   processes. Now a client has a budget (`internal/core/client/retry.go`), which retries that help refill fourfold ([since reworked](pace.md)).

   | 3 s cut of the store | messages a request | unanswered | needless failovers | longest wait after its return |
   |---|---|---|---|---|
   | before (1 trial, 6 s of patience) | 41.6 | 83,328 | 16 | over 6 s |
   | with a budget (2 trials) | 3.6 | 0 | 0 | 567 ms |
3. **Claims.** A restarted server once lost 14 or more of the groups that it had just been given back. By our reading, standbys
   still held its predecessor's silence against it; and one lost relay, followed by another relay half a second later,
   would pass for silence too. A spell now belongs to an incarnation, and an unanswered relay is repeated.
4. **Streams again.** In an outage a stream's refusal or redirect passed for proof that datagrams were blocked, and the
   client dialled everyone. Where datagrams have worked, only timestamps count now.
5. **The benchmark's own limit, which remains.** `noise` goes through a proxy that lives in the generator's process, so
   a starved generator is a dead network, and renewals queue there behind requests. It collapsed for good in three
   runs on 8 shared cores at 10,000/s. We blamed the clients first; goroutine dumps and a profile showed the proxy queueing
   delayed packets without bound, and then spending 77% of its time in the kernel's search for a port. With both
   fixed it still collapsed in one more run there, at a load average of 300, and in the sweep's run at 250 ms, while the
   host withheld 268 s of CPU (77,437 calls unanswered; nobody deposed). We have not shown that the clients play no
   part: in an outage one may still send tens of messages a second, more than these small ones do when all is well.
   ([pace.md](pace.md) has what was later done about that.)

## Ten minutes of noise

On 8 cores of a busy shared machine (load average 90 to 300), with 1,000 clients at 10,000/s.

| | servers revoked | servers that lost groups to claims | unanswered | longest wait |
|---|---|---|---|---|
| first complete run | 0 | 18 | 0 of 6.0 million | 1,123 ms |
| after the two changes below | 0 | 0 | 0 of 6.0 million | 371 ms |

In the first, all but one group moved in one stall of the proxy, in which the servers' own leases lapsed too. So a
standby now counts nobody's silence while it is unwell itself, and keeps a claim back for 200 ms, in case the relay that
prompted it is answered. The second run was also luckier: it had no such stall. Before its noise began, at a load average
of 300, a few servers lost their leases and 18 groups were claimed. Neither run was at peak load.

## The first version against this one

`tso bench --fault kill --servers 20 --victim-primaries 120 --clients 300 --duration 2s --warmup 1s`, alternately, on
the quiet machine. All runs are here. Most of the gain is the default lease: with 3 s, this version waits 3.4 s too.

| longest wait, in ms | the victim's tenants | all others |
|---|---|---|
| tag `baseline` | 3,285; 3,314; 3,268 | 7; 7; 5 |
| e52e375 | 280; 269; 292 | 3; 4; 3 |

## The table with a fixed 250 ms lease

These figures are from before [the lease adapted](adaptive-lease.md). Each is the longest wait of any tenant.
The table is from an otherwise idle 32-core AMD EPYC VM with Linux
6.18, on loopback and without TLS: 5 members, 20 servers, 2,000 groups, 40,000 tenants, 2,000 clients, a 250 ms
lease, and a victim with 120 primaries. Every answer was checked; in the runs shown there was no violation, no unanswered call and no
needless failover. A row has 10 trials unless it says otherwise, and gives the median trial and the worst, in ms.

```sh
go build ./cmd/tso && experiments/failover/row.sh ./tso kill 100000   # at commit 358dda6; * at e52e375
```

| event (`--fault`) | rate | bar | its tenants | all others | before the fault |
|---|---|---|---|---|---|
| a server is killed (`kill`) | 100,000 | 500 / 1,000 | **308 / 329** | 19 / 26 | 17 / 52 |
| is paused, or dies silently (`pause`) | 100,000 | 500 / 1,000 | **307 / 310** | 14 / 19 | 11 / 21 |
| is cut off (`cut`) * | 30,000 | 500 / 1,000 | **302 / 306** | 8 / 15 | 10 / 13 |
| is killed, with `--lease 3s` | 100,000 | 3,500 | **3,375 / 3,391** | 14 / 23 | 16 / 31 |
| a server and the store's leader (`kill-with-leader`) | 100,000 | 1,500 | **303 / 319** | 14 / 19 | 14 / 19 |
| a zone of three, with 2 members (`kill-zone`) | 100,000 | 1,500 | **329 / 372** | 28 / 45 | 14 / 18 |
| the successor dies as it takes over (`kill-successor`) | 100,000 | 1,500 | **305 / 559** | 18 / 29 | 15 / 21 |
| only clients cannot reach it (`cut-clients`) * | 30,000 | 1,000 | **76 / 80** | 9 / 17 | 8 / 13 |
| SIGTERM (`term`) | 100,000 | 50 more | **22 / 30** | 13 / 18 | 13 / 17 |
| the store's leader is paused (`pause-leader`) | 100,000 | 50 more | | **13 / 17** | 13 / 17 |
| is killed (`kill-leader`) * | 100,000 | 50 more | | **15 / 22** | 15 / 19 |
| its disk fails (`stop-leader-disk`) † | 100,000 | 50 more | | **22 / 27** | 22 / 28 |
| every process restarts in turn (`rolling-restart`, 6 trials) † | 100,000 | 50 more | **28 / 33** | | 18 / 21 |
| a majority of the store returns from a 2 s cut (`cut-store`, 1,000 clients) * | 30,000 | 1,000 | **321 / 462** from then | | 9 / 11 |
| from being dead for 3 s (`kill-store`, 5 trials) * | 30,000 | 5,000 | **1,741 / 1,867** from then | | 6 / 8 |
| 1,000 more clients start at once (`stampede`, 3 trials) * | 100,000 | undisturbed | | **33 / 75**: a miss | 14 / 17 |

† At 35ec198, in two and three runs; the median is that of the worst run. Five kills there gave 303 / 306. An earlier run
of each fell over 15 s behind and was stopped, while the VM's host withheld 370 to 500 s of CPU.

**Since then** the client has learnt to [throttle itself](pace.md), and is sparing with quick retries. Commits e7536b1 and aac1452, alternately, three runs
of three trials; each run's worst trial, in ms:

| event | before | after |
|---|---|---|
| `kill` | 304, 304, 306 | 310, 305, 299 |
| `kill-zone`: its tenants; all others | 346, 386, 326; 32, 41, 33 | 413, 331, 401; 33, 85, 201 |
| `cut-clients` | 80, 80, 77 | **237, 235, 241** |
| `term` | 26, 24, 25 | 55, 31, 25 |
| 8,000 clients at 50,000/s: p99 above the floor; server µs | 0.23, 0.13, 0.16; 11.0, 9.6, 10.1 | 0.28, 0.78, 0.25; 10.4, 11.2, 10.4 |
| p99.9 at 1% loss | 10.8, 10.6, 10.7 | 10.7, 10.7, 10.7 |

At 5301fbc, `kill` gave 312, 310 and 308; `kill-zone` 401, 401 and 331; `cut-clients` 234 to 240; and `term` 34, 29 and 54. At 50,000/s, p99 was 0.22, 0.33 and 0.56 above the
floor's, at 1.22 to 1.26 times its CPU. With 300 clients, alternately with tag `baseline`, a kill cost 285, 269 and 271 ms against 3,295, 3,285 and 3,332.

- The generator shares the machine, and tops out near 165,000/s; the waits before the fault are mostly its own. Two
  kills at 150,000/s gave 313 and 326 ms. Cuts go through a proxy in the generator, so they need a lower rate.
- A wait of 250 ms takes `--lease 200ms`. [The lease](#the-lease) says why that was not the default.
- `kill-store` at 100,000/s, and the election in `kill-with-leader` and `kill-zone`, have [later figures](store-failures.md).
- The new clients of `stampede` share the generator's process.
- `cut-store` with 2,000 clients ran the generator and its proxy out of their 20,000 files.
- `stop-leader-disk` makes every write fail. A write that hangs is tested only in the simulator.
- In most trials of `kill-successor` the successor seems to have answered before it died, so read the worst.
