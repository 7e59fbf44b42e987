# Where the time goes, at the peak

Date: 2027-01-10

- **Problem.** [The last run at the peak](target.md) had waits of seconds with no fault. It could not say where they
  came from, and its generators were themselves short of CPU.

---

## The questions, written before the runs

One machine of 32 cores offers a third of the peak's rate with raw clients, and a thirtieth with whole ones. Its
loopback neither loses nor delays, and no host starves some of its processes and spares the rest. That leaves these open.

1. **How many generators keep each under half busy, and does the method work?** Each machine's load matters, and not
   their number. So use a fifth of the peak: 12 servers, and 24 generators of four cores at the most.
2. **At the whole peak, are the long waits gone, and where does the time go?** A call's wait depends on the slowest of
   60 servers, and a failover's on 8,000 clients, so this takes the full size. Run this build and release 0.3.0 in turn,
   three times each. Record every machine's CPU, stolen time, pauses and dropped datagrams.
3. **At what rate does it break, and why?** Raise the rate on the same machines. If the peak's aims hold, run the target's
   counts and rate once.

The first run for question 2 still had waits of a second with no fault, at servers whose hosts took half of their CPU. That adds one.

4. **Which of our own rules turn such a server's queue into a wait of a second?** The queue is in the machine's network, which
   loopback lacks. So take 20 servers as busy as the peak's, weaken two, and change one rule at a time.

The peak's aims did not hold, for want of packets. But the target's counts load the members, and collapsed them twice before.

5. **Do this build's members bear the target's counts through the faults?** That takes 100 servers and 50,000 whole clients.
   Half of the target's rate is enough, since the members' load does not depend on it.

They served, but fell behind when the zone returned, and changed their leader four times after the blackout.

6. **What keeps the members busy then?** Keep the counts, and take profiles. A tenth of the target's rate will do, on small machines.

On those small machines, one failover led to the next, with no fault.

7. **Is that new since 0.3.0, and which rule causes it?** Use the same machines, and change one rule at a time.

It is not new. One tenant had more requests than such a machine can read, and too few to count as very busy.

8. **Does it stop if that tenant gets forwarders?** Use the same machines again.
