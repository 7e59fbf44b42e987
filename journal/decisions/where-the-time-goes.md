# Where the time goes, at the peak

Date: 2027-01-10

- **Problem.** [The last run at the peak](target.md) had waits of seconds with no fault. It could not say where they
  came from, and its generators were themselves short of CPU.
- **Result.** The peak is carried with no wrong answer found. The typical longest wait outside a blackout is 1.7 to 2.3 s,
  against 3.1 to 5.4 for 0.3.0, and an aim of 0.5. p99 is 2.5 to 3.5 times the echo's, against an aim of 1.5. Both aims are
  missed. One rule is changed, which ends [a chain of failovers](#one-failover-leads-to-the-next).
- **Deciding figure.** The machines' network is software. It takes 41% of a server's four cores, and the oracle 24%. Bare
  echoes in the servers' places left 7% of a load of 55,000 requests a second each unanswered.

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

The peak is 3 million requests a second from 8,000 clients, for 40,000 tenants in 2,000 groups. It ran on 60 servers and six
members of four cores, and 78 generators of eight. This build is 53fe07c6. It ran three times in turn with 0.3.0, each with its
own client, for 62 s a run. A list has each run. The stall ran under the default lease. The server that crashes was first
handed the 120 quietest groups. Earlier runs gave it 120 of any rate and pinned them, which overloaded it for the whole first span.

### A request, with no fault

| | this build | 0.3.0 |
|---|---|---|
| **median** | **97, 78, 85** | 97, 78, 110 |
| to a server and back: the thin echo's median | 33, 28, 30 | 28, 26, 30 |
| waiting there for a round: the median server's mean | 45, 40, 41 | |
| the rest: the client's gaps and forwarders, by subtraction | 19, 10, 14 | |
| from a server to a member and back, by a bare probe | 22, 21, 21 | |
| **the limit under this load:** the echo and the probe | **55, 49, 51** | |
| the median over that | 1.8, 1.6, 1.7 | |
| the limit on idle machines: two round trips of 2 ms | 4 | |
| **p99** | **326, 274, 274** | 710, 371, 844 |
| the echo's | 185, 93, 93 | 185, 93, 240 |
| p99 over the echo's | 1.8, 3.0, 3.0 | 3.8, 4.0, 3.5 |
| the same, through all faults but the blackout | 2.5, 3.4, 3.5 | 4.8, 6.2, 5.4 |
| cores in all servers | 57, 53, 54 | 61, 59, 61 |

At half of the rate, in one run, the median was 36 and p99 110, against the echo's 12 and 51. The typical wait was 256.

### The typical longest wait

| | this build | 0.3.0 | the echo, beside this build |
|---|---|---|---|
| no fault | 750, 931, 1,484 | 2,932, 1,822, 3,328 | 235, 241, 362 |
| a crash | 909, 803, 647 | 4,416, 1,563, 2,711 | 239, 218, 540 |
| a stall of 4 s | 1,080, 696, 981 | 4,743, 1,809, 4,252 | 289, 238, 401 |
| a merge's target fails | 1,242, 708, 741 | 3,338, 1,884, 2,649 | 437, 183, 484 |
| a starved server | 1,265, 689, 1,036 | 2,073, 3,025, 3,098 | 266, 217, 433 |
| a lost zone | 2,327, 1,694, 1,821 | 2,676, 2,758, 4,133 | 294, 256, 450 |
| **all but the blackout** | **2,337, 1,706, 1,871** | 5,121, 3,144, 5,426 | 449, 406, 552 |
| the longest of any generator then | 3,613, 2,365, 2,540 | 8,197, 4,688, 11,921 | 1,620, 939, 773 |
| a blackout, with its 5 s | 8,644, 8,241, 8,646 | 9,159, 8,635, 10,549 | 441, 219, 276 |
| the longest of any generator then | 10,833, 10,314, 10,640 | 13,488, 10,346, 12,255 | 801, 569, 426 |

The echo has a fortieth of the calls, so its longest wait is too low a floor. **Two, two and one of the generators wrote no
report,** and two in all of 0.3.0's. They had lost 15 to 51% of their CPU, and were still working off the blackout's backlog, or
checking, when their case ended. So their calls are not checked. Their logs show waits of up to 3.0 s before the blackout, and
10.3 to 14.4 s with it.

### A failover's phases

This is the third run, counted from the fault. Clocks were corrected by probes.

| | `Dismissing` | `Dismissed` | successors lead | generators' calls there are served | the limit |
|---|---|---|---|---|---|
| a crash | 53 | 65 | 77/84/93 | 233/291/734 | 80 |
| a stall | 193 | 206 | 223/381/466 | 466/559/575 | 250 to 330 |
| a merge's target is paused | 282 | 294 | 309/575/587 | 546/692/756 | 250 to 330 |
| a starved server | never | | | 1,224/1,436/1,844 | |
| a zone, with the leader; another leads at 58 | 97/127/193 | 113/141/206 | 213/306/355 | 722/1,938/2,702 | 90 |

| | members have started | they know a leader | servers lead again | generators are served | the limit |
|---|---|---|---|---|---|
| a blackout of 5 s | 5,192/5,859/5,859 | 6,394/7,207/7,207 | 6,882/6,987/7,000 | 8,281/8,873/10,414 | 5,300 |

A crash's limit is half a probe for the news, two entries of 5 ms, half a probe for the delta, and one request at its limit. A stall
adds the lease, which was 170 to 250, a zone an election, and a blackout the members' start. The later figures of "successors lead"
may be the balancer's moves, which are logged alike. In the other two runs the median generator was served after 283 and 283 for
a crash, 568 and 527 for a stall, 790 and 526 for a zone, and 8,111 and 7,874 for a blackout. The starved server was dismissed
in one run, after 219. In the other two it kept serving, as an overloaded fleet's servers do.

### What the machines did

This is the third run with no fault, in percent of each machine's cores.

| | computing | sending: our kernel time | sending: the tunnel, with the echo and the watcher | on disk | stolen | idle |
|---|---|---|---|---|---|---|
| servers | 11/12/14 | 13/14/15 | 41/43/45 | 0 | 2/19/51 | 31/42/47 |
| members | 9/10/10 | 7/9/9 | 32/35/35 | 0.4 | 3/8/8 | 49/56/56 |
| generators | 21/24/25 | 10/11/11 | 21/23/24 | 0 | 5/19/30 | 41/52/55 |

The tunnel used about 1.7 cores on machines of four and of eight alike, so idle cores do not help it. A server's threads
also waited for a core for 31/50/56% of that time. A save took 1.5 ms. The servers' links dropped 18,395, 9,733 and 15,651 packets
in 6 s, and their sockets none. **The generators were 51 to 53% busy, where the aim was under half.** Their own delay was 16 to 28 at p99.

### Why the last were last

- **With no fault, one slower server.** In the second and third runs, 75 and 77 of the 78 generators had their longest wait at
  the same server, which had just lost 22 and 42% of its CPU. In the first, three servers that lost 19% had those of 60. So a
  failover is over sooner than the fleet's usual longest wait. In the third run, the longest of them was for the handover itself,
  which needs the slow server's word.
- **After a zone's loss, more work.** The store is done in 0.2 s. The 40 survivors then get 75,000 requests a second each,
  which is all that their links pass.
- **After a blackout, waiting and then a backlog.** Members wait 1 s from their start before they restart the store. Then 20 million
  calls have piled up, and the generators' own delay is 0.7 to 1.5 s at p99.
- **The last generator** in each span had mostly lost 25 to 60% of its own CPU.

An earlier pair of runs, at 762721f8 with 80 generators, met hosts that took more: 23/49/64% from the generators. The typical
wait outside the blackout was 1,792, against 3,888 for 0.3.0.

## A fifth of the peak

12 servers at 50,000 requests a second each, and 24 generators of four cores, at 762721f8. The hosts took 1/6/9% of the
servers' CPU. Outside the blackout the typical wait was **230**, against the echo's 67. The median was 29 and p99 101,
against 7.5 and 30. So with 12 servers on quiet hosts the aim for the longest wait holds, and that for p99 does not.

Those generators were 68% busy at 25,000 requests a second, and only 77% at 37,500, because the tunnel and Go's runtime
both work in larger batches under load. So the peak's generators have eight cores, of which Go may use three:
that took a call from 66 µs to 53 in the earlier runs. Raw clients took 20 µs, and their typical wait was 849 against 865. So the generators' runtime is not the cause.
They ran with `GOGC=800`, since many clients share one heap.

## No simple change shortened the waits at a weak server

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

When the machines were weakened, the thin echo's own typical wait was 190 to 490, so there the queue is most of the wait. But this fleet's
median was 33 and the peak's 85, so the trial does not clear these rules at the full size.

**Where it breaks.** A machine's tunnel passes 65,000 to 75,000 requests and their replies a second, and about half as
many once its host takes half of the CPU. Bare echoes with the whole of this load left 738,000 of 10 million calls
unanswered, and had a p99 of 3.2 s, since they cannot move load off a weak machine. The oracle answered every call.
But a share that has been cut stays down for 30 s, while steal moves on within seconds. So three or four of the 20
servers were nearly idle, and the median one had 60,000 to 72,000 requests a second. We did not raise the whole peak's rate.

## The target's counts

100 servers, 20,000 groups, 10 million tenants and 50,000 clients, with 500 new clients and 100 new tenants a second, at
2.5 million requests a second. One run, at 9f283735. Four generators of 68 wrote no report in time, and three of those lost
26 to 55% of their CPU. The rest had every call answered, and the check found no fault. One of the three logged
a call of 10.0 s before the blackout. The whole rate was not run. The server that crashed had been dismissed before, and led only 6 groups.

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
- **Two round trips.** Both cross the server's queue, so the limit is 1.7 times the echo's median while that queue is the wait.
- **Relief has nowhere to go** in a fleet whose every link is nearly full. At half of the rate the typical wait is a quarter.
- **What is ours to gain:** a request waits at its server for two probes' time and not one, since rounds do not overlap behind a
  queue; a crash's callers are served 0.15 s after its successors lead; and a restart of the store begins with 1 s of waiting.

Since this run, full rounds [overlap behind a queue](all-gatherers.md), and a restart [elects 165 ms sooner](members-steps.md). The peak has
not been run with either. [The largest fleet](largest-fleet.md) has the same table for 1,000 servers.
