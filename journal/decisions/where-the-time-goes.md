# Where the time goes, at the peak

Date: 2027-01-10

- **Problem.** [The last run at the peak](target.md) had waits of seconds with no fault. It could not say where they
  came from, and its generators were themselves short of CPU.
- **Result.** The peak is carried with no wrong answer, and its longest waits are half of 0.3.0's or less. The aims for
  waits are missed. A request mostly waits in the machines' network, which is software and nearly full.
- **Deciding figure.** The network takes 40% of a server's four cores, and the oracle 23%. Bare echoes in the servers'
  places left 7% of a load of 55,000 requests a second each unanswered.

---

All runs used `experiments/peak/series` and `report`, whole Go clients and TLS. The machines were shared VMs, whose
network is tunnelled on their own cores, and whose hosts withhold CPU (*steal*) in spells of seconds. Zones were only
labels, with no delay added. A *triple* such as 10/37/54 is what half of the machines were within, what 90% were, and
the last one's. *Typical* is the longest wait of the median generator. Times are in ms unless marked.

## The questions, each written before its run

One machine of 32 cores offers a third of the peak's rate with raw clients, and a thirtieth with whole ones. Its
loopback neither loses nor delays, and no host starves some of its processes and spares the rest. That leaves these open.

1. **How many generators keep each under half busy, and does the method work?** Use a fifth of the peak.
2. **At the whole peak, are the long waits gone, and where does the time go?** A call's wait depends on the slowest of
   60 servers, and a failover's on 8,000 clients, so this takes the full size. Run this build and 0.3.0 in turn.
3. **At what rate does it break, and why?**
4. **Which of our own rules turn a weak server's queue into a wait of a second?** The queue is in the machine's network,
   which loopback lacks. Take 20 servers as busy as the peak's, weaken two, and change one rule at a time.
5. **Do this build's members bear the target's counts through the faults?** That takes 100 servers and 50,000 whole
   clients. Half of the target's rate is enough, since the members' load does not depend on it.
6. **What keeps the members busy when a zone returns?** Keep the counts, and take profiles, on small machines.
7. **On those, one failover led to the next. Is that new since 0.3.0, and which rule causes it?**
8. **Does it stop if the busiest tenants get forwarders?**

## The table

The peak is 3 million requests a second from 8,000 clients, for 40,000 tenants in 2,000 groups, with 60 servers and six members of
four cores, and 80 generators of eight. This is one run at 762721f8, whose percentiles can be 41% too high.

| | this build | 0.3.0 | the thin echo |
|---|---|---|---|
| median; p99, outside the blackout | 110; 624 | 131; 1,049 | 33; 312 |
| the generators' longest waits with no fault | 1,017/1,557/4,622 | 3,335/3,976/5,625 | 491/590/977 |
| outside the blackout | 1,792/2,174/4,622 | 3,888/4,920/9,686 | 517/782/1,884 |

| % of the cores | computing | in the kernel | the tunnel and the rest | stolen | disk | idle |
|---|---|---|---|---|---|---|
| servers | 11/13/14 | 12/14/14 | 40/44/44 | 10/37/54 | 0.1 | 25/35/40 |
| members | 9/11/11 | 8/8/8 | 19/29/29 | 36/49/49 | 0.5 | 37/58/58 |
| generators | 20/24/26 | 11/12/13 | 19/21/23 | 23/49/64 | 0 | 26/42/46 |

## A fifth of the peak

12 servers at 50,000 requests a second each, and 24 generators of four cores, at 762721f8. The hosts took 1/6/9% of the
servers' CPU. Outside the blackout the typical wait was **230**, against the echo's 67. The median was 29 and p99 101,
against 7.5 and 30. So with 12 servers on quiet hosts the aim for the longest wait holds, and that for p99 does not.

Those generators were 68% busy at 25,000 requests a second, and only 77% at 37,500, because the tunnel and Go's runtime
both work in larger batches under load. So the peak has 80 generators of eight cores, of which Go may use three:
that took a call from 66 µs to 53. Raw clients took 20 µs, and their typical wait was 849 against 865. So the generators are not the cause.

## No rule of ours is to blame for a weak server's queue

We guessed that the client's gap of three times a queue, and its patience, turn a queue of 0.1 s into a wait of 1 s. That
was wrong, or is lost in the hosts' noise. Twenty servers had 55,000 requests a second each, and two lost half of each
core. The figure is the typical wait at a server that had lost 30% or more, as a triple over such servers' seconds.
`experiments/peak/queue-rules.patch` has the switches, for commit 8a4ee915.

| one run each | wait | packets dropped |
|---|---|---|
| as built, twice | 123/488/508; 175/468/676 | 6,350; 7,887 |
| a gap of one queue, and 100 ms at most | 167/502/740 | 6,011 |
| patience of 100 ms at most, and quick retries behind a queue | 238/544/547 | 6,567 |
| both | 257/468/530 | 5,476 |
| the second, and a gap of 150 ms at most | 218/528/628 | 11,703 |
| rounds overlap behind a queue | 204/336/725 | 5,307 |
| relief from one median queue on, and not three | 392/810/810 | 15,854 |
| the first two and the last two | 180/358/575 | 6,532 |

