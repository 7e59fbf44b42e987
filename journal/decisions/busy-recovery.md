# A busy fleet recovers

Date: 2027-01-05

- **Problem.** A fleet that was 80% busy took 6 to 18 s to recover from an outage of 20 s, and replaced healthy servers
  meanwhile.
- **Choice.** Beside [its retry budget](retry-budget.md), a client reads its socket before it times anything out, and
  seldom dials while datagrams work. A server keeps its longest lease for 0.4 s after an outage. The balancer no longer
  hurries. Early rounds of renewals stay as they were.
- **Deciding figure.** Recovery took 3.9 to 5.3 s, where commit d90de2f took 6.3 to 16.
- **Superseded in part.** After an outage the lease now lasts a 32nd of the outage's length, in place of the 0.4 s, and
  a client's retry budget refills. Both
  [speed up a failover just after a restart](lease-cost.md#a-failover-just-after-a-restart-of-the-store).
  With those rules, recovery from the store's outage [takes 4.5 to 5.8 s](#measured-again-with-the-later-rules).

---

Except in the last section, figures come from [experiments/strain](../../experiments/strain), four runs at a time on 8 cores each of a 32-core VM, at 16,000 requests a second unless a line says otherwise.
The host sometimes withheld up to a fifth of the CPU, so only runs that were side by side compare.

## Before and after

Alternating runs on a quiet host, 81 to 85% busy. Both builds had the present load generator.

| event | d90de2f | the new client, and all of the above | aim |
|---|---|---|---|
| a zone is cut off for 20 s: seconds from the repair until normal | 8.1, 10.0, 9.6 | **4.6**, 3.9, 3.9 | 4 |
| every member is killed for 20 s | 7.3, 6.3, 7.3 | **5.3**, 4.4, 4.5 | 5 |
| three of five members are killed for 20 s | 16.0, 7.5, 8.4 | 4.5, 4.8, 4.2 | 5 |
| sound servers deposed in those nine runs | 22 | 6, of which 5 after the zone's return | |
| at 2,000/s, a server is killed within a second of the store's restart: longest wait, ms | 73, 1,011, 1,040 | **515, 442, 645** | as the next row |
| another is killed 40 s later | 140, 302, 336 | 183, 102, 102 | |

**A failover just after a restart is still slower than any other.** We reason that a quiet client has spent its tokens on the outage, and so waits to ask a standby.
Giving two tokens for a successful probe did not clearly help: 596 and 887 ms against 405, and on a busy machine 423 against 1,128.
**One thing got worse:** for some seconds after that failover, p99 was 105 ms. In the one old run without the 1 s waits it was about 32.

## Measured again, with the later rules

Commit 490ba75 no longer keeps the longest lease for 0.4 s. These are all six runs of `run.sh ./tso store`, one at a
time on 8 cores of a quiet 32-core VM. The script chose each rate, aiming at 80% busy.

| run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| requests a second | 21,551 | 19,198 | 18,667 | 20,024 | 20,490 | 22,166 |
| busy before the fault, % | 79 | 83 | 76 | 78 | 75 | 76 |
| **seconds from the repair until normal** | 5.6 | **5.8** | 5.3 | 4.8 | 4.5 | 5.2 |
| packets at the height, % of calm | 241 | 257 | 265 | 267 | 262 | 249 |

No run deposed a sound server, left a call unanswered or gave a wrong timestamp.

**Four of the six runs miss the aim of 5 s.** The median is about 5.3 s, where the table above has 4.5, and those runs
were busier. Neither earlier build ran beside these, so they do not show whether the later rules or the machine made
the difference. In every run the cores were saturated for two or three seconds while the backlog drained.

## The client's own delay looked like silence

With the retry budget alone, recovery was still slow, and collapsed when the host withheld CPU. A profile showed the servers forwarding copies and accepting streams, though no server had failed.
In a busy process Go runs a timer almost at once, but a socket's reader waits behind every goroutine that a reply has woken. So requests timed out while their replies lay in the socket.
The copies and dials that followed took more CPU. Each client also dialled the dead store twice a second.

| seconds until normal, one run each | store | minority | zone |
|---|---|---|---|
| the retry budget alone | 9.7 | 9.3 | 6.0 |
| and the socket is read before timers run | 7.8 | 7.8 | 4.5 |
| and, instead, only every fourth step of the search dials while servers answer datagrams | 9.3 | 10.6 | |
| both | 5.5 | 5.1 | 3.2 |

In three of those runs the store took 2 s longer to serve again, which we did not trace: both 7.8s and the 10.6. The rule that shipped is weaker than the one tried, which could have starved
a server that only TCP reaches: it spaces only the dials to the store, and gives a server 1 s of silence.
On a host that withheld CPU, the store's outage took 16.3 and 17.4 s with the budget alone, 8.5 and 12.0 with no dials at all, and 10.2 and 15.1 when standbys forwarded nothing.
Earlier drafts of the client took 12 to 21 s on such a host.

## Early rounds need no spacing

We expected them to matter, since they were a sixth of the packets at the height of a recovery. We tried a least spacing of a 24th of the lease, and no early rounds at all.

| seconds until normal, with a draft of the client | as they are | spaced | none |
|---|---|---|---|
| zone | 5.2, 5.2 | 5.4, 5.2 | 5.8, 4.6 |
| minority | 6.8 | 6.4 | 5.8 |
| store, on a slow host | 12.6 | 11.0 | 11.1 |
| HTTP callers at 5,000/s: median wait, ms | 1.16, 1.13 | 1.80, 1.82 | |

The gain is within the noise, and the cost is certain. So there is no such rule.

## Why sound servers were deposed

1. **The lease fell to 30 ms just as the backlog came.** An outage counted as no delay, so the first grant after it restored the shortest lease. Servers were then deposed for 27 to 200 ms of silence,
   within a second of the store's return. With the longest lease for 0.4 s, 11 runs that killed members deposed 1 server; 10 runs beside them without it deposed 24.
   Counting the outage as a delay also worked (none in four runs), but we reason that it would slow every failover for 14 s.
2. **The server did not run.** We logged each timer that was over 100 ms late, with the kernel's figures. A thread of the server had typically spent 100 to 600 ms of the last second waiting for a CPU,
   and a collection or a step under the core's lock lasted as long. Some stalls outlast even 250 ms. At a zone's return the others had no outage to warn them, and may hold 30 ms leases.
   **This is not mended.** The store cannot tell such a server from a dead one. It needs the clients to share the servers' cores, as they do here.

## Load returns gradually

The balancer planned ten times a second for a returning server, waived its cooldown for it, and began none while others were on probation. All three rules are gone, so at most 64 groups move each second.

| a zone's servers are dead for 8 s: longest wait at the loss, and at the return, ms | 70% busy | 85% busy |
|---|---|---|
| hurried | 67, 92; 88, 45 | 60, 333, and two sound servers deposed |
| gradual | 62, 71; 65, 51 | 62, 113 |
| gradual, and no balancing while a third of the servers are congested | | 75, 71 |

With a later draft of the client, at 79% busy, gradual gave 65 and 44. We did not ship the last row's rule: one run does not show a clear gain, and it would keep relief from the overloaded servers that need it most.
A server already gets nothing until it has been free of trouble for 0.5 s. The price is that one zone of a fleet of 21 servers has its share within 5 s, not 2.

## Two things that a review saw

- **Calls of 200 ms, long after a zone's return,** at 2,000 requests a second. With the old client, nearly every second of the next 30 had one. We guessed at the balancer's handovers, but with the balancer paused p99 was worse.
  With the new client, no call took over 53 ms from the third second on, in two runs. We did not find which of the old client's rules was the cause.
- **200,000 goroutines on one client and two cores.** Each asks again at once, and two cores serve about 100,000 calls a second, so the mean wait must be 2 s. The old client missed 10 s with 0 to 10.5% of calls, in seven runs.
  We guessed that replies queued behind callers for the client's lock. Making callers queue elsewhere halved the throughput. Calls of over 5 s had spent under a second at the lock and in the run queue, and 6 to 8 s
  waiting in the core for their turn or their reply. With the new client 0, 0.32 and 0% missed. Without its reading of the socket before timers, at most 0.01% missed, of a fifth fewer calls. Such a process is simply overloaded.
