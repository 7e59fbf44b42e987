# The two cases that broke the 10 s, at cluster version 6

Date: 2027-01-10

## The questions, each written before its run

1. **Are 1,000 real servers served again within 10 s of both blackouts?** [The fleet's budget](fleets-budget.md) was shown with 290 servers, which
   fill 32 cores. Take the machines of [the last run](largest-fleet.md): six members of eight cores, 100 machines of four with ten servers each, and
   ten generators. Run `experiments/fleet` three times.
2. **Does one failover still lead to the next?** That took 100 servers of two cores and 50,000 whole clients, whose queues are in the machines'
   network. Loopback has none. Run `experiments/peak` as [it was run then](where-the-time-goes.md#one-failover-leads-to-the-next).
3. **The generators of that run were full, and seconds late by themselves. Is any call late if they have room?** Give them over twice the cores for each
   request, at the whole size.
4. **One generator's own stall made the only late calls among 1,000 servers. Are any late if the same load has twice the machines?**
5. **The members of that run had four cores, where the manual asks for eight, and were full. Does the case hold with eight?**

## Result

No answer was wrong in any run. **Neither case is wholly within the 10 s.** No overload outlasted its cause at the advised sizes, and the chain of failovers is gone.

### A thousand servers

These are the longest waits, in seconds from the restart. The first three runs had build 23bbd44c and ten generators. The others had c6e76075 and twenty, on other machines.

| | 0.4.0, [earlier](largest-fleet.md) | first three | second three |
|---|---|---|---|
| every member was killed | 9.5, **34.8**, 6.1 | 5.9, 5.7, 7.1 | 4.8, 4.9, 4.4 |
| every member and server was | **14.8, 17.0, 10.8** | **10.5**, 9.4, 9.4 | **11.5**, 9.95, 8.0 |
| then half of the servers had registered; 90%; all | | 3.2, 2.9, 3.0; 6.0, 4.6, 4.7; 6.8, 7.4, 7.2 | 4.6, 3.6, 3.3; 6.6, 6.9, 6.5; 10.2, 8.7, 7.7 |
| dismissals in the 20 s after it | 90 to 220 | 120, 199, 82 | 313, 136, 66 |
| the longest wait of a bare echo then | | 0.3, 0.4, 0.2 | 1.8, 0.8, 0.6 |

**A wrong guess:** that the generators were the cause. In the first late run the slowest calls that we read were all at one generator, which stalled for a second. With twice as many the
generators kept time, and a run was late all the same. The echo does not excuse it either.

The tail is the last servers' registration. For 3 s the servers' machines are 70 to 90% busy, since ten start on each. A third of a server's CPU then goes to TLS handshakes with other
servers, for forwarded calls, and a tenth to decoding messages. Servers stall, and are dismissed for it. The second build excuses stalls just after a start, and the count did not fall.
To try next: forward nothing, and dial no other server, before a server has its own groups.

### One failover leads to the next

100 servers of two cores, 50,000 clients, 10 million tenants and 500,000 requests a second, through all the faults of `experiments/peak`. Waits are in seconds, outside the blackout,
though a call that began just before it includes it.

| | build | other failovers | p99 | longest | unanswered at the end |
|---|---|---|---|---|---|
| 60% of the size; 80 cores of generators | d2a12dd5 | 7, 14, 13 | 5.2, 3.8, 2.6 | 17, 17, 19 | 44,000, 27,000, 22,000 |
| | 0.4.0 | 11 | 5.9 | 21 | 53,000 |
| 320 cores of generators; members of four cores | de4447e7 | 3, 4, 4 | 14, 29, 15 | 36, 56, 45 | 28,000, 1,116,000, 227,000 |
| | 0.4.0 | 6 | 40 | 56 | 6,091,000 |
| **the same, with members of eight** | f0ba03d0 | **1, 2, 5** | **2.3, 1.4, 3.4** | **20, 23, 29** | **0, 0, 0** |

- The first two rows say nothing of the product: the generators were up to 5 s late by themselves.
- With four cores the members were full from the start, of which the tunnel took half. Their sockets overflowed, and they made almost no handshakes. That was our mistake in sizing, but it is
  a collapse, and this release does not get out of it within the run.
- In the last row the typical generator's longest wait at the zone's loss was 6 to 18 s. The busiest tenant has about 30,000 requests a second, which is more than such a server reads and too few for
  forwarders. We take it for the cause, since the busiest machines kept changing, and did not trace it. The echo, which gives up after 3 s, did so in two of the runs, so those machines lost
  packets for seconds. To try next: the rule of `weak-forwarders.patch`, which gave [the best row](where-the-time-goes.md#one-failover-leads-to-the-next) before.

### The two collapses, on one machine

The scripts that first showed LI1 and LI2 ran three times each on 32 cores, in turn with 0.4.0. The build is ae639eeb.

| longest wait once the cause has ended, s | 0.4.0 | this build |
|---|---|---|
| LI1, on a quiet host | 15.3 | 0.1, 0.03 |
| LI1, with 9 to 19% of steal | 15.7, 16.8 | 15.2 |
| LI2, on a quiet host | 30 | 7, 6 |
| LI2, with steal | two runs copied to TCP before the trigger, and gave no result | 11, which the script calls invalid |

With 19% of steal this build answered about as many calls as were due, but did not work off its backlog. Release 0.4.0 answered a quarter.
