# Why zones that fail in turn cost seconds

Date: 2027-01-10

- **Problem.** The check of clients' records saw Go calls wait 7.3 s when zones failed in turn, seconds apart. One lost zone costs 0.2 s.
- **Finding.** If a zone loses power before the last one's members have rejoined, only two of six members have kept running. The store must then
  restart, which takes 2.6 to 3.3 s. A call that also meets the next such loss, or an overlap in which no majority is up, waits for the sum.
- **Choice.** The restart keeps its wait of 2 s.

## Measured

Real processes in the shipped layout, with six servers, on two cores. Each row is one run.

| fault | down | then up for | longest wait of each round |
|---|---|---|---|
| one zone loses power, 10 times | 1.5 s | 2.5 s | 0.04 to 0.16 s |
| one zone is cut off, 20 times | 0.7 s | 1.2 s | 0.01 to 0.20 s |
| zones are cut off in turn | 4 s | 0.5 s | 0.14 to 0.32 s |
| the same | 12 s | 0 | 0.9 to 1.1 s |
| zones lose power in turn | 3 s | 0.1 s | 2.6 to 3.1 s |
| the same | 2.6 s | 0.1 s | 2.6 to 3.3 s |
| in turn at random, with overlaps and every kind of caller, short of CPU | | | 5.2 s at most, in six restarts |

The first round of each run in turn, which is a lone loss, is left out. A zone that keeps failing and returning by itself cost nothing here, and 51 ms at
most in the simulator. So the 5 to 7 s that were reported of that were not reproduced.

## Why the wait stays

With three members still running, a restart waits 0.5 s: no other restart can have ended without one of them. With two, the other four may just
have restarted unseen. The 2 s let the clock pass that restart's floors, and `spec/spacing.pml` gives a duplicate without them.

## A lead

After a cut, a connection is made again only once it has stalled for 1 s. That is probably the 1.1 s of the fourth row. It was not traced.
