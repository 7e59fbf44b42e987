# A false alarm must cost less than the call

Date: 2027-01-10

- **Problem.** At 130% of capacity some calls waited for over a second. And 1,000 quiet clients brought down twelve servers
  that were only 60% busy, with no fault at all.
- **Choice.** A client's first copy is a *watch*, for which a standby with a queue sends nothing. The client does not repeat
  a request that most likely stands in a queue, and new calls do not wait behind it.
- **Deciding figure.** Simulated, the longest wait at 130% fell from 977 ms to 455. The quiet crowd's fell from over 12 s to 64 ms.
  Real processes at 130% still wait for 1.4 to 1.9 s.
- **Supersedes** parts of [false alarms](false-alarms.md).

---

Figures are the simulator's scoreboard unless they say otherwise, as medians of two to four seeds.

## Where the waits passed

Counts of datagrams and traces of the slowest calls showed one cause. With no timeout under 200 ms, the longest wait at 130%
was 328 ms. So all the rest came from false alarms.

1. The queue passes 10 ms within 50 ms of the start. In the next 250 ms clients sent 1,395 retries and 1,584 copies, beside
   2,668 new datagrams. A copy costs the servers seven messages, and a call two. So the queue leapt to 200 ms.
2. A late tenant's new calls then waited for its oldest, and then for the window: three round trips in all.
3. A call that had never been sent counted as a retry if its server had timed out, and waited for a token.
4. Standbys claimed the groups of servers with long queues. The seal stood in that queue too, so the store dismissed the
   server for holding up a claim. In the quiet crowd it dismissed eleven of twelve within 3 s.

## What each change gains

A draft had a switch for each. It also had a *hesitation*, which lost: see below.

| longest wait, ms | `130%-of-cpu` | `quiet-at-60%` |
|---|---|---|
| before | 977 | 12,440 |
| new calls go freely, and not behind a late one, alone | 825 | |
| hesitation alone | 658 | |
| both | 537 | |
| and a copy in place of the first retry | 512 | |
| and a watch, which gets a refusal when it expires | 476 | 11,670 |
| the same with no refusal | 376 | 11,300 |
| the same, and a standby remembers its queue for 200 ms | 341 | 80 |
| the last, but with the refusal | | 11,380 |
| **as it is now** | 455 | 64 |

So at 60% the extra cost must stay under two thirds of a call: one datagram in, and nothing out.

| after an outage, in `surge-60%`, eight seeds | gain |
|---|---|
| The store allows for a server's queue before it calls its view behind. | The most failovers in a run fell from 4 to 0. |
| A server's trouble from over 5 s ago brings no copy before a timeout. | Normal after 8.25 s, and not 9. |
| No repeat within twice the primary's last queue, however old that is. | The worst run ended with 32% of calls slow, and not 83%. |

Simulated failovers did not change with the draft: 30 ms at light load, 62 at 75%, 21 for quiet clients, and 126 for a zone.

## Real processes still miss the aim

Three servers had a sixth of a core each, under TLS, and 4,000 clients made every call through the library's core. The host was
shared. The builds ran in turn, and differ only by this change. Lists have every run of those series.

| offered for 5 s | longest wait, ms: before | after | dismissals: before | after |
|---|---|---|---|---|
| 55,000 a second, about the capacity | 1,730, 1,560, 1,126 | 171, 1,528, 343 | 0, 1, 1 | 0, 1, 0 |
| 73,000, about 130% | 2,192, 2,014, 1,894 | 1,944, 1,442, 1,433 | 0, 0, 0 | **1, 1, 1** |

At 130% the start is milder: its worst quarter second had 12,812 answers a second in one run before, and
44,316 in one after. But with the dismissals, 87 to 94% of the calls were answered during the surge, against 98%. Of two more runs
one had a dismissal, and its log says that the server kept stalling. On a sixth of a core, a turn of 2 ms looks like a stall of
12. Why that now happens more often was not found. Thousands of parked watches may lengthen a tick. Untried: to dismiss nobody for
stalls while most servers queue, and servers with whole cores. [A later entry](no-room.md) has the cause.

The longest waits that remain follow a lost datagram: the sockets overflow at about 200 ms of queue, and a retry then comes
after 500 to 900 ms, behind a gap and patience. The simulated sockets held 500 ms, which hid that.

## Cost

- A lost request of a quiet client waits 200 ms and not 10, if its standby has had a queue. A busy client repeats it
  once any call has been served promptly.
- If a primary and the standby that is asked both die, a quiet client tries the other after 200 ms, and not 20.
- A server of 0.3.0 forwards every watch, so the gain needs both sides upgraded. It needs no cluster version.
- There are two new constants: `shortQueue`, and the three queues that the store allows. None was removed.

## What failed

- **Hesitation.** After an unanswered copy or a late reply, the whole client sent nothing more for 200 ms, until some reply
  was prompt. With a quicker gap it gave 331 ms. But one late reply then slowed the next failover, which two tests forbid.
- **Undoing timeouts when a late reply shows them false,** as TCP's Eifel does: 988 ms. The burst is over before that reply comes.
- **A shorter longest gap,** 250 ms for 500: no change. The gap was near zero when the waits were longest.
- **A gap that follows all servers' delays** took a sixth off the median at 130%. But an old mean then held up a quiet client.
- **No early repeat even after a long timeout.** With 20 ms of jitter and 1% loss, 129 calls of 18,000 took over 200 ms.
- **Retries that slow down while nobody answers** cut an outage's packets by a quarter, and recovery was no quicker.
- **No claims by a standby that has a queue.** The calm standbys of a slow primary make most of them.
- **A slower forwarder behind a slow primary:** no change.

## Still open

- **P160.** After an outage at 60%, calls still time out 15 s later under 3 seeds of 16, where it was about 5. One server
  keeps its queue, since retries add a third to its new requests. Claims then move its groups, and the redirects
  overload the next. A primary could drop a repeat that was already in its socket when it served the original. That was not tried.
- At 75%, the quiet crowd still overloads the servers by itself. One watch for each call is then too much.
- K22 is a cost of handshakes, which none of this touches.
