# A thousand real servers, and commands that do not wait for them all

Date: 2027-01-10

- **Problem.** One caller's commands had fallen from 326 a second to 20 among 600 servers, since each waited for most
  servers' files. A thousand real servers had never run, and 100,000 groups had been timed only on four cores.
- **Choice.** A stream of routine commands waits for five files of nine. Failovers, reports and the detector's passes
  do less for each group and server.
- **Deciding figure.** One caller gives 239 commands a second among 10 or 100 simulated servers, and 236 among 600.

[experiments/scale](../../experiments/scale) runs a real fleet under TLS. Its runs on 32 cores are single ones, with the
servers' files in memory. The host often took a tenth to a half of the CPU, so they show sizes and not small gains.

## A committee of files

For any majority of files to expose a lost command, half of the servers must sync for it. No cheaper round can keep
that rule, so it had to change. But files that have one command already expose every disk from before that command. So
the rule is kept for all but the last second of a stream:

- A command that follows a lull waits for most servers, as before. So does any command that concerns keys, members,
  offsets, versions or cells, since only listed kinds count as routine.
- Within a second of a command that most servers have saved, a routine one waits for five of nine, taken from each zone
  in turn. The fleet catches up twice a second, and stands in for a committee that takes over 50 ms.

**What is given up.** A routine command can now be lost unnoticed though most servers keep their files. The members'
disks must go back to a moment within a second before it, and the five servers that saved it must all be missing. No
timestamp goes back by such a loss. `spec/stream.pml` states that exception, and finds no other.

**Not taken.** Each file could name the committee, and a restart could wait for it. That gives nothing up in safety, but
a blackout that took five servers with it would then need an operator, though every disk was right.

| commands a second from one caller, simulated with zones 1 ms apart | 10 servers | 100 | 600 |
|---|---|---|---|
| 0.3.0, as measured earlier | 326 | 326 | |
| before, likewise | 188 | 102 | 20 |
| now | 239 | 239 | 236 |

The leader now sends the new mark with its request, which saves a round trip, and a server answers only the member that
asked. What is left over 0.3.0 is the one round trip to the files. The simulator's servers save at no cost. With 24 real
servers on three cores, one caller gave 47 and 43 commands a second before, and 86 and 97 now.

## Creations and deletions

| 1,000 of each a second, simulated | before | now |
|---|---|---|
| the leader's core, with 600 servers | 1.07 | 0.82 |
| marks and answers about them, thousands a second | 71 | 7 |
| deltas, MB/s | 21 | 17 |

**The aim of 0.3 is missed.** The first figure was 0.70 on a quieter day. With 200 servers the leader took 0.57, so
most of the cost is for entries, and not for servers. A crowd's commands now wait for the next round of saves, and share
an entry, which alone brought that to 0.35 to 0.42. Each deletion's confirmation of its seal is still an entry of its
own. To let those share entries is the next step, and needs a new kind of entry.

A brief now names the server that it is for, in place of the groups that it omits. It no longer hastens a server's next
mark, nor ends its rest. At 100 creations a second, that last change cut 200 idle servers' renewals from 31,000 a second
to 10,000.

## 100,000 groups

Nine servers and 10 million tenants, on 32 cores. Times are in ms, from the fault.

| | longest wait | dismissal begins | is done | last successor knows |
|---|---|---|---|---|
| killed, before | 119 | 17 | 44 | 125 |
| paused, before | 125 | 67 | 88 | 118 |
| killed, now, on a quiet host | 63 | 23 | 41 | 77 |
| paused, likewise | 105 | 35 | 59 | 105 |
| killed, now, while the host took half of the CPU | 184 | 46 | 101 | 186 |
| paused, likewise | 453 | 237 | 332 | 440 |
| killed, with 2,000 groups | 41 | 19 | 30 | 34 |
| paused, with 2,000 groups | 53 | 39 | 47 | 51 |

**The aim of 60 is missed.** The host was busy before, so the gain is not shown either. Leases were 38 ms on the quiet
host, and 90 to 125 on the busy one. In profiles, nearly all the work is cache misses:

- Groups now share their lists of members, and each candidate is weighed once for a failover. Naming 11,000 successors
  fell from 26 ms of CPU to 16. Weighing once gave 19 by itself. What is left is mostly the index of groups by primary.
- A server looked each group of a failover up three times. It now does so once, unless it is the successor.
- The balancer searched three tables for each idle group of each report, and now none. Reports still list every group,
  and its round is still one step of 15 to 20 ms.

A blackout of 1 s cost 2.54 s on the quiet host, and 2.81, 2.91, 2.91, 3.48 and 3.51 on the busy one.
With 10 million random IDs it cost 3.21 and 3.14. Members take 0.7 to 1.4 s to load, the restart 0.7 s more, and registration 0.1 to 0.3. Nothing was
changed for that. Creating those IDs 100,000 at a time cost the store about 35 elections in one run of two.

## A thousand servers

The stall below has since been mended: see [least-rest.md](least-rest.md).

**600 or 1,000 servers that start at once on 32 cores do not register.** In seven runs, two fleets of 600 did so after
33 and 66 s, and the others not in 50 s or more. A server that is not registered renews 24 times a second and cannot
rest, so they fill the machine. On a few cores with the same crowding, the leader had no time: its peers' heartbeats came
too late to count. With the servers at a lower priority it committed throughout. One run gave each member a core of its
own, and 1,000 servers filled those too. A blackout of such a fleet begins in the same state, and has not been run.

**A wrong guess.** We took it for a convoy. Each repeat of a registration was an entry, and a member's link got one turn
at the core's lock for each message, among hundreds of servers' links. Both are mended, and the stall remained.
`experiments/scale/one-waiter.patch` makes servers' links wait as one, and changed nothing on three cores. The next thing
to try is that a server which is not registered slows down while the store cannot commit.

**Nor do 1,000 settle when they start 40 at a time.** On a quiet host, 897 had registered after 18 s. Leases had begun to
lapse by then, the machine was full, and no more registered in 75 s. With the servers at a lower priority all started,
and took tenants, but there were 692 failovers in 70 s and the leader kept changing. Servers took 19 to 26 cores, so they
were not resting. Why not is the first thing to find out. No failover of such a fleet has been timed.

Two changes were made for a zone's loss ahead of any measurement. The detector keeps each server's record between
changes of the routes. And a failover's delta names a successor by its place in the group, since among many servers no
two groups have the same members, and each would bring three addresses to every server.
