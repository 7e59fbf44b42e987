# Judging a run that no one machine saw

Date: 2027-01-04

- **Problem.** A run at the peak makes 1.5 billion calls on many machines whose clocks differ. The checker wants one
  history on one clock.
- **Choice.** Each machine checks its own calls, and bounds its clock's error by asking its peers. A sample of the calls
  is then checked across machines.
- **Deciding figure.** None; reasoned. Afterwards, one machine's 7.7 million calls were checked and packed into 300 KiB
  in 5.4 s.

---

The peak takes about 190 load machines, each with 8 million calls in eight minutes: 1.5 billion calls, of which we can
carry home some 300 KiB a machine. And the promise is about real time, which no two machines agree on. So the checker,
which wants one whole history on one clock, could not simply be given more files.

## Options (reasoned, not tried)

- **Trust the wall clocks.** They agree to tens of milliseconds, a hundred round trips, and we step them on purpose.
- **Send every call to one judge during the run.** It would double the traffic that we are measuring, and the judge
  would be cut off by the faults that matter most.
- **Check where recorded, and merge a sample.** Chosen. Any part of a clean history is clean, so a sample can miss a
  violation but never invent one, and the report can say just what it left out.

## Clocks

A round trip to a peer that knows the reference to lie in [earliest, latest] bounds our own offset, with no assumption
that the two ways take equally long. The bound then loosens by 200 µs a second, for drift, in both directions of time.
Each kept call is widened to all the reference time that it may have taken, and the usual checker runs unchanged.

Everyone asking share 0 would give the tightest bounds, but would have one machine talk to 900. Instead each asks two
peers five times a second: its parent in a tree of eight children a node, and the next in a ring. Since a peer answers
with *bounds*, any peer will do, and a dead parent only costs its children some width. The alternative was to report
offsets between pairs and add them up when merging; then a lost report would orphan a whole subtree. Bounds that
contradict each other mean that a clock broke our assumption, so that machine gives up its claim, and says so.

Chains close the gap that the bounds leave, since a handoff needs no clock. The receiver asks through a client that
already uses the tenant, and drops the handoff if it has none. A fresh client would look the route up, reach the new
primary, and so could never catch the old one. The price is that chains favour popular tenants.

## What to keep

A tenant's calls on one machine are of use only beside its calls on another, so every machine ranks tenants by the same
seeded lot. A generator is not told of faults: a slow call marks one. Faults take turns at the room, or a lost zone
would crowd out a lost server. Percentiles come from a histogram for each second, so that windows can be named
afterwards. We wrote that histogram (16 buckets a doubling) rather than take HdrHistogram, because it has to shrink to
a byte budget, which it does by rounding buckets up. The plot is written by hand too: a plotting library would put its
fonts into the one binary that also serves timestamps.

## Measured

One generator's synthetic history of 480 s, with four faults, checked and packed on three cores:

| rate | calls | time | allowed | timeline | percentile error | calls kept | fault excerpts kept |
|---|---|---|---|---|---|---|---|
| 16,000/s | 7.7 million | 5.4 s, 1.1 GiB | 300 KiB | 116 KiB | 4.4% | 24,775 | 351 of 781 |
| 500/s | 240,000 | 0.2 s | 60 KiB | 29 KiB | 19% | 3,398 | 105 of 105 |

The first row kept only four tenants whole, fewer than we had guessed. That first version ended a machine's sample at
the first tenant that did not fit, so the unluckiest of 190 machines would have ended it for all. Now a report lists up
to 64 tenants that it skipped. Even so, at the peak most of the evidence across machines is chains and fault excerpts.

Twelve real generators on one busy machine, 12,000/s for 24 s: we killed a server and a generator that was the parent
of three others, then paused a server and another generator for 4 s. All eleven survivors kept a bound, of 0.11 ms at
the median and 0.57 ms at worst, and 4,689 handoffs were checked. That is loopback with one real clock; drift and
lopsided paths have been tested only with modelled clocks.
