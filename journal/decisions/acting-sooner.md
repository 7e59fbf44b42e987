# Acting on a sick server sooner

**The problem.** Nine [scenarios of sick machines](judging-sickness.md) missed their bars. Timelines of every server's
queue, and of every packet of the slowest call, showed one cause behind most. Once a queue passes the clients' timeout
of 10 ms, each call brings a retry, a copy and a forwarded request, so the queue grows three times as fast as time
passes. The store needed 0.35 s to dismiss a weak server. By then the calls that had piled up were enough to start the
same spiral at its successors.

**The choice.** Dismiss on less evidence, since a dismissal takes 10 ms and clients hear of it from the other servers.
A server whose queue grows for 50 ms while it reads less than the median is dismissed, after about 0.15 s in all. The
successors then hardly queue. An evenly starved server's longest wait fell from 525-770 ms to about 100.

---

## What each change gains

The longest wait in ms, under seeds 1 to 4 unless a row says otherwise. Each row adds to those above it.

| change | scenario | before | after |
|---|---|---|---|
| Average queues over 25 ms and not 100; judge weakness after 50 ms and not 200 | even starvation | 588, 770, 631, 525 | 102, 112, 464, 259 |
| No timeout under 50 ms for 1 s after news of a failover | lost zone, seeds 1 to 3 | 830, 1,090, 1,028 | 192, 260, 232 |
| Members time a server's rounds themselves, since its reports stand in its link's queue too | narrow link, seeds 1 to 3 | 870, 402, 475 | 201, 391, 168 |
| In that second a timeout brings a copy and no retry | two sick, failures in 9 seeds | 5 | 0 |
| Weak means under the median rate, and not under three quarters of it | bursts, failures in 9 seeds | 2 | 0 |

[Cheap false alarms](cheap-false-alarms.md) came in between, and cured the overload and the fleet that is all starved.
With them and without the longer timeout, two sick servers still failed 6 seeds of 12, and the lost zone 9.

At the end, under seeds 1 to 12, the worst waits were: half lost in bursts 225, most lost in bursts 170, even starvation
163, narrow link 269, two sick 288, a sixth 256, and the lost zone 396. Under seeds 13 to 28 the narrow link failed once
(1,291) and the sixth twice (447 and 831). Those were not traced, so these two and the lost zone remain as P286. The
overload failed 2 of the first 12 seeds (621 and 661), and the starved fleet one (1,026).

On 32 cores, with one of twelve servers throttled at 450,000 requests a second, the longest waits were 72, 52 and 59 ms,
against 85, 79 and 74. The p99 was 1.05 times that with no fault, and runs with no fault had no failover. That build had
other changes too, and lacked the last of the client's here.

## Faults that this found in the controller

Two tests of the balancer had gone with its capacities. Each needed a new rule once it was restored.

- **A zone whose path to the store had grown longer gave groups away.** A server's limit now allows for the delay that
  all its zone's other servers have.
- **A server that had failed under its load got 15 groups back,** where it could carry 12, because all shares grow
  quickly in an overload. For 30 s it now gets only what it was measured to carry.
- The quick verdict at first dismissed healthy servers after a zone's stall, up to eight in a run. They read little because
  they were sending their backlog's replies. So none is weak for 3 s after a failover or its own long silence.
- A dismissed server's share of a tenth could be one busy group, which filled a narrow link. It is now a hundredth.

## What did not help

| idea | result for two sick servers and the lost zone |
|---|---|
| Successors by rate (`experiments/successors-by-rate.patch`), again | No clear change. |
| The first standby as the successor, so that detours guess right | 9 failures in 18 runs, against 8. |
| Successors from outside the group, once its members have an even share | 9 in 18. The standby still gets each tenant's first request. |
| A client's gap of one queue in place of three, or of 100 ms at most | No clear change. |
| A least timeout of 100 or 150 ms after news | The lost zone failed 8 and 9 seeds of 9, since a successor there is sick. |
| A patient client asks a standby for news | 11 failures in 24 runs, against 13. |
| Cut the share of a busy server that loses grants | No fewer healthy servers failed in `TestStallOfOneBusyServerBringsDownNoOther`. |

## The detector's other rules

`slow_link.go` went, with the detector's exception for quiet servers. O271 went with it: a busy server behind a slow link
reads less than it did, so it is weak. The other rules were switched off to see whether the controller covers them.

- Without `flappingServers`, a server that keeps failing inherits 8 groups. It shows no symptom while it is idle.
- Without the rules that hold back claims and verdicts against a busy, lossy server (`newlyOverloaded`, `noteClaim`,
  `patienceWith`) and four lesser ones, `TestStallOfOneBusyServerBringsDownNoOther` failed under 9 seeds of 100, against 2.
  A short port that is full loses packets and shows no queue, so the controller does not see it.
- Without `onTrial`'s 2 s and two of the waits for busy servers, it failed under 1 seed of 60. They concern loss too, and
  each mended a rarer failure than so few seeds could show. They stay.

So the count of thresholds has not fallen. The halving of a share and that exception went. The glance of 50 ms and the
memory of a server's usual rate came, and the two for slow links moved. One controller would need loss as a symptom.

## Left

- A quiet client that has met a sick server's queue grows patient, and may hear no news for 0.3 s. Most of the traced
  waits over 300 ms were such single calls.
- A server with a third more load than any other still waits 3 s, if it stalls and is not weak.
- A successor that is evenly starved is only relieved for the first 3 s after a failover.
- A server that is dismissed by mistake while it queues is nearly idle for 30 s.
