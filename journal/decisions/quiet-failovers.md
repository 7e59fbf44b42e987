# A quiet client fails over as quickly as a busy one

Date: 2027-01-10

- **Problem.** With 50,000 clients that call once a second, successors served 40 ms after a kill, but calls waited for up to 365.
- **Choice.** Once a client has had no false alarm for 10 s, its first timeout brings a copy. And a path's quickest round trip counts for
  no more than twice the slowest of the latest replies, or 50 ms if that is more.
- **Deciding figure.** A simulated quiet client waits for 55 ms, and not 230. On real processes the aim of 100 ms is still missed.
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

In each of those calls, the client's latest replies had taken 3 ms at most. The first and the last are mended. The bound on a path moves
only when a reply comes, so a client whose servers are all far keeps its long timeouts however seldom it calls.

**The rules as they are now have not been timed on real processes.** Two earlier versions bounded the whole timeout in the same way:

| longest wait, ms | before | the first version | the second, in later runs |
|---|---|---|---|
| a killed server | 188, 168, 134 | 100, 117, 70 | 137, 108, 149 |
| the same, of calls that began within 1 s of it | 187, 168, 134 | 59, 54, 55 | |
| a killed zone | 288, 216, 349, in an earlier build | 165, 164, 150 | |

The first version's longest calls began over 1 s after the kill, and were not traced.

The zone's wait is now the store's: its last successor served 148 to 160 ms after the first kill.

## What lost

`experiments/quiet-rounds.patch` made the estimate of a server's rounds forget by time. That mends only one of the three.
It also shortens timeouts that are already under 50 ms, which brings false alarms.

The first version's bound on timeouts held at all times, and it forgot a false alarm after 5 s. That and
[moving copies](slow-standbys.md) made `TestOverloadOfManyQuietClientsEndsWithItsCause` fail now and then, with its shorter queue:

| rules | seeds | calls that meet a full queue: the median; the most. About 1,800 fail |
|---|---|---|
| before | 36 | 695; 1,140 |
| the first version | 12 | 815; 2,596 |
| with 10 s | 36 | 760; 2,221 |
| the second version: the bound too waits for 10 s without a false alarm, and no copy moves while those are common | 36 | 705; 1,279 |

With its longer queue, the second version failed 4 seeds of 12, against none, and the bound alone was the cause. Behind ports that are 80%
full, the rounds' deviation keeps timeouts near 100 ms. At 50, which is that queue's length, the overload returns. So that memory stays,
and can still give a quiet client a first timeout of 100 ms.

The second version also failed `TestRelaysStreamThatBringsNothingGetsATrickle`, with 96 batches against its limit of 80. Under other seeds the
old rules failed 8 such cases of 42, and the new ones 4, so the client had never kept that bound. It now counts the batches, up to 64.
Two such cases of 24 still have more, by a way that was not traced.

## Cost

A client whose servers are partly near and partly over 50 ms away sends a needless watch to a far one, if it has heard only near ones for 2 s.
