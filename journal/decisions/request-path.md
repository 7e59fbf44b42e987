# One request path

Date: 2027-01-04

- **Problem.** Each tenant in a client sent its own packets and retries, so traffic grew with load and with trouble. And
  all of one busy tenant's packets went to one machine.
- **Choice.** A client keeps one queue for each server, and many requests share a datagram. Servers forward through the
  same code, which lets a very busy tenant spread over the fleet.
- **Deciding figure.** At 3 million requests a second on 21 servers, p99 was 680 ms with the old client and 89 ms with
  the new, in one run of each.
- **Superseded in part.** The queues stand. The gap and the retries [were reworked](retry-budget.md). A forwarder's
  window and the clients' reports of queues [were replaced or removed](end-to-end.md).

---

[internal/core/client/doc.go](../../internal/core/client/doc.go) gives the rules that came out of this. [any-server.md](any-server.md) covers HTTP, gRPC and PD callers,
and [client-tests.md](client-tests.md) what became of the old client's tests.

## The problem

The old client kept its state for each tenant. Each tenant sent its own packets and its own retries, so traffic and work grew with load and
with trouble, and retry budgets, pacing and relay lines tried to undo that afterwards. A review showed three results:

- After 20 s without a store, one client with 100 waiting calls sent 1,200 messages a second. A fleet's last answer came 9 to 45 s after the store's return.
- One tenant asked 280,000 times a second took p99 from 7 to 326 ms, because all its packets went to one machine.
- At 3 million requests a second on 21 servers, p99 was 404 ms.

## The decision

The unit is now the destination: one queue, one round-trip estimate and one limit for each server. A datagram is built as it leaves. Servers
forward through the same core, which replaces the relays and their lines, and lets a very busy tenant spread its clients over the fleet.

Three smaller choices were only reasoned, and not measured against alternatives:

- **Calls have places, and a request has a span of places.** A request's callers are then fixed by two numbers, so a late caller cannot join it, and
  building a request costs a binary search however many calls wait.
- **A forwarded request stays parked in the forwarder.** If that server is promoted meanwhile, it answers the request itself.
- **A tenant is very busy by its rate and its number of clients.** A few clients gain nothing from a forwarder, since each combines its own calls.

Of the client's constants, only those of the window and the gap were compared on real machines, and the least timeout and `hedgeAfter` against one other value.
The rest were reasoned: the life of a forwarder, the waits before a stream is tried, and the bounds on parked requests. So were the server's thresholds for a very busy
tenant, 30,000 requests a second from 100 clients. They were in force in every run below, but no other value was tried.

## Window or gap

