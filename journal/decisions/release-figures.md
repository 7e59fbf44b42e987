# Release 0.4.0 beside 0.3.0

Date: 2027-01-10

- **Problem.** Most of [the page of figures](../../docs/performance.md) predated 0.3.0, and the release had not been timed as a whole.
- **Choice.** Time it in turn with 0.3.0, and measure the page anew. What was replaced or left out is in
  [earlier-figures.md](../earlier-figures.md#the-page-before-release-040).
- **Deciding figure.** A starved server costs 48 ms, against 2,032, and a lost zone 95, against 1,047.

## In turn, under one generator

The generator of 970caf6b drove that build and b471386e in turn, on a VM of 32 AMD EPYC cores:

```console
TSO_BENCH_BINARY=path/to/either/tso experiments/peak/slice ./tso calm starved kill zone fleet
```

The host withheld 10% of the CPU in 0.3.0's first run, 0.9% in the release's first, and 0.3% or less in the rest. No run had a wrong answer or an
unanswered call. Each run with a starved server had one failover, in both builds, and no other run had one without a kill.

| case | figure, ms | 0.3.0 | 970caf6b | aim | [b7cbaf06](third-gains.md), on another host |
|---|---|---|---|---|---|
| 600,000 a second, no fault | longest wait | 6,765, 4,476, 1,876 | 31, 25, 24 | 40 | 24 |
| | p99 | 4,392, 995, 50 | 10.2, 7.9, 7.1 | 8 | 6.7 |
| | servers' µs a request | 23.5, 20.8, 19.2 | 16.7, 17.5, 16.3 | | |
| | the store's | 6.1, 4.4, 4.5 | 6.6, 7.1, 7.1 | | |
| a starved server | longest wait | 12,448, 2,032, 1,184 | 54, 47, 48 | 100 | 55 |
| | p99 | 2,377, 100, 74 | 6.6, 5.7, 5.3 | | 6.1 |
| a killed server | longest wait | 264, 219, 44 | 42, 39, 39 | 60 | 39 |
| a killed zone | longest wait | 1,047, 1,071, 251 | 95, 90, 98 | 200 | 85 |
| 60 servers, 100,000 a second | median | 5.56, 1.88, 1.40 | **1.62, 1.12, 1.06** | 0.9 | 1.13 |
| | p99 | 27.9, 6.6, 4.2 | **6.0, 4.2, 4.6** | 3 | 4.3 |

Among twelve servers the store spends about half as much again on a request as it did in 0.3.0, and the sum of both is a little lower.
[Spreading the gatherers](all-gatherers.md) shows no gain here over b7cbaf06, but those two did not run in turn.

## The rest of the page

That is of 35f8619a, on other VMs of the same kind. It differs from 970caf6b only in [the age of a raise](../bugs/raise-aged-by-two-clocks.md).

**The aim for p99 with no fault did not hold there.** Its three runs gave 15.6, 7.1 and 14.8 ms, and longest waits of 47, 35 and 62. The host
withheld 12%, 0.7% and 0.6% over the sets of cases that they were part of. So over all six runs the median p99 is 9.0, which misses 8, and the
median longest wait 33, which meets 40. At 900,000 a second only one run of three kept up. The runs with three zones lost 2.7%, 2.8% and 0.1%.

Two of those runs met our own limits of time. One had given its figures and its verdict by then. The other lost its light load, which was run later, on the
slower VM of the languages and the large cluster, and is the last of its list. That VM lost at most 1.9% in a run.

**Failovers with no fault.** One of the three runs with 50,000 Go clients had one. One of the three fleets of 500 servers had 17 while
`tso init` gave it ten million tenants, and none afterwards. Neither is traced.

Not measured again: 40,000 and ten million consecutive tenants, the crowd of readers and the long listings, outages under crowds of clients, a
paused server among twelve, and the generator alone. Nor was the baseline run again.

## One Go client has lost a tenth

The page's rates for one client were below the earlier page's, so both releases ran `tso-lab bench limit` in turn, each with its own client and
cluster. These are thousands of calls a second. The first three runs were on the slower VM. In the next three the host withheld up to 3%, and in the last three nothing.

| | 0.3.0 | 35f8619a |
|---|---|---|
| 1,000 callers of one tenant | 593, 334, 612; 468, 477, 348; 541, 510, 544 | 344, 375, 365; 342, 329, 482; 482, 460, 481 |
| 4,000 callers of 100 tenants | 521, 443, 685; 498, 541, 573; 579, 624, 638 | 610, 418, 466; 399, 386, 541; 573, 602, 546 |

So in the quiet runs **the first is 11% slower than in 0.3.0,** and the second 8%, and the medians of all nine are 26% and 6% lower. The cause is not traced.

## Beside the build before

The release then ran five times in turn with bdc97298, under one generator. The host withheld a fifth of the CPU in the older build's
first run, which is left out here: its longest waits were 1,054 and 3,440 ms, with one needless failover.

| requests a second | figure | bdc97298 | the release |
|---|---|---|---|
| 600,000 | median, ms | 1.04, 1.11, 1.02, 1.02 | 1.30, 1.23, 1.07, 1.12, 1.09 |
| | p99 | 6.5, 10.7, 6.7, 7.1 | 15.0, 8.9, 6.1, 6.6, 6.4 |
| | longest | 25, 33, 25, 31 | 48, 30, 20, 22, 28 |
| | the store's µs a request | 5.5 in each | 7.0 to 7.2 |
| 900,000 | p99, ms | 22, 18, 9.1, 12 | 17, 461, 30, 22, 8.5 |
| | longest | 59, 47, 29, 40 | 50, 958, 251, 56, 27 |
| | needless failovers | none | one in each of the first two runs |

So p99 at 600,000 is unchanged, and over all eleven runs of the release its median is 7.9. **But the store spends 28% more, and at 900,000,
where the machine is full, the release is worse.** The likely cause is that full rounds overlap behind a queue (13aaf2b0), which has
gained only in the simulator. This was found too late to check a release without it. Time that first, and take it out if it is the cause.
