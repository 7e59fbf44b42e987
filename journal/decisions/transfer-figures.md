# What transfers cost

Date: 2027-01-04

- **Problem.** Moves, drains and merges must not keep tenants waiting. When 500 merges were sent at once, they did.
- **Choice.** The store's leader keeps at most 16 operators' commands unapplied in its log. The rest wait before they
  stop any tenant.
- **Deciding figure.** The merged tenants' longest wait fell from 205–529 ms to 4–38 ms.
- **Superseded in part.** The balancer that is measured here has since [lost several rules](smaller.md).

---

Three runs each, of real processes on one 32-core machine that other work kept at a load average of 50 to 100. So
the longest wait of tenants that a trial never touches is given too: it is the machine's noise. There were 2,000
groups, 40,000 tenants and 200 clients, with Zipf 1.0. No history had a violation or an unanswered call.

```sh
tso-lab bench transfers move moves drain merge-pairs merge-all --servers 20 --server-procs 2 --clients 200   # 10,000/s
tso-lab bench transfers balance --servers 60 --server-procs 1 --clients 200 --working-set 200 --rate 20000
```

Longest waits are in milliseconds. Sources were an hour ahead.

| trial | bar | result | moved tenants | the target's own | all others |
|---|---|---|---|---|---|
| the busiest tenant moves 20 times | 50 ms more than usual | | 6.0, 9.8, 3.4 | 7.0, 9.6, 3.1 | 6.7, 11.6, 7.2 |
| 8 operators move tenants for 10 s | 200 a second | 1,239, 867, 1,115 a second | 27, 32, 25 | | 10, 21, 9 |
| drain 120 primaries | 1 s | 31, 37, 44 ms | 28, 30, 30 | | 1, 7, 4 |
| 500 merges, 500 targets | 10 s | 376, 381, 382 ms | 9, 23, 15 | 8, 11, 9 | 10, 10, 9 |
| 500 merges, one target | 10 s | 374, 453, 402 ms | 24, 37, 26 | 7, 9, 8 | 10, 13, 19 |

## Merges at once made their tenants wait

The first runs met the bar of 10 s, but the merged tenants waited for most of the time that all 500 took. Each
command was a log entry that sealed its source, and the first fence queued behind all of them. The leader now keeps
at most 16 operators' entries in the log unapplied; a command that waits its turn has sealed nothing yet. The same
build, with and without that limit:

| | all 500 took, ms | moved tenants' longest wait, ms |
|---|---|---|
| 500 targets, no limit | 349, 355, 653 | 237, 275, 467 |
| 500 targets, 16 | 331, 365, 435 | 4, 23, 38 |
| one target, no limit | 492, 317, 651 | 316, 205, 529 |
| one target, 16 | 332, 371, 482 | 5, 16, 25 |

One command that names 500 sources is still one entry, and seals them all together; we have not timed that. The
trial sends its calls down one connection. With a connection to every member for each call, as 500 `tso` commands
would make, one earlier run took 1.0 and 1.3 s, and tenants that had no part in it waited 200 to 300 ms.

## The balancer

Skew is the worst server's load over the mean, or over its busiest tenant's load if that is more. It is worked out
from the load offered, not from the servers' reports. Times count from when the balancer was resumed, about 6 s after
`init`; so the first 14 s or so are the rest that new groups get.

| skew before | after (bar: 1.25) | below 1.25 after | last change | groups changed | of them splits | changes from 45 to 90 s |
|---|---|---|---|---|---|---|
| 2.20 | 1.00 | 19.7 s | 34.7 s | 360 | 9 | 0 |
| 1.91 | 1.00 | 20.4 s | 35.7 s | 374 | 9 | 0 |
| 1.68 | 1.00 | 19.7 s | 21.4 s | 382 | 9 | 0 |

1.00 is a server that has one huge tenant and nothing else; all the others are below the mean. No call waited over 37 ms.

Two earlier runs, with clients on gRPC streams, are not in the table. One, at 15,000 a second, ended at 1.00 too, but
changed one more group at 86 s. In the other the machine was swamped (load average 216, and 60 servers with 32
threads each): calls waited 2 s before the balancer began, and 7% were never answered. It took 45 s to get below
1.25, and was still moving groups at 86 s. We suppose that servers kept dropping out of the plan for not being heard
well, but did not check.