We meant to ship one of the two, and ship both, because each failed where the other worked. [Two patches](../../experiments/README.md#in-the-history) have each alone.

**In the simulator** (`TestOverloadAfterALostZoneIsBorneAndEndsWithItsCause`; a zone is lost, and the rest are offered 105% of their packets).
Each client asks each server six times a second, so calls seldom meet in a window. Cells are the median, p99 and longest wait in ms, in the 5 s after the loss.

| limit | network drops after 20 ms | queues up to 100 ms | queues without end |
|---|---|---|---|
| the old client | 48, 609, 1,242 | 68, 346, 785 | 68, 346, 785 |
| window of 2, or 1 in a queue | 81, 602, 1,550 | 56, 407, 1,070 | 75, 811, 1,520 |
| gap that doubles with delay or loss | 32, 410, 868 | 38, 619, 1,290 | 120, 1,660, 2,270 |
| window, and that gap | 18, 315, 749 | 27, 418, 934 | 48, 808, 1,490 |
| window, and a gap of twice the delay | 38, 392, 907 | 35, 396, 815 | 100, 768, 1,440 |

The window alone cannot hold a short queue down, and the gap alone lets a long one grow. With an endless queue every new design has a worse tail than the old client.
We kept the gap that is a plain function of the delay, because it has no state.

**On 45 machines** (21 servers, 2,800 clients; one run of each, 10 to 15 s). The network is tunnelled in software, and is the bottleneck: at 3 million
a second even a thin echo beside the load has a p99 of 35 to 100 ms.

| limit | p99 at 3M/s, ms | p99 at 1.05M/s, over the thin echo's |
|---|---|---|
| the old client | 680 | |
| window of 2, or 1 in a queue of 10 ms | 131 | |
| gap alone: 3 times a delay of over 10 ms, up to 200 ms | 194 | |
| both of those | 163 | 1.04 |
| window of 1 | 97 | |
| window of 2, or 1 in a queue of 2 ms | 101 | 1.19 |
| window of 1, and a gap of 3 times a delay of over 3 ms, up to 30 ms | 66 | **1.68** |
| gap of 3 times the delay, up to 30 ms plus half of it, once the *mean* shows 4 ms | 63 | 1.19 |
| gap of 4 times the delay, up to 20 ms plus the delay, on the same condition | 60 | |
| the same, with a least timeout of 25 ms and standbys after 80 ms | 55 | |

The first guess, a large gap that begins late, was wrong. It was the best in the simulator, but on real machines the gap itself became the tail. A small
gap that begins early keeps the queue from forming. It must not begin on noise, as the row with 1.68 shows, so the mean has to show the queue too.
The last row would have slowed recovery from loss and from a hidden primary.

We then simplified the last row but one to a step: no gap below 4 ms, and 20 ms plus the delay above it. That was a second wrong guess. At 1.05 million a second,
one slightly slow server was enough to put 20 ms on its tenants' calls, which at that rate have nothing to share.

| gap | p99 at 3M/s, ms | p99 at 1.05M/s, over the thin echo's |
|---|---|---|
| the step | 78 | **2.38, 2.38, 1.35** |
| growing from nothing at 4 ms, 4 times as fast as the delay | 89 | 1.09, 1.09 |
| growing from nothing at 8 ms, 8 times as fast | 106 | 1.04, 1.09 |

We shipped the second. It gives up the 60 ms that we aimed for at three times the peak's load, for the sake of p99 at the peak itself.

A window of 2 for forwarders gave a p99 of 30 ms for Zipf 1.3 against 33 for a window of 1, beside thin echoes of 9.7 and 11.6 ms. That is no gain, so it is 1.
Sending everything through one home server under congestion was [tried later](returning-overload.md#what-we-tried), in the simulator.

`git show 365641d:docs/performance.md` has the final figures, old against new, under "On 45 machines".

## What went wrong on the way

- **Copies use up values.** After a restart of the store, a group has two million values until the horizon catches up. Calls for 65,536 values, copied to
  three servers, used them up, and a scenario waited a second longer. An overdue tenant now asks only for its oldest calls.
- **We removed the congestion signal, and its test still passed.** It passed because the slow server was being deposed. With the signal back the test failed, and our first
  explanation, the balancer's cooldown, was not the cause. Datagrams of many requests no longer cap the rate that a congested server reports, so its learned
  capacity was too high, and hysteresis then kept it overloaded. Once that was mended the cooldown did matter, for a server that had just been refilled.
  An overloaded server is now exempt from both.
- **An independent review** found a wrong answer: a server with no view yet forwarded a request of another cluster. A request is now vetted at every try.
  It also found two ways for a call to wait for ever, and three missing bounds.
- **Replies outgrew their request under TLS,** because each late answer has an envelope of its own. A request's least room rose from 68 to 106 bytes,
  so a datagram holds 11 requests and not 17.
- **A flood of forwarded requests cost leases,** because each peer's datagram took its own turn at the core's lock. A batch now shares one.
- **Claims came too easily** when one unanswered forwarded request was enough. Four old tests failed, and the rule of two requests is back.

## What is still there

- The client core had 17 named constants, two more than we aimed for ([it now has 15](returning-overload.md#seventeen-constants)), and a few literals from TCP's estimator. The old one had 39. It is longer than before, about 1,500 lines against 1,070:
  it took over the choice of streams, and its comments are fuller. Retry budgets, relay lines and two of the three dialers are gone.
- Clients still tell a server that they see a queue, and the balancer still learns its capacity from that. `TestSlowServerIsGivenLess` is the measurement that kept it.
- **A fleet that is short of CPU recovers from an outage in 4.6 s, and we aimed for 3.** We guessed that copies to standbys were the cost, and skipped them while the primary
  was serving: 4.5 s against 4.4, so we dropped that. With 6 cores for the clients and not 2 it took 3.1 s. In the simulator it takes about 2.3 s.
- **Large calls can still use up a group's values after a restart,** and then wait up to a second for the horizon. One scenario shows it under 7 of 60 seeds; it was 3 of 60.
  A larger reserve would mend it, but the reserve is part of the argument that two restarts are safe, so we left it. ([Since mended](store-failures.md#the-whole-store-returns).)
- **A flood of requests that ask to be forwarded costs more than it did,** when they were only redirected. [client-tests.md](client-tests.md) has the figures, and [forwarded-flood.md](forwarded-flood.md) the cause.

## An independent check

A check with its own harness and its own checker found no duplicate or backward timestamp in 5 million calls, through 84 episodes of kills, pauses, moves and
restarts with forwarders in use. Two runs of chaos, with 225 faults, were clean too. The longest wait of a Go client was 5.5 s. Two HTTP calls took 10.1 and 10.4 s. That
caller chose a server at random for each try, with a timeout of 2 s, and probably drew stopped servers five times running.

**The overload that keeps returning was not cured** ([it has been since](returning-overload.md)). The check rebuilt the setting of [the audit](audit.md#fourth-round): 300 clients that make 12 calls a second each,
and six servers whose networks take 850 packets a second and drop the rest, so that they are over 80% busy before any fault. A call is slow if it takes over 100 ms, and
"normal" means under 1% of calls. One run of each, with the default lease:

| client | normal after a lost zone returns | normal after a doubled load ends | worst relapse | longest wait |
|---|---|---|---|---|
| the old one | not in 60 s | not in 60 s | | 4.3 s |
| the new one | 27 s | 10 s | 50% slow, about every 13 s | **8.0 s** |
| the new one, with standbys asked only after 700 ms | 35 s | 22 s, and not for long | 8% slow | 4.0 s |

We aimed for 3 s. Such quiet clients have nothing to put in a shared datagram. The last row suggests that copies to standbys, and their forwarding, feed the relapses and the
longest waits, but are not what makes recovery slow. It is no fix, since it would more than double a failover. We did not find what starts a relapse.

## A narrower window under congestion

At 3M/s on the 45 machines, one run each at commit af7baf9: p99 was 93 ms as shipped (the thin echo's was 71), 78 with every window narrowed to 1 while the client sees congestion (58),
and 326 with a gap of at least 20 ms as well (185, and the generators lagged). The echo moved with the figure, so that may have been the hosts. We tried to repeat the first two in twelve runs on fleets a third of the size,
but gave each generator three times as many clients. The generators saturated, two runs left calls unanswered, and neither build was ahead. So the narrower window is not shipped.
