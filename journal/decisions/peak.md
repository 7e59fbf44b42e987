# The peak, which collapsed twice

Date: 2027-01-04

- **Problem.** At 3 million requests a second the cluster collapsed, and did not recover. Clients turned to costly
  streams, and each failover passed its load to the next server.
- **Choice.** Break those loops, and [make clients slow down](pace.md) when they see a queue.
- **Deciding figure.** The first run had 560 failovers in 40 s. The last two answered all of 2.7 billion requests, and
  none waited over 7.8 s.
- **Superseded.** The client [was rewritten](request-path.md), and so were [the rules for judging servers](judging.md).
  A tenant that is too busy for one machine is now [forwarded](end-to-end.md).
  [docs/performance.md](../../docs/performance.md) has the present figures.

---

**The run.** Five members and 60 servers on 4-core VMs, and 8,000 clients on 56 8-core VMs, at commit c874d38: 3 million
requests a second, with every client starting in the same second. A rehearsal on 17 machines, at the same rate a server,
had gone well. The echo floor ran first on the same machines: 2.95 million a second, p50 6.9 ms, p99 21 ms (leaving out one
client machine that stalled for 26 s even then).

We used Zipf 0.7, not 1.0. At 1.0 the busiest of 40,000 tenants alone asks 270,000 times a second, unbatched, and one of
these VMs carries about 100,000. No placement can split a tenant.

**What happened.** Eight seconds in, the first lease lapsed. Within three more, dozens of servers had been revoked, and
it went on: 560 failovers in 40 s. The cluster answered about 90% of requests, with a median wait of 1.6 s, and showed no sign of
recovering; we stopped it after 100 s. **In 255 million calls checked there was no duplicate and no reversal.**

**What we guessed, and what we saw.** We expected the store, swamped by renewals for confirmed requests. It was at 40% of one core,
and its longest step was 14 ms. The servers were the ones in trouble: 140% of a core against 45% in the rehearsal, 510 MiB
against 30, and about 1,000 open files each. Their memory was already at 250 MiB *before* the first lease lapsed. One client
machine had 6,600 files open. So clients had gone over to gRPC streams, while datagrams were working.

Three loops, found by reading the code against those figures:

1. **One stream begot sixty.** A timestamp that came on a stream made the client believe that datagrams were blocked, until
   the next datagram came. Requests in that moment went on streams too, and their answers renewed the belief. We do not know what
   opened the first stream; some links between these VMs were dead when they started. Now a stream says nothing about other peers
   while datagrams are bringing timestamps.
2. **Revoking passed the load on.** A server that was too busy to hear its promises was deposed after 500 ms, and its groups
   tipped the next one over. "Only if another server is well" is no brake when there are sixty. Now, if three or more are unwell at once,
   they get 3 s. A server that is *silent* is still revoked at once, so a dead zone costs no more than before.
3. **Held requests were gone through at every change of the view**, and a storm makes many changes a second. One server's longest
   step was 72 ms, and we suspect this. A long backlog is now gone through once in 20 ms at most.

