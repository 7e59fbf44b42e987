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
