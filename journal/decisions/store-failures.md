# When the store itself fails

Date: 2027-01-04

- **Problem.** When the store's leader died together with a server, the election was most of the wait. And when the
  whole store returned, a large fleet flooded it with messages.
- **Choice.** Members wait only 60 ms for a silent leader while a failover needs one. In an outage each client sends
  only a trickle of probes, and a restart sends servers far less.
- **Deciding figure.** A server's death with the leader cost 152 to 160 ms, against 237 to 288. In a simulated outage, a
  client's datagrams fell from 580 a second to 10.
- **Superseded in part.** The changes for a restart [were not enough](fleet-restart.md), and the client's probes now
  come from [one retry budget](retry-budget.md).

---

## A server dies together with the store's leader

**Problem.** A lease needs no leader, but a failover does. Members waited 200 to 400 ms for a silent leader, which hid behind a lease of 250 ms.
With a lease of about 30 ms, the election was most of the wait.

**Options.**

1. A shorter timeout at all times (reasoned). Every stall of the leader would then cause an election, and a new leader forgets the balancer's
   measurements and the operators' waiting commands. Applying a large entry is such a stall.
2. A short timeout only while a failover is waiting, which a member knows because it suspects a server or has released one. Chosen. A needless
   election now takes two stalls at once, the leader's and a server's, as seen by a majority.

The short timeout is 60 ms, two of Raft's heartbeats. Once an election is under way the timeout is 200 ms again, so that slow disks and networks can finish it.

**Split votes.** Random waits within 60 ms collide more often than within 200. So members campaign in turn, in an order that rotates with the term.
Our first version gave each member a fixed extra wait. About half the simulated trials then took 310 ms: when the server's silence made the election urgent, several
members' waits were over already, and they could campaign at once. Turns now recur, counted from the leader's last message, and a member that misses its turn waits for the next.
In 260 seeds of six scenarios (one or two members killed, paused or cut off) every election took one term.

We also looked for idle time in an ordinary failover, by reading. A member reported its release of a server only at its next tick, up to 10 ms after applying `Revoking`, and a new
leader proposed nothing until its next tick. Both now tick at once. We did not measure that by itself.

On a quiet 32-core machine, with `experiments/failover/row.sh` at 100,000 requests/s, three runs of three trials, alternately. Each run's median / worst trial, in ms:

| | before (9dc6ed5) | after (40b2988) |
|---|---|---|
| `kill-with-leader` | 288 / 340, 257 / 263, 237 / 333 | 160 / 162, 152 / 170, 159 / 205 |
| `kill-zone` | 308 / 319, 261 / 808, 276 / 338 | 162 / 200, 132 / 167, 98 / 137 |
| bystanders of either, worst trial | 23 to 175 | 13 to 23 |

## The whole store returns

**Problem.** With 624 servers the slowest calls waited 13 s beyond the store's return, and [nobody knew why](scale.md#a-thousand-machines-not-run).
We counted messages in the simulator: 624 servers, 20,000 groups, and 100 clients that each made 37 calls a second for 50 tenants, as each of the 8,000 had.
The store itself was back in 0.8 s. Around that were four kinds of waste, and each grows with the fleet.

| waste | cause | change | before | after |
|---|---|---|---|---|
| a client's datagrams a second in the outage (37 before it) | Its limits are for each destination. In a large fleet every waiting tenant has three destinations of its own. | When no server has a lease, the whole client sends one probe at a time. | 580 | 20; 10 as finally set |
| all messages, replies and forwarding included, scaled to 8,000 clients | | | 23 million a second | under 0.6 million |
| bytes of deltas for each server | The restart sent every group's record, and the registrations sent each again. A server's old incarnation was sent them too. | The restart sends one floor, a registration sends four numbers a group, and a replaced incarnation is sent nothing. | 5.9 MB | 0.8 MB |
| values that a group had in its first second | A restart left room below each ceiling, and promotion then lifted the floor to that ceiling. | The room is kept in the horizon, for the new primary. | 1,024 | 8 million |
| log entries in the 2 s after the restart | Every group that was asked found itself low on values, and asked for a raise ten times a second. | The same. | 10,200 | 1,800 |

The 23 million messages are far more than those machines could carry, so we take them for the main cause of the 13 s. That is an inference: the client has changed since that run.
[A later run on VMs](fleet-restart.md) showed that these changes were not enough.
The 1,024 values also explain why busy groups stood still for a second after every restart.

**The room is now 32 ms of timestamps, not 8.** With 8, calls for 65,536 values that had piled up still used it all under many seeds of one scenario, since a repeated or discarded
reply uses values too. With 32 none of 260 seeds fails, against 38 before. A later restart that knows nothing of this one makes up for the room by the time between the two, and `spec/horizon.pml`
checks that for 500 ms of room. A restore allows for it too. No wait became shorter.

**Reasoned, and not built.** Servers could keep their incarnations through a restart, and so need not register at all. That changes the argument that a restart is safe, to save about 50 ms.

**A wrong trail.** The first count showed no service until 2.7 s after the return. The simulator reorders all messages, a server drops a delta that comes early, and the
resend waits out the transit time. TCP keeps deltas in order, so we kept them in order for the counts above. A connection that breaks in the middle of a restart would still cause that wait, of 5 s at most.

### Members' logs

A follower used to replace its whole log in a new era, because Raft takes a follower's committed entries on trust, and the new era may have lost them. But Raft does check an append
that comes after the commit index, against the entry before it. So a follower now asks for the whole log only if the leader goes back further than that. A member that enters a restart
also used to write its whole log again, only to change the term.

With 3.9 million tenants in 100,000 groups, on five cores of a busy machine, tenants were served 7.3 and 6.8 s after the members started. Keeping logs made that 5.2 and 6.1 s, and saving
only the term 3.4 and 3.8 s, of which about 2 s is reading the disk.

Our first version lost a second whenever a follower's request for the log came too early, because Raft's heartbeats no longer made it ask again; a seed found that. Another showed that a leader
could ignore its followers' restart for over a second, believing that it could still commit with them.

### On real processes

With every process killed for 2 s, at 5,000 requests/s on a busy machine, the longest wait fell from 3,911, 4,255 and 4,315 ms to 2,869, 2,852 and 2,881.

With `tso bench --fault kill-store` at 100,000 requests/s on the quiet machine, and the store dead for 3 s, the median trial's longest wait after the store's return fell from
4,113, 4,773 and 4,683 ms to 3,120, 2,800 and 2,757. That misses the bar of 2,000. By then 380,000 calls wait in one generator, which tops out near 165,000 a second,
so it alone accounts for over 2 s. `experiments/failover/restart.sh` spreads the same clients over eight generators.
We have run it only on five cores of an overloaded machine. With 40 servers and 12,000 requests/s the longest wait ended 4,909 ms after the return before these changes,
and 1,922 and 2,136 ms after them, with one and three needless failovers. The messages a request fell from 4.0 to 1.2.