The first two have tests. Earlier limits on the fallback (`overload.md`, `failover.md`) had each been tested against silence,
never against a stream that *works*. And the simulator could not see any of this, since in it nothing was ever short of CPU
([now it can be](pace.md#a-simulator-that-can-be-overloaded)).

## The second run

Machines for the full size were refused, so we ran a third of it at the same rate a server, again with every client starting at
once. It started cleanly, and ran five minutes and five single faults with no needless failover and 32 MiB a server. That is
not proof of the fixes: we did not run the old build at this size, and no link was dead this time.

**Then it lost a zone, and did not recover.** The seven failovers took 300 to 423 ms. But the busiest VMs had been 90% busy,
and now had half as much again to do. The backlog grew to 920,000 requests, some 5 s *before* the first needless failover, so
revocation did not start it. Messages a request doubled, 231 leases lapsed, and 22 servers were deposed despite the longer
patience. Eighteen seconds after the zone came back the backlog still stood at over 600,000, and the load ended.

[pace.md](pace.md) has the fix. What we had meant to try, reasoned only, was a part of it:

- Much of these VMs' cost is in their network, ahead of the socket, where neither our shedding nor the promises' own socket
  can help. Only clients can relieve that, and today a slow primary makes them send *more*: a hedge to a standby goes with
  every first attempt, outside the retry budget, and a relay follows it. Hedges should come out of the budget.
- A returning server waits to be steady before it gets groups, and each needless failover doubles that wait. Under overload
  the balancer keeps capacity idle just when it is needed.
- The simulator should charge time for each message, so that it can find such loops.

## The third and fourth runs held

With [pacing](pace.md), the full size ran twice on one set of machines, through every fault, with all answered and no wait over 7.8 s.
[The figures](#the-figures-of-those-runs). Those machines were the worst that we have had. The echo floor, which resent every 100 ms, buried
itself on them: waits of a minute and more. With its resends backed off it still lost 7%. So there is no floor to compare with, and p99 was 178 ms.

Between the runs we had the balancer give slow servers less. Steady p99 went from 220 to 178 ms, and the longest wait from 5.3 to 3.9 s; that is one
run each, on hosts whose other work we cannot see. Half the servers were marked as slow, which is why nothing is now learnt while so many are.

We suspected that pacing itself made the tail, by taking a stalled host for a queue. In the simulator, with a sixth of the machines
stalled a quarter of the time, p99 was 60 ms with it and 56 without. So we left its threshold alone. We did not try it on those machines.

For the record, the run at a third of the size had a steady p99 of 30 ms against its floor's 12, and waits of 0.3 to 1.3 s for single faults.

## The figures of those runs

3 million requests a second, as starts and commits, from 8,000 clients that all begin in the same second; 60 servers, 2,000 groups, 40,000 tenants.
Members and servers are on 4-core AMD EPYC VMs in three zones, and clients on 56 of 8 cores. Their network runs in software on those cores,
and **their hosts were busy**: at one look they withheld from none to 45% of a server's CPU. Popularity is Zipf 0.7, because at 1.0 one tenant alone exceeds such a VM.

Two runs on the same machines, of 440 and 465 s: first at commit 2d9913d, and then with slow servers [given less](pace.md#machines-differ).
Each cell is the second run, with the first in brackets. **All 2.7 billion requests were answered, and no check found a violation.**

| | p50, ms | p99, ms | longest wait of any tenant, ms | messages a request | the failover itself, ms |
|---|---|---|---|---|---|
| five minutes of steady load ‡ | 16 (17) | 178 (251) | 3,922 (7,804) | 1.045 (1.033) | |
| a server with 120 primaries loses power | 16 (17) | 163 (262) | **1,115** (2,586) | 1.05 (1.04) | 308 (304) |
| a primary is paused for 4 s | 16 (17) | 211 (194) | **2,039** (2,356) | 1.05 (1.04) | 301 (301) |
| a group an hour ahead is merged into one whose primary is killed | 16 (16) | 149 (163) | **1,489** (1,924) | 1.05 (1.05) | 302 (301) |
| the store's leader is killed (first run: and its successor) | 16 (16) | 143 (170) | 1,117 (1,327) | 1.05 (1.04) | |
| a zone of 20 servers and 2 members is cut off for 10 s | 24 (19) | 387 (355) | 3,237 (3,261) | 1.05 (1.05) | 303–511 (345–368) |
| the 25 s after it returns (first run: 17 s) | 20 (19) | 220 (274) | 3,224 (2,827) | 1.04 (1.03) | |
| the echo floor, for 17 s: **93% answered** within its 2 s of patience | 14 | over 2,000 | | 1.32 | |

‡ The second run's begin after 30 s. The first run's include its start; without that, p99 was 220 and the longest wait 5,299.

| bar | |
|---|---|
| 99.9% answered; no duplicate or reversal; no tenant over 10 s | met |
| one dead server costs under 1 s | **missed**, at 1.1 s. But waits of a second or more came in steady state too, so the run cannot show what the death added to its 308 ms |
| p99 within twice the floor's | **not shown.** The floor could not carry the load on these machines. On others of the kind its p99 was 21 ms, and 178 is eight times that |

We put the long tail down to the busy hosts, without proof. On quieter VMs of the same kind, six servers at 55,000 a second each had a
p99 of 23 and 17 ms, against the floor's 21 and 17. A server took 14 µs a request and at most 36 MiB, and a member 0.3 to 0.4 of a core. The second run had no
needless failover, and the first had one, of the server whose host took 45%. Clocks were bounded to 13 ms (20); 1.3 million handoffs
between machines were checked. Retries and the sharing of requests both count in "messages a request".

![Rate and waits through the second run](peak.svg)

```sh
tso bench --store $MEMBERS --tenants 40000 --clients 8000 --rate 3000000 --skew 0.7 --duration 465s \
  --seed $T --start $T --share $I/56 --generators $GENERATORS --report $I.report   # on each client machine
tso check *.report --window steady=30s,330s --window crash=342s,352s --plot peak.svg
```
