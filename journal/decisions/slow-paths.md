# A slow path is not a queue

Date: 2027-01-05

- **Problem.** At the real peak the longest wait was 0.3 to 0.5 s with no fault, and the median was half again the
  echo's. The client took the ordinary delays of busy hosts for a queue.
- **Choice.** The client slowly gets used to delays that last, and losses take that back. On a slow path it asks a
  standby at the first timeout. It accepts no older reply than it did.
- **Deciding figure.** On simulated paths like the peak's, the longest wait fell from 433 to about 200 ms with no fault,
  and from 494 to about 245 when a server stops. That misses the aim of 150, and has not been run on real machines.
- **Superseded in part.** What it says of anchors and of a reply's age ended when
  [every request was confirmed](../bugs/leased-requests.md).

---

Every figure is the scoreboard's, in ms unless marked. We tuned under seeds from 401, and compared under four from 501.

`long-tailed-paths` did not look like [the peak](peak-again.md), so we added `busy-hosts`, and fitted its delays to the
echo's. The old client then showed much of what it had shown there: a median of 32 on a path of 21, and a p99 of 102.

## What changed

- **Slack.** A round trip over 4 ms slower than the quickest counted as a queue. It opened a gap, earned no token, and
  made a retry wait 200 ms. Now a delay must exceed the *slack* too. The slack grows by 0.2 ms at each reply that exceeds
  it, up to 50 ms, and loses a sixth at each loss. A sudden queue outruns it, and one that overflows takes it back.
- **A standby is asked at the first timeout** if that took 50 ms and the budget is full.
- **A timeout grows by half,** and no longer doubles. That is what helps at 15% loss.
- **One stall no longer lengthens later timeouts** on a calm path. A scenario found that one, at 51 ms against its 50.

The table is from before that last change, and before the limit on parked requests and the successor's anchor went.
With that change, the first five rows were 21, 76, 194, 246 and 1.02.

| median of four seeds | before | now |
|---|---|---|
| `busy-hosts`: median | 32 | 21 |
| p99 | 102 | 77 |
| longest, with no fault | 433 | 203 |
| longest, when a server stops | 494 | 240 |
| **worse:** packets for a call | 0.92 | 1.02 |
| `long-tailed-paths`: p99; longest | 126; 307 | 122; 224 |
| the busy tenant's longest when its primary stops; when a forwarder does | 445; 361 | 199; 212 |
| 15% loss: longest; with uneven delays too | 202; 308 | 82; 151 |
| failover at light load; at 75%; a hidden primary's p99 | 32; 478; 22 | 32; 479; 22 |
| blocked UDP: longest at first; in a later failover | 1,181; 25 | 1,205; 33 |
| **worse:** a doubled load on CPUs: median | 70 | 84 |
| **worse:** the busy tenant's primary stops, under a lease of 250 ms | 446 | 507 |
| **worse:** last answer after an outage at the peak, s | 2.4 | 2.6 |
| **worse:** normal after a zone returns, behind short queues, s | 4.5 | 5.0 |
| **worse:** slow calls after an outage of a wide fleet, % | 64 | 73 |

Under four fresh seeds from 701, the final build's longest waits in `busy-hosts` were 187 and 269, against 434 and 490.
But the failover at 75% took 507 against 387, and an earlier build's took 497 against 407 under twelve. So it is **worse**.

## Which late replies are safe

None beyond the [reply window](fresh-replies.md) (reasoned). A reply that the network delayed cannot be told from that of
a restored server, or of a frozen one whose freeze the client's own has hidden. A window of two timeouts took
`long-tailed-paths`' p99 from 122 to 91, but did next to nothing for `busy-hosts`. It widens an assumption, so we left it.
To keep the anchor after a reply that is merely too old is safe, since that reply might have been lost. It gained 5%.

## What failed

These had one to three seeds each.

| tried | result |
|---|---|
| no gap at all | Failover at 120%: 3.7 s, not 1.4. |
| no budget | An overload behind short queues had not ended after 15 s. |
| a gap only beyond 30 ms, or when the budget is low | Failover at 75%: 881, not 456. |
| a gap only beyond 40 ms, or after a loss at that server | One stray loss brought the long waits back: 474 in a failover. |
| a quarter of a token for any reply | Median while a zone is lost: 42, not 11. |
| slack for a server that has just returned from an outage | Normal after an outage at the peak: 5 s, not 2.5. |
| the early standby whatever the budget | The same: 3.8 s. |

## What went, and what stayed

We aimed to remove 300 lines, and removed 135. These went:

- The limit on parked requests. It counted for each server, so it could not bind where a server has 700 tenants.
- The check of a forwarded reply by the successor's anchor. Under five seeds it made no clear difference.
- The standby that stands in for a hidden primary. A needed copy already earned a token, which free flights then wasted.
- Half of the cache of routes, the random time of an anchor's refresh, and the sends that were planned for later.

We switched off others, and kept them. The waived acknowledgement saves a fifth of the replies. Without the rule that an
outage does not count as waiting, a returning zone took 11.5 s. Without the tokens that probes and needed copies earn,
the peak's backlog took 6 s. The search and the verification of routes guard promises that the scoreboard cannot see.
