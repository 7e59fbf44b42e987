# A path for grants

Date: 2027-01-04

- **Problem.** A store member answered lease renewals under the same lock as all its other work. So any long step
  delayed every lease, and renewals had to be rationed.
- **Choice.** Renewals go to a second small state machine, the *grant path*, with its own lock, socket and goroutine.
- **Deciding figure.** The options were reasoned. An HTTP request, which waits for a renewal, fell from about 6.3 to
  0.6 ms at the median.
- **Superseded in part.** A very busy tenant's forwarded calls [stopped waiting for a renewal](end-to-end.md), until
  [every request was confirmed](../bugs/leased-requests.md).

---

A member answered renewals under the same lock, and on the same goroutine, as everything else. That had three costs.

- A grant took 27 µs in a profile with 300 servers: CBOR both ways, several allocations, and a system call for each datagram.
- To protect members from that cost, early rounds were rationed: 100 µs between them for each server in the fleet. A confirmed request took
  6.3 ms with 60 servers, where a bare HTTP round trip takes 0.3.
- Every step of the catalog delayed every grant. With a 250 ms lease only `init` and restarts were long enough to matter. With a 30 ms lease, a snapshot is.

## What we built

The grant path is a second state machine in the member, with its own lock, socket and goroutine. [The architecture](../../internal/core/store/grant/path.go) describes it.
These were the choices. We built one option of each, and only reasoned about the others.

**A copy of the catalog's servers, not a lock on the catalog.** A reader's lock would still wait for a long `Apply`. A copy can lag, so we asked what a lagging copy can
break. A grant harms nobody until the member says that it has no grants left. So the two functions that tell the core what to say, `releaseTime` and `sinceLastGrant`, themselves stop
the path before they read, in one turn at the lock. Safety then does not depend on the core having passed the news on in time.

**The core gets the latest renewal of each server, not a queue.** A queue would make the core's work grow with early rounds, and would need a limit and a rule for what to drop.

**One socket and one lock, not one for each share of the incarnations,** as we had sketched. One goroutine answers 115,000 renewals a second, and 2,000 servers send 48,000.
In a profile of a member with 1,000 holders, 65% of the time was in the kernel, 9% under the lock and 10% in the core.

**A prefix byte selects the socket.** An express datagram is an ordinary one with one byte before it, so checksums, encryption and replay protection are unchanged.

**Early rounds are paced by their answers.** One is in flight for each server, and there is no timer. A least gap of 1 ms would alone have used up the bar for one caller,
and Go's timers do not go below a millisecond in an idle process. A pause of one round trip after each round would double the wait where the round trip is the network's, and would still not leave
a member idle in a large fleet. But a round ends when a *majority* has answered, so that rule alone lets the slowest members drown. Hence the window: an early round skips a member that has two renewals unanswered.

The price is that the store's cost now follows demand. If every server always has a confirmed request, one core of each member is full, and rounds slow down until they fit.

## Figures

On a quiet 32-core VM, with 5 members and 60 servers, old (c1bdc0b) and new alternately, three runs each. Medians of HTTP requests, in ms.

| | bare | at the primary | forwarded | a member's cores, at the primary |
|---|---|---|---|---|
| one caller, old | 0.29–0.30 | 6.2–6.3 | 6.4–6.5 | 0.18–0.20 |
| one caller, new | 0.27 | 0.60–0.65 | 0.75–0.86 | 0.22–0.23 |
| 60 callers, old (8,900 a second) | 0.40–0.44 | 4.5–4.6 | 4.5 | 0.48–0.50 |
| 60 callers, new (17,600 a second) | 0.41 | 1.05–1.06 | 1.37–1.44 | 0.58–0.59 |

With 2,000 lightweight holders a grant costs 14 to 15 µs, and an echo's datagram 10; all the figures are in
`git show 365641d:docs/performance.md`, under "Grants and confirmed requests".
With every holder sending early rounds back to back, the longest time
from the start of one granted round until the next was granted was 66 ms, against 59 with routine rounds only. During an `init` that held the core for 533 to 596 ms, it was 58 to 90 ms.

**A very busy tenant's forwarded calls gain only while the primary has CPU to spare.** The rounds are no longer rationed, so they cost the primary more. All on loopback, under Zipf 2.5:

| work | the tenant's p50, old | new | servers' CPU a request, µs: old, new |
|---|---|---|---|
| 15,000/s, 9 servers on 3 CPUs of a busy machine, forwarding from 3,000/s; two runs | 1.1, 1.3 ms | 0.72, 0.60 | 82–90, 101–111 |
| 60,000/s, 21 servers on one CPU each of the quiet VM; three runs | 3.9, 3.8, 3.6 ms | **4.7, 4.3, 4.7** | 79–82, 83–84 |

We think that the primary's one CPU is full in the second row, but did not confirm it. A run at 200,000/s under Zipf 1.3 measured only its load generator. We have not measured across
machines, where a round trip of 3 ms paces the rounds far more slowly than loopback does.

## How it is checked

- The simulator answers renewals in the middle of a core's event, whenever the core takes the lock, and can stall a core while its grant path runs.
- A race at one lock is too rare for random seeds to be relied on. So one test runs each side at every moment at which the other has released the lock, for `Revoking`, for entering
  an era and for opening one. It catches four planted bugs.
- The model already made "grant" and "report" single steps, which is what the lock provides. Two new rules split each in two, and each split gives a wrong answer.

## What went wrong

- **The core mistook its own delay for a server's silence.** It measured the gap between renewals from when it took them, up to a 10 ms tick late. Under a 30 ms lease no server then counted as
  steadily ready, so a deaf server was never revoked (seed 880594). A first fix added a tick to the threshold. The grant path now records the true gap.
- **The first version allocated.** A buffer on the stack escaped through the checksum. A test now counts allocations.

## Not done

- Where UDP is blocked, a renewal can still wait behind a proposal or a load report on the same TCP link, which waits for the core.
- A server counts its grants under its core's lock. The grants have their own socket, and their reader spins for the lock as clients' readers do, but a long step in a server still delays them.
- The cost under TLS was not measured, because the lightweight holders have no certificates.
