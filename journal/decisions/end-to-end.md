# One round trip for each hop

Date: 2027-01-05

- **Problem.** At the peak a quarter of all calls are for tenants so busy that other servers forward them. Each such
  call also waited for the store to confirm the primary's lease.
- **Choice.** The client checks the primary's clock through the forwarder, so the request needs no word from the store.
- **Deciding figure.** In the simulator, on paths as uneven as busy hosts', a busy tenant's median fell from 22.7 to
  16.0 ms, where other tenants' is 8.4.
- **Superseded in part.** A primary's clock may no longer lag by all the time left of its lease,
  [which was too much](audit.md#after-leased-forwarding). A client [no longer tries](slow-paths.md) a successor's anchor.
- **Superseded.** Leased requests and anchors [are gone](../bugs/leased-requests.md): the store confirms every request.

---

All figures are simulated, from the scoreboard's `uneven-paths` (2 seeds) and `busy-tenant-failover` (4 seeds, medians):
9 servers and 400 clients. None here is from real machines.

## The request's path

| in ms | busy tenant: p50, p99 | others: p50, p99 | replies for each call |
|---|---|---|---|
| before | 22.7, 39.8 | 8.4, 23.9 | 1.27 |
| leased end to end | 15.9, 32.0 | 8.3, 23.1 | 1.25 |
| and no acknowledgement of a first try (chosen) | 16.0, 31.7 | 8.4, 23.1 | 1.02 |
| the same, if the check ignores the time left of the lease | 16.1, 34.2 | 8.4, 23.8 | 1.04 |

- **Safety.** `spec/forward.pml` was written before the code. A forwarder keeps leased and confirmed callers in separate
  requests. To confirm a mixed request would be as safe, but one HTTP caller would slow all the rest (reasoned).
- **The time left of the lease.** An anchor makes the primary's clock seem behind by the delay of the request that set it. Under a
  30 ms lease the tolerance is under 4 ms, so an ordinary slow anchor spoilt the next quick reply. What matters is only that the
  request left before the lease ended, so a reply now says how much was left. The bound on a reply's [age](fresh-replies.md)
  is the same, but allows a timeout for each hop. A saturated client still discards replies that it reads too late;
  we did not measure that again. At first a client allowed all the time left, [which was too much](audit.md#after-leased-forwarding).
- **Datagrams in flight.** A forwarder had one, so a caller waited for the round trip before its own. Eight, spread over a timeout,
  saturated the new primary after a failover: the longest wait was 141 ms, against 78 with four. But a quarter of a timeout is no
  shorter than a round trip on a noisy path (reasoned), so a forwarder now waits for an earlier datagram for 4 ms at most.
- **The acknowledgement.** A forwarder said *parked* and then sent the values: three packets for a call. Our first version without
  it let each later call put off the retry of a lost one, which a new test found.

## When a server stops

A client whose forwarder was late used to go to the primary and its standbys. When the primary stopped, every forwarder was late,
so the whole crowd fell on the successor. Now a client stays with a forwarder that is only waiting, and otherwise takes another.

| the busy tenant's longest wait in ms, and that of the server's other tenants | before | now |
|---|---|---|
| its primary stops, under a lease of 250 ms | 775; 391 | 455; 272 |
| its primary stops, under a lease of 30 ms | 62; 38 | 87; 88 |
| a forwarder stops, under a lease of 30 ms | 80; 51 | 39; 50 |

**The second row got worse.** That failover ends before a client would have left its forwarder, so there was nothing to gain, and a
leased reply from a new primary can fail its check. A client therefore also tries the anchor that it has for the successor; without
that the figure was 97. We did not trace the rest. Under the long lease the limit was the successor's own queue.

A replacement forwarder that was picked at random was sometimes dead, so a client takes the last server that answered it.

## What went

- **The congestion signal.** Clients told a server that they saw a queue, and it then asked for the longest lease. So the busiest
  tenants had the slowest failover. We meant to delete the balancer's handicap for a server that keeps failing too. But without
  both, `TestSlowServerIsGivenLess` ended with a p99 of 128 to 290 ms under three seeds, against 4 to 34, so the handicap stays.
- **Two sketches and a table** of busy tenants. One exact count replaces them, and a tenant is very busy as soon as it has made a
  second's requests. The report at the end of each second now sorts all the tenants that were served.
