# A large fleet keeps its pace in trouble

Date: 2027-01-10

- **Problem.** 600 or 1,000 servers that started at once on 32 cores did not register: see
  [thousand-servers.md](thousand-servers.md). Every kind of trouble ended a server's [rest](rests.md), so a slow store got
  eight times the messages of a quick one, and stayed slow.
- **Choice.** In a large fleet, an idle or unregistered server keeps the pace of a rest whatever goes wrong, and members bear
  two lost rounds of that pace.
- **Deciding figure.** 1,000 real servers that start at once all register in 12 s on a quiet host, of which 10 go on starting them.

## Where the CPU went

250 servers on eight cores show the same stall: 12 had registered after 50 s. The servers took 6.3 cores and the members 1.5.
No function stood out. Each server sent each member 24 renewals or 24 sets of questions a second, and five marks, and
172 goroutines of one member waited for its lock. These loops each made a slow store slower:

| when the store is slow | before | now |
|---|---|---|
| an idle server's grant is late, or its view behind | it renews 24 times a second | it keeps its least rest |
| a server is not registered | the same, with marks and registrations at each tick | the same rest; a new process takes it after 1 s of waiting |
| the shared raise is late | each server proposes its own after 1 s | after 2.2 s |
| a server has stalled | it wakes 100 times a second, to see whether it still does | not while it rests |
| heartbeats are late, so clocks seem to disagree | each member asks each resting server at each tick | once in a least rest, and the answer needs no round |
| a member does not answer yet | a resting server takes UDP for blocked, and sends copies by TCP | only if the member does not hear it either |
| a member or a zone is down | each link dials 7 times a second | down to 1.3 times, by the size of the crowd |
| a member starts | its peers' handshakes wait among the fleet's, for 5 s in one run | they have slots of their own |

The least rest is a millisecond for each server, less the usual 41 ms between rounds. So a fleet of up to 41 has none, and one
of 333 or more takes its whole rest. Members work it out from their catalog, so no format changed.

**Not taken.** A pace from the measured time of answers, or one that members state: a member that is starting or full gives no
answer, which is just when the pace matters. And a slower pace for servers that have callers and hear no majority: after a cut,
the members would find the late ones silent beside the early ones, and dismiss them.

## Each change by itself

Simulated, with 340 servers, in `internal/lab/sim/rests`. A member takes 8 messages a second for each server, where it is limited.

| | without the least rest | with it |
|---|---|---|
| all start at once, with limited members | not registered after 10 s | registered after about 4 s |
| a blackout, with limited members | no tenant served in 10 s | all are back within 10 s |
| messages while round trips take 300 ms | 7.3 times the usual | under 1.5 times |
| messages while 5% are lost | 1.8 times | under 1.5 times |

With 200 real servers on eight busy cores, a blackout of 3 s cost 17.7 s with the least rest alone. With the last three rows of the
first table it cost 10.7. Those are single runs, and the three were not timed apart.

## A resting server is no measure

It sleeps through its stalls, and a grant that comes at any time in its rest is not missed. So the few that were awake looked
sick or lossy beside it, and were dismissed: 69 in 10 s among 250 real servers, nearly all for stalls. It now counts neither in the
median nor as the best server. Nor is the time that a server takes over a change of routes a stall. And a quiet server that is
dismissed as sick twice in 30 s loses its share, as a busy one does at once. Before, it was given groups again in each calm second.

## A silent zone

An idle server that nobody calls now fails over after 1.2 s, and a client asks standbys for only a few silent primaries at a time.
So a zone that lost power kept simulated callers waiting for 1.19 s. It was 1.16 without the least rest. Members now rouse a
zone's resting servers together, once four are overdue, and 24 others have renewed on time since any of that zone. The longest wait
is then 0.25 s. A roused server that nobody asks is idle again after 1 s, and not 10.

## On 32 cores

[experiments/scale](../../experiments/scale), with 20,000 groups, 10 million tenants, and 1,000 calls a second to 3% of the servers.
Each row is one run. **The host took so much of the CPU in most that they settle nothing.** Its share is of the 32 cores, over the
whole run, or over all the runs that shared its command.

| servers | build | host took | result |
|---|---|---|---|
| 1,000 | least rest alone | 3% | registered in 12.0 s, and had tenants after 44. Under those calls: 5.8 cores, and 5.0 for the store. Longest waits: a kill 66 ms, a pause 129, a zone 1,818 |
| 1,000 | the same | 21% | registered in 13.4 s. After a blackout of 1 s the store had no leader for 19 s, and calls failed at 20 |
| 1,000 | all of this entry | 24% | registered, but `tso init` failed: no member answered for over 20 s |
| 1,000 | the same | 40% | 996 registered in 75 s |
| 600, idle | least rest alone | 12% | 6.9 cores, while it was profiled |
| 600, idle, 40,000 tenants | all | 24% | 6.0 cores |
| the same | all | 40% | 8.9 cores; in another run only 291 had registered after 25 s |

No answer was wrong in the runs that came to an end. **Still missed:**

- **A busy server that pauses takes over 100 ms,** since a fleet of 1,000 has leases of that length, however many of it rest. To rouse
  busy servers too, or to count only those that are awake, should give about 60.
- **A zone's loss and a blackout are not shown to be mended** on real processes. The changes for them came after the one quiet run.
- **Members that share a full machine with 1,000 servers get about one core each,** and then keep changing their leader.
- **`tso init` sends 10 million tenants to each server,** which took 8 to 18 s among 1,000.
- **600 idle servers are not shown to stay under 6 cores.** They did rest in each run in which they registered. Besides its rounds, an
  idle server still wakes four times a second for its collector, and once for each link to a member.

A fleet of twelve has no least rest. Its failovers at the peak were run once beside the earlier build, while the host took 28% and 40%
of the CPU. The longest waits were 5.3 and 8.4 s for a kill, and 0.45 and 0.64 s for a zone. Both builds were overloaded, so that
is no comparison.

## Wrong guesses

Each was found by a scenario.

- **Adding each rest to the lease** made one out of nothing before the first grant. Its length was zero, and so was the time to the
  next round: one server sent 140,000 renewals.
- **Slowing a new process from its first moment** made every small cluster start later, for nothing.
- **A member ignored the rest of a server that it did not yet know to be registered.** The server hears of that first, through its
  own upstream. It then slept through its first lease.
- **A zone in which nobody is heard may only be in step,** and late with all the others. Hence the witnesses.
- **With the resting left out, three sentinels were the median.** An idle member takes renewals in batches, which looks like a
  queue, so it bore 250 ms of a resting server that had died.

## What it costs

A silent idle server of a large fleet that nobody calls is replaced after up to 1.2 s, where it took 0.55. A resting server that
stalls is found out only once it has callers. A server that starts while the store is down finds it up to a third of a second later.
