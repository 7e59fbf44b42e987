# What the rules of cluster version 3 cost

Date: 2027-01-08

- **Problem.** Marks, closing ceilings and the vacant seat add messages and a file. None should slow a call.
- **Choice.** Keep them. They were measured together, so no rule has a figure of its own.
- **Deciding figure.** A failover takes as long as before. With three servers, one series of two showed a median wait
  that is 0.08 ms longer.

---

The builds ran in turn on a VM of 32 cores that did nothing else. The loads are those of
[performance.md](../../docs/performance.md), and the newer build's generator made the calls. A dagger (†) marks a run in
which the host withheld 3% of the CPU or more.

| | bb304fd4 | version 3 |
|---|---|---|
| first series, at f230fcc7; 3 servers: median, ms | 0.85†, 0.81†, 0.76 | 0.77, 9.49†, 0.75 |
| p99 | 12.7†, 3.3†, 2.7 | 3.0, 169†, 2.9 |
| 60 servers: median | 7.7†, 3.7†, 5.0 | 4.3, unfinished†, 3.7 |
| p99 | 55†, 8.3†, 11.4 | 9.7, unfinished†, 8.3 |
| 15% of clients' packets lost: p99; longest | 365†, 362; 2,392†, 1,690 | 373, 362; 1,467, 1,720 |
| second series, at a9212e14; 3 servers: median | 0.76, 0.76, 0.76 | 0.84, 0.85, 0.82 |
| p99 | 2.8, 2.5, 3.1 | 3.5, 3.9, 4.3 |
| servers' CPU a request, µs | 35, 36, 35 | 37, 37, 37 |
| 60 servers: median | 3.6, 3.8, 4.0 | 3.4, 4.1, 4.6 |
| p99 | 7.7, 8.3, 8.2 | 7.4, 10.1, 11.7 |
| at 88078463; 120 primaries killed: median of 5 trials | 64, 56, 57 | 58, 54, 57 |

The second series' difference with three servers is outside the older build's range, and has not been traced. The first
series did not show it.

The first series gave its failovers 75 s, which was too short for ten trials, so both builds lost those rows. Two of its
runs ended before the lossy row. That row is sixteen times [what it was with leased requests](../earlier-figures.md), in
both builds.
