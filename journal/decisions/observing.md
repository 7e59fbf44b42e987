# Watching a cluster without slowing it

Date: 2027-01-04

- **Problem.** The status page, metrics and logs can delay a store member's work on leases.
- **Choice.** All of them draw on one report, which is copied under the member's lock and worked out outside it. The log
  drops lines sooner than wait.
- **Deciding figure.** At 2,000 groups the copy holds the lock for 0.34 ms, or about 1.4 ms a second for any number of
  readers.
- **Superseded in part.** Leases [no longer share that lock](grants.md). The copy is now
  [made in parts](activity.md#what-we-got-wrong), and failovers are [read from the catalog's history](one-status.md).

---

A store member grants leases under one lock, and a lease may be a few hundred milliseconds. A page that
refreshes, a scraper and a log all want that lock too. Figures are from a machine with more work than cores; where
none is given, we only reasoned.

**One diagnosis.** `tso status`, the page and the cluster's metrics are all drawn from `admin.Report`, so they cannot
disagree about what "no standby" means.

**Copy under the lock, think outside it.** At 60 servers and 2,000 groups a status takes 1.1 ms, of which 0.34 ms is the
copy (`BenchmarkStatus`). The page and the metrics share one report for 250 ms, so any number of them hold the lock for
about 1.4 ms a second. Counters kept up to date by the catalog would make that nothing, but put the operator's
questions into the code that the proof rests on.

**We thought that was enough.** Then 24 clients fetched the page flat out, 640 times a second, from a cluster on a 250 ms
lease. No lease lapsed, but the longest hold of a confirmed request rose from under 10 ms to nearly 300. We put that
down to drawing competing with promises for the processor, and pages are now drawn one at a time. That caps them at one
core; what it gains is not measured, because other work swamped the machine during the second trial.

**Drawn by the server.** The page is 21 KB of HTML and SVG, and its script only swaps it in. A script that drew from
JSON would need a second route, a second copy of the wording, and 40,000 tenant IDs or a third route to look one up.

**Followers.** Servers used to report their load to one member, which passed it to the leader. They now send it to
every member: a few more messages a second, one hop less, and a follower has the same charts. Each member times
failovers by its own clock, off the log. A follower that had been paused woke to a dead server's queued renewals, and
showed 99 ms for a failover of 1.1 s; a failover now counts from no later than the silence that a majority must have seen.

**Waits cost the request path one comparison.** A request that is served at once has one clock reading, so there is
nothing to time. Only held requests are counted. That is not what a caller feels, which only clients can measure, and the
page says "inside a server".

**The log drops lines sooner than wait.** With a plain writer planted, a server whose stderr was a full pipe never served,
and the process test failed. A goroutine for each line would be unbounded, and lose their order. The price of the
queue is that a crash can lose the last lines before it; the panic itself is written directly.

**Variables.** `TSO_` and the flag's name, with one exception. `tso bench` starts its own cluster unless given `--store`,
so an operator's exported `TSO_STORE` would have aimed it at production. Commands that make their own cluster have
their own prefix, and their children inherit no `TSO_` variable.
