# The peak, which collapsed twice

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
[The figures](../docs/performance.md#the-peak). Those machines were the worst that we have had. The echo floor, which resent every 100 ms, buried
itself on them: waits of a minute and more. With its resends backed off it still lost 7%. So there is no floor to compare with, and p99 was 178 ms.

Between the runs we had the balancer give slow servers less. Steady p99 went from 220 to 178 ms, and the longest wait from 5.3 to 3.9 s; that is one
run each, on hosts whose other work we cannot see. Half the servers were marked as slow, which is why nothing is now learnt while so many are.

We suspected that pacing itself made the tail, by taking a stalled host for a queue. In the simulator, with a sixth of the machines
stalled a quarter of the time, p99 was 60 ms with it and 56 without. So we left its threshold alone. We did not try it on those machines.

For the record, the run at a third of the size had a steady p99 of 30 ms against its floor's 12, and waits of 0.3 to 1.3 s for single faults.
