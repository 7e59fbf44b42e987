# Sick servers, and one controller of shares

**The problem.** A dead server cost its tenants 30 ms, and one that was stopped for 70 ms in every 100 cost them 2.2 to
3.6 s at the peak. It stretched its own lease over its stalls, and renewals go round the clients' socket, so the store
saw neither the stalls nor the queue. When it did lose its groups, it looked well while idle and got them back.

**The choice.** Each renewal reports direct evidence: time lost to stalls, the wait in queues, and the rate that is
read. One pure function, [`health.Judge`](../../internal/core/store/health/health.go), turns that into dismissals and
shares. A machine that cannot serve is dismissed. One that only has too much load hands groups over.

On 32 cores, with twelve servers at 450,000 requests a second and one of them starved so, three runs each:

| | longest wait, ms | p99, ms |
|---|---|---|
| release 0.3.0 | 2,172, 3,641, 2,726 | 210, 320, 305 |
| with the new shedder and the clients' news of ousted servers | 1,928, 847, 868 | 241, 80, 86 |
| with the controller too, but no waits from the socket yet | 94, 83, 92 | 7.8, 5.7, 5.9 |

That build dismissed no healthy server there, nor in three runs each of a killed server (longest 101, 770 and 81 ms), a
lost zone (189, 169 and 395 ms) and an overload. The 770 ms was not traced.

This supersedes the capacities of [the balancer](placement.md) and of [overloads](overload.md).

## Why this evidence

- **Stalls.** The core notes a gap of 20 ms between events, if its timer was overdue. Load cannot look like that, since
  a busy server has one event after another. One stall counts for 75 ms at most, so it takes two. A server that has
  lately stalled wakes every 10 ms, so it shows its sickness while it is idle, and needs no trial with real groups.
- **Rate.** A server with a standing queue reads all that it can, so its rate is its capacity. A healthy one that is
  overloaded reads more than the median, and a weak one less.
- **The busiest server is not dismissed at once,** because its own load may have spent its quota. That costs up to 3 s
  if it really is sick.

## What was tried

| design | result |
|---|---|
| Dismiss by delay, and by pace against the server's own usual rate | `starved` 84 to 139 ms. But 1 or 2 healthy servers were dismissed in each overload, a failover could cascade, and five scenarios failed. One stall, or a successor's backlog, looked like a sickness. |
| Cut a share by 0.7 after each 0.2 s of queue | Oscillated. A queue outlasts its relief by 0.6 to 1 s, so a healthy successor went down to 0.1 and its load swamped the next. With two sick servers of six, p99 was still over 300 ms after 3 to 8 s. With measured shares it was normal within 2 s under three seeds. |
| Cut after 0.4 s, and never dismiss for a queue | A server with a third of its CPU cost 2.1 s in the simulator, against 0.6 to 0.8 s now. Clients hear of a handover only through its queue. |
| Call a server well if its queue is under half of the fleet's limit | In an overload all were well, and a starved one got its share back. Well now means under 20 ms. |
| Let a share rise at once, by 2% a second | A smaller machine overshot every 12 s. It now rests for 30 s. |
| Choose successors by rate | Alone it showed no gain (longest 3.3 s, against 1.7 s). With the controller, five scenarios under three seeds changed by -52 to +43 ms. It needs a new field in the log, and was left out: see `experiments/successors-by-rate.patch`. |

## Thresholds

Nine went with `placement/capacity.go`: `capacityBackoff`, `failureBackoff`, `capacityRecovery`, `maxHandicap`,
`queueReports`, `harmlessQueue`, `queueRatio`, `hiddenLoad` and `overloadQueue`. So did the balancer's `queued` and
`swamped`. Eleven came in `health`, besides the halving at a dismissal, and five in the server's meters. So the count
has not fallen. But the new ones are on one page, and cover stalls, which nothing did.

## Left

[Acting sooner](acting-sooner.md) and [recovered servers](recovered-servers.md) supersede some rules above, and take up these points.

- The longest waits in the simulator now come from the failover itself. Successors are chosen by counts, so one gets
  32 groups while another gets 25, and the clients' repeats fill it for half a second. A choice among two standbys
  does not cure that. It may help where one group is as heavy as a whole server, which the scenarios lack.
- A server behind a narrow link can be dismissed for silence before it has reported a queue. It then gets a full share
  back once, which costs up to 1.5 s.
- A server counts as busy by its reports of load, which are a second apart. One that fails sooner than that under a new
  load keeps its share, and only its probation grows.
- A stall is reported only when it ends. Members could add a present silence to it, and act 40 ms sooner.
- A path that has become longer looks like a queue for up to 30 s, and a busy server behind it hands groups over.
- O271 stays: the only busy server has no peer to show that its rate is low.
- `slow_link.go`, `flappingServers` and `newlyOverloaded` in the detector may be needless now. None was tried.
