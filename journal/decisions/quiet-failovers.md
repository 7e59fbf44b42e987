# A quiet client fails over as quickly as a busy one

Date: 2027-01-10

- **Problem.** With 50,000 clients that call once a second, successors served 40 ms after a kill, but calls waited for up to 365.
- **Choice.** Once a client has had no false alarm for 10 s, it no longer goes by what slow times taught it. Its first timeout brings a
  copy, and no timeout exceeds twice the slowest of its latest replies, or 50 ms if that is more.
- **Deciding figure.** A killed server's longest wait fell from 188, 168 and 134 ms to 100, 117 and 70.
- **Supersedes** the section on the target's shape in [the timeline](failover-timeline.md).

---

The runs are `experiments/peak/one-machine --servers 15 --rate 60000 --raw-threads 6`, on 32 cores. Old and new rules ran in turn, in one
traced build.

## The cause

The client's memories all count samples, of which a quiet client takes few. The longest calls showed three. Their last false alarms were over 20 s old.

| memory | what it did |
|---|---|
| A path's quickest round trip, if its only samples date from the crowd of connecting clients | timeouts of up to 184 ms |
| The deviation of the servers' rounds, which counts eight times | timeouts of 55 to 100 ms |
| The 64 replies that make up for a false alarm | two timeouts before the first copy, and not one |

In each of those calls, the client's latest replies had taken 3 ms at most. So one bound on the result covers every estimate behind
it. The bound moves only when a reply comes, so a client whose servers are all far keeps its long timeouts however seldom it calls.

The two rules were not timed apart. `TestOneSlowMomentSlowsNoLaterFailoverOfQuietClients` has 230 ms without them, and 52 with them.

| longest wait, ms | before | after |
|---|---|---|
| a killed server | 188, 168, 134 | 100, 117, 70 |
| the same, of calls that began within 1 s of it | 187, 168, 134 | 59, 54, 55 |
| a killed zone | 288, 216, 349, in an earlier build | 165, 164, 150 |

The zone's wait is now the store's: its last successor served 148 to 160 ms after the first kill.

## What lost

`experiments/quiet-rounds.patch` made the estimate of a server's rounds forget by time. That mends only one of the three.
It also shortens timeouts that are already under 50 ms, which brings false alarms.

The real runs had a first version, whose bound on timeouts held at all times, and which forgot a false alarm after 5 s. That and
[moving copies](slow-standbys.md) made `TestOverloadOfManyQuietClientsEndsWithItsCause` fail now and then, with its shorter queue:

| rules | seeds | calls that meet a full queue: the median; the most. About 1,800 fail |
|---|---|---|
| before | 36 | 695; 1,140 |
| the first version | 12 | 815; 2,596 |
| with 10 s | 36 | 760; 2,221 |
| **as it is now:** the bound too waits for 10 s without a false alarm, and no copy moves while those are common | 36 | 705; 1,279 |

The new timing also failed `TestRelaysStreamThatBringsNothingGetsATrickle`, with 96 batches against its limit of 80. Under other seeds the
old rules failed 8 such cases of 42, and the new ones 4, so the client had never kept that bound. It now counts the batches, up to 64.
Two such cases of 24 still have more, by a way that was not traced.

## Cost

A client whose servers are partly near and partly over 50 ms away sends a needless watch to a far one, if it has heard only near ones for 2 s.
