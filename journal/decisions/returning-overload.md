# The overload that kept returning

Date: 2027-01-04

- **Problem.** With many quiet clients, an overload outlived its cause and kept coming back. Needless retries and lapsed
  leases wasted the packets that got through.
- **Choice.** A client that sees both delay and loss waits much longer before it retries. The balancer also relieves
  servers that are losing packets.
- **Deciding figure.** In the simulator, a doubled load that had never ended was over in 1 or 2 s, in 20 runs of 24.
  Real processes did not reliably meet the aim of 3 s.
- **Superseded in part.** The client's longer wait gave way to [one retry budget](retry-budget.md). The balancer's
  [hurry for a returning server](busy-recovery.md#load-returns-gradually) is gone.

---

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

The client watches for both kinds of waste, and either one sets its congestion wait (since [replaced](retry-budget.md)). The wait is 20 times the delay,
because 10 times was too little for a queue of 17 packets. With 15% loss, a hidden primary or a dead one there is no queue, and nothing changes:
p99 was 50, 51 and 60 ms in the simulator, against 50, 51 and 90 before.

The price is paid during an overload. A lost datagram then costs up to 500 ms, and a quiet client may learn of a failover a second late.
A link that is both slow and lossy looks like a full queue, so its tenants [pay the same price](judging.md#one-bad-link).

## The balancer's part

A doubled load now ended within a second or two, but a zone's return still took 15 to 30 s. The survivors were losing grants, so the leader did not count them as
ready, and only a ready server could give groups away. Their load was also left out of the level at which the balancer aims. So the servers that most needed relief got none.
Any live server may now give groups away. With that, a [shorter probation](judging.md#coming-back) and [no revocation for load](judging.md#the-cascade-that-we-built), four seeds gave:

| queue, packets | normal after a doubled load, s | after a lost zone returns, s | longest wait, s |
|---|---|---|---|
| 8 | 2, 1, 1, 1 | 3, 3, 3, 3 | 3.0 |
| 17 | 1, 1, 1, 1 | 3, 3, 3, 3 | 2.4 |
| 42 | 1, 1, 2, 1 | 15, 5, 4, 4 | 3.2 |

Those runs had a fixed lease of 250 ms. With an adaptive lease, 7 of the 24 figures were 12 s or more. We reason that this is the model's small scale: a short lease's grants alone
can take most of 850 packets a second, and are nothing to a real port.

## With real processes

The check's own harness, on a machine that was busy with other work. Each row is one run, with a fixed lease of 250 ms unless it says otherwise. The first two columns give the seconds until normal.

| build | after a doubled load | after a zone's return | worst later second, slow calls | longest wait, s |
|---|---|---|---|---|
| before | 9 | 24 | 47% | 5.4 |
| the congestion wait | 3 | 17 | 5% | 2.7 |
| and the balancer's change, with the new rules for judging servers | 12 | 7 | 22% | 5.2 |
| the same, with an adaptive lease | 1 | 7 | 19% | 3.4 |
| not shipped: no grant counts as missed while those that arrive are delayed (three runs, the last adaptive) | 10, 4, 2 | 7, 8, 7 | 7%, 5%, 6% | 3.5, 3.6, 4.6 |

**So the overload no longer sustains itself, but we do not reliably meet the 3 s.** The relapses of the third row have a new cause. A burst fills one server's queue for 0.1 to 0.5 s, the store
takes the lost grants for a bad link and revokes the server, and moving its groups away and back overloads the others for about 2 s. That happened six times in three minutes.

- Sparing a server that is busier than every healthy one did not stop it, and nor did ignoring congestion just after a server has gained groups (four runs).
- The last row nearly stopped it, with 0 to 2 such revocations a run. But a link with 20% loss and 20 ms of delay looks the same from the server, and was then never replaced. We kept the replacement.

## Jitter is not congestion

The congestion wait made `tso bench --fault noise` (1% loss, and up to 20 ms of jitter each way) far worse: its p99 rose from 72 to 394 ms. Jitter looks like a
queue, so every rare loss cost several hundred milliseconds. What jitter lacks is heavy loss. We tried several ways to demand both, in the simulator, with 4 to 8 seeds each.

| the wait applies | under noise: p99, p99.9, in ms | the overloads above |
|---|---|---|
| whenever replies are late | 251–259, 407–433 | end, mostly with no relapse |
| never | 46–47, 68–75 | never end |
| while over a tenth of datagrams time out | 49–53, 225–292 | end, and relapse in most runs |
| the same, but a late reply takes its timeout back, and the wait grows with the loss | 46–48, 72–76 | end, and relapse in most runs |
| while replies come only to retries, with the peak of that loss remembered | 49–50, 106–132 | end later: 2 to 7 s after a doubled load, with the long queue |
| **as two rows up, with the peak remembered for about 256 datagrams** | 46–48, 68–73 | end, mostly with no relapse |

With the last rule, 20 of 24 runs were normal 1 s after a doubled load, or 2 s, and the rest within 7 s. After a zone's return, 19 of 24 were normal in 3 to 5 s,
three in 10 or 11 s, and two not within 15 s. In the slow run that we traced, the store revoked one busy server after another as a lone bad link. Calling a
server lone only if no other had been in trouble for 6 s left two slow runs of those five. We did not ship that, because we reason that one stall anywhere
would then cost a bad link's tenants 2 s.

## Deposing the overloaded

The two stories in `quiet_clients_test.go` still failed under some seeds, and each unrelated change drew different ones. In the traces a busy server was revoked or claimed
just after the overload. That left five servers with the load of six, and so led to the next. We tried four changes, and counted failures under seeds 1 to 48.

| change | seeds that fail |
|---|---|
| A server that has come back gets its share, though the groups have all moved within the cooldown | 6 |
| and, not shipped: a standby whose own rounds failed is slow to claim for 3 s, not 1 s | 5 |
| and, not shipped: no server is lone for 6 s after another was revoked | 4 |
| instead: no server is lone for 10 s after two were in heavy trouble together | 1 |

The slower claim delayed a claim that another story needs. The first and last changes shipped, and together with the [work on a large fleet](fleet-restart.md) they pass all 48 seeds.
The last is a threshold, and not the rule that we wanted: we found no evidence that tells a full port from a bad link. Its price is that a link which turns bad within 10 s of an overload is replaced after 2 s.

## Seventeen constants

This work added one constant to the client core, and three were merged into others that meant the same. The waits before asking the store and before trying a stream are both `maxTimeout`:
the silence that is no longer mere slowness. The life of a forwarder and the patience with datagrams that have worked are both `pathLife`. No value changed. That made fifteen, and the rule for jitter added two. The count leaves out
the clocks' drift, which is a fact and no choice, the gains of TCP's estimator, and some halves and doubles of named constants.