When the machines were weakened, the thin echo's own typical wait was 190 to 490. The queue itself is the wait.

**Where it breaks.** A machine's tunnel passes 65,000 to 75,000 requests and their replies a second, and about half as
many once its host takes half of the CPU. Bare echoes with the whole of this load left 738,000 of 10 million calls
unanswered, and had a p99 of 3.2 s, since they cannot move load off a weak machine. The oracle answered every call.
But a share that has been cut stays down for 30 s, while steal moves on within seconds. So three or four of the 20
servers were nearly idle, and the median one had 60,000 to 72,000 requests a second. We did not raise the whole peak's rate.

## The target's counts

100 servers, 20,000 groups, 10 million tenants and 50,000 clients, with 500 new clients and 100 new tenants a second, at
2.5 million requests a second. One run, at 9f283735. Four generators of 68 wrote no report in time, and three of those lost
26 to 55% of their CPU. The rest had every call answered, and the check found no fault. The whole rate was not run.

| | no fault | crash | stall | merge | starved | zone | its return | blackout of 5 s |
|---|---|---|---|---|---|---|---|---|
| typical | 452 | 347 | 486 | 695 | 870 | 1,926 | 1,037 | 11,260 |
| the echo's | 91 | 142 | 97 | 527 | 255 | 962 | 207 | 493 |

**The members are the hard case here.** Each used 2.2 cores with no fault, and its longest step took 112/336/336. When the zone
returned, one follower answered no scrape and overflowed its socket for 5 s. After the blackout the leader changed four
times in 5 s. In the profile of a later run, a member's lock was held for two thirds of the time while a zone returned:

| of that time | |
|---|---|
| 15% | `advanceTransfers`, which looks at every queued transfer after each entry |
| 10%, and 18% after a blackout | `reads.Queue.Finish`, which looks at every waiting read after each reply |
| 8%; 6% | `updateGrantPath` after each step; the median of the members' clocks |
| 19% | readers that spin for the lock |

## One failover leads to the next

The same counts on servers of two cores, at 500,000 requests a second, **broke the promise of 10 s with no fault.** The
tunnel leaves such a server about 20,000 requests a second, and the mean load was a quarter of that. The generators
were 60 to 80% busy. No report had a wrong answer.

A server that falls behind gets retries from thousands of quiet clients, and 300 to 400 TLS handshakes a second from those
that suspect UDP. It then stalls, and is dismissed as sick. Its successors get the backlog, and do the same. Dismissals of sick
servers ignored the allowance that limits all others. Each also started the balancer, which ran every 0.1 s with 100 to
400 moves, and the members changed their leader every 5 to 10 s. One primary of 401 groups had no lease, and was not dismissed,
for the 8 s until the blackout.

Each row is a run of 24 s, in which a zone is killed after 10. `experiments/peak/chain-rules.patch` has the switches, and
`weak-forwarders.patch` the last change; both are for commit 55ce5a11.

| | other failovers | typical wait with no fault; at the zone's loss, s |
|---|---|---|
| as built, in the first run, of 62 s | 146 | 8.9; 29, which includes a blackout |
| as built | 40 | no report: calls still waited 12 s after the end |
| release 0.3.0 | 8 | no report, and 1.3 million calls waited |
| clients dial no server | 66 | 9.2; 5.8 |
| no busy server is dismissed for stalls or weakness | 7 | no report, and waits of 25 s |
| **none is, once the allowance is spent** | **8** | **8.4; 8.3** |
| a tenant is very busy from 4,000 requests a second | 60 | no report |
| a tenant is very busy from a third of what its queued server reads | 189 | no report |
| the same, and the rule in bold | **2** | **4.7; 1.5** |

Our first guess was a poisoned group: the busiest tenant had 30,000 requests a second, which is more than such a machine
reads, and just too few to get forwarders. Giving it some did not help, so that change is not made. The rule in bold is made.
It ended the chain in both of its runs, but **waits of 5 to 10 s remain,** while an overloaded server is slowly relieved. Its cost
is that a server which really is sick, within 10 s of three others, loses its groups over seconds and not at once.
`TestBusyServerIsRelievedAndNotDismissedWhileTheAllowanceIsSpent` holds it. No scenario of the simulator shows the chain yet.

## What stands in the way

- **Packets.** A quiet client has nothing to batch, so a request is a packet each way, and the tunnel takes 17 µs for each.
  Clients send 0.7 to 0.9 datagrams a request. Fewer would need clients to send all their requests through a few
  servers, or an agent for each machine.
- **Two round trips.** Both cross the server's queue, so p99 cannot be within 1.5 times an echo's while that queue is the wait.
- **Relief has nowhere to go** in a fleet whose every link is nearly full.
