# What thousands of groups on a server cost

Date: 2027-01-08

- **Problem.** With 10 million tenants in 20,000 groups on six servers, a failover and p99 took twice as long as with
  2,000 groups, `init` held a member for 130 ms, and a crowd of readers slowed a failover by half.
- **Choice.** Five local changes, found by a profile of all that runs under a core's lock. One changes a format: a
  failover's delta says only what has changed in each group.
- **Deciding figure.** A failover and p99 now take about 1.5 times as long as with 2,000 groups. The aim was 1.2.

---

| change | what it gains by itself |
|---|---|
| A status leaves the tenants packed. | It spelled out every tenant that `init` had made, under the lock: 80 MB for each status and each scrape of the metrics. That was two thirds of a survey's CPU. |
| A failover of 3,333 groups is sent as successions. | 187 KB became 24 KB. Encoding, decoding and following it fell from 4.7 to 1.3 ms, with addresses of two letters. |
| Successors are named with less sorting and garbage. | 6.3 to 5.5 ms |
| `init` sizes its tables first, and fills the heap of sizes from the leaves. | 79 to 40 ms |
| A server keeps its groups in order. | Two sorts of them a second. Not timed by itself. |

The times are of `BenchmarkFailover` and `BenchmarkSteps` in `core/catalog`, or a variant of the first, on shared cores.

**The wrong guess** was that the readers' cost lay in their number. The survey's own comment said that it copied no
tenant, which had been true until `init` began to keep evenly spaced tenants as three numbers.

## What is left

- **Steps over 10 ms.** `init` makes every group in one entry, and a restore indexes every tenant in one. No tenant is
  being served then. Spreading either over entries needs a catalog that is half made, which every rule would have to allow for.
- **With random IDs, a process can stop for 0.1 to 0.5 s** as it takes in a view, or sends a backup or a log. The steps that
  showed it were idle ticks, so the likely cause is a collection that waits for a copy of 90 MB. That is not proven.
- **One run of three with the crowd** had waits of 174 and 294 ms, and one failover of six with random IDs took 150 ms.
  Neither is traced.
