# A zone that falls silent

Date: 2027-01-10

- **Problem.** When four servers of twelve and two members of six were paused at 400,000 requests a second, the longest wait was
  a very steady 188 ms. The aim was 120.
- **Choice.** Servers of one zone that stop together with a member are borne for two leases, and not for 120 ms. That moment is timed
  exactly. The first candidate of an urgent election is no longer refused for being a moment early.
- **Deciding figure.** 119, 124 and 106 ms, against 511, 431 and 182 in turn with those.

## The timeline

`experiments/timeline`, on a VM of 32 cores. Times are ms after the fault, over three runs of each build.

| | 7f0a0d2c | with 95 ms borne | later, without these changes | with them |
|---|---|---|---|---|
| the first campaign | 44 to 56 | 37 to 58 | 54 to 59 | 38 to 54 |
| a new leader | 55 to 82 | 60 to 94 | 78 to 94 | 42 to 58 |
| members suspect | 125 to 138 | 103 to 113 | 126 to 137 | 63 to 70 |
| `Dismissing` is applied | 137 to 145 | 108 to 117 | 138 to 145 | 68 to 76 |
| `Dismissed` is applied | 150 to 164 | 117 to 128 | 144 to 155 | 78 to 91 |
| successors serve | 153 to 170 | 119 to 131 | 148 to 160 | 79 to 94 |
| longest wait | 214, 458, 212 | 162, 155, 159 | 511, 431, 182 | 119, 124, 106 |

**A wrong guess:** that the waits followed each other, and could be made to overlap. The election already ran while the silence
was borne, and no trace showed a wait for a gatherer or an upstream. The time was one timer, 20 ms for the two entries and the delta,
and 20 to 45 ms in which the successors worked off the calls that had piled up. That last part grows with the first. In three runs of six
the longer outage also left clients patient, and calls that began after the failover waited for over 400 ms.

## The options

| the silence that is borne | longest wait | what it gives up |
|---|---|---|
| 120 ms, as before | 182 at best | nothing |
| 95 ms, for any servers that stop together | 155 to 162 | a stall of 95 to 120 ms, of any servers |
| **two leases, if they are of one zone and a member has stopped too** | 106 to 124 | a stall of 60 to 120 ms, of a whole zone |

No design can both ride out a stall of 90 ms and serve everybody 120 ms after a loss, since the steps after the suspicion take 40 ms
or more. So **this is a trade.** The long silence is for servers that may have stalled over the same work. A member does none of that work,
so its silence at the same moment is evidence of another kind. A needless failover also spends the allowance, so a zone that keeps
stalling costs one failover in 10 s at most. Where delays have made leases 60 ms or longer, nothing has changed.

The first draft did not ask for one zone. With 100 servers and six members on four cores, six servers of all zones were then dismissed
together, after 76 to 125 ms of silence. The member's own zone is not compared, since members need not name one.

## The election

In eight of the nine runs without the change, the first campaign failed. The candidate's turn begins just as its timeout ends, and
each of the others gives the leader up only at a tick after its own. By the order of turns, the next is usually the lost leader's. That cost 20 to
30 ms. While a failover waits, a member now seconds a candidate from half a heartbeat before its own timeout. In the simulator, under 24
seeds, there was a leader after 33 to 63 ms, against 63 to 93. Successors served after 63 to 75 ms, against 124 to 134.
Alone this gains a zone nothing, since the election was hidden behind the 120 ms. Without it, the shorter silence would wait for a leader.

## What stands in the way

- The two entries and the delta take 15 to 25 ms under this load, for 670 groups.
- Most of the longest calls waited at the standby that did not get their group. It redirects them, and they join the end of the
  successor's backlog, which is 15 to 25 ms long.
- Servers that stop without a member, such as a rack's, still get 120 ms.
- On many noisy machines, one zone's seven servers were dismissed after 123 to 317 ms of silence, most likely because their leases differed. The
  first few could vouch for the rest. That was not built.
