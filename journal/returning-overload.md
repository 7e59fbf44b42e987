# The overload that kept returning

## The problem

An [independent check](request-path.md#an-independent-check) ran 300 clients that make 12 calls a second each, against six servers. Each server's
network took 850 packets a second, queued 42 (50 ms), and dropped the rest. After a doubled load ended, calls stayed slow for 10 s. After a lost zone returned,
they stayed slow for 27 s. Relapses followed with no cause in sight. A call is *slow* if it takes over 100 ms, and *normal* means that under 1% are.

## The cause

The simulator had never shown this, because it let grants through a full queue for nothing. With a limit on all arriving packets
(`Capacity.Arrivals`), the same setting collapsed after a doubled load and never recovered: 3,600 calls a second kept 11,000 packets a second arriving, for a capacity of 5,100.

A packet that is dropped costs its server nothing. So an overload can outlive its cause only if the packets that get through are wasted. They were, in two ways:

1. **Needless retries and copies.** The least timeout is 10 ms, which is a queue of eight packets, and a port that is 82% busy reaches that by chance. A client that asks
   each server twice a second learns of the queue too late. Its retry and its copy to a standby follow a request that was never lost. A copy costs several packets more, as the
   standby forwards it and the primary confirms it. Any short stall or burst is enough to start this, which is what a relapse was.
2. **Lapsed leases.** Once half of all packets are dropped, so are the grants, which arrive together. A server without a lease answers nobody, so every packet is wasted, and all
   are repeated. In a run with real processes each server's lease ran out 22 to 40 times.

We first guessed that the relapses, about 13 s apart, came from anchors or from the load generator's garbage collector. They also came under a 3 s lease, whose anchors
last for minutes, and a trace of the collector did not match them.

## What we tried

In the simulator, one seed each. The load is doubled for 10 s, and then watched for 15 s. *Delay* is the longest recent queueing delay that the client has seen.

| rule | median wait under the doubled load, ms | its longest wait, s | normal after it, s |
|---|---|---|---|
| none | 956 | 14.2 | never |
| standbys only after 700 ms | 607 | 12.0 | never |
| timeouts of twice the delay | 736 | 10.5 | never |
| that, and standbys after 16 times the delay | 591 | 12.6 | 6 |
| a budget: while there is a queue, one datagram for each call | 190 | 2.9 | 2, with a relapse |
| timeouts of 6 times the delay, standbys after 16 times | 108 | 3.0 | 4 |
| **timeouts of 10 times the delay, standbys after 30 times** | 70 | 1.9 | 1 |
| the same, with a delay for each server instead of one for the client | 90 | 2.4 | 7 |
| the same, and everything through one home server while there is a queue | 515 | 3.0 | never |

- **Removing the needless packets was not enough.** Rows two to four do that, but leave the loss so high that leases lapse. The timeout has to be long enough to
  slow the client down: the window stays shut meanwhile, and the calls that gather share the next datagram.
- **A home server is a trap for quiet clients.** They have little to combine, and each forwarded request adds a hop and a renewal round. The extra packets keep the
  queue standing, so the clients never leave their home servers. That run became slow by itself, before any fault.
- **Delay alone misses a short queue.** With room for 8 packets, the best rule above never recovered. Counting losses mended that, but cannot tell a full queue from a
  lossy path: with 15% loss, p99 rose from 50 ms to between 60 and 890 ms, and the longest wait from 0.2 s to over 1 s. A lapsed lease after a loss is a sign that random loss between client and server never gives.
- **Late standbys would slow every failover under load.** So a copy is queued as early as before, and only may not cause a packet. It rides in any datagram that
  goes to that standby, which for a busy client is within milliseconds. That did as well as the late standbys.

## The decision

The client watches for both kinds of waste, and either one sets its [congestion wait](../docs/client.md#when-a-datagram-leaves). The wait is 20 times the delay,
because 10 times was too little for a queue of 17 packets. With 15% loss, a hidden primary or a dead one there is no queue, and nothing changes:
p99 was 50, 51 and 60 ms in the simulator, against 50, 51 and 90 before.

The price is paid during an overload. A lost datagram then costs up to 500 ms, and a quiet client may learn of a failover a second late.
