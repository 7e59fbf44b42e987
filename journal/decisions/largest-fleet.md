# Six members and a thousand real servers

Date: 2027-01-10

- **Problem.** [A thousand servers on one machine](thousand-servers.md) filled it, so nobody knew whether six members
  carry them. On many machines they did not. After a zone's return the store stopped committing, and no blackout ended.
- **Choice.** Remove what grew with the square of the fleet, and keep the servers from crowding the members out of each
  other's hearing. [The changes](#what-was-changed) are small, and each came from a profile.
- **Result.** 1,000 servers register in 1.6 to 3.7 s, and a zone's loss costs 1.9 to 2.5 s. **The 10 s are missed after
  a blackout:** in one run of three if the members fail, and in all three if every server does too. 500 servers kept
  them in both of their runs. No answer was wrong. Release 0.3.0 broke down under the load alone.
- **Deciding figure.** A member gets 40,000 to 55,000 datagrams a second, and these machines pass about 70,000, or half
  of that when their host is busy. In three earlier runs a member's machine could not, and a zone's loss then stopped
  the store.

---

All runs used [experiments/fleet](../../experiments/fleet), under TLS, with 10 million tenants in 20,000 groups. 2,000
whole Go clients offered 60,000 requests a second, unevenly, and every answer was checked. The members had machines of
eight cores to themselves. The servers shared machines of four cores, and each could use two. The machines were VMs,
whose network is [tunnelled on their own cores](where-the-time-goes.md), and whose hosts withhold CPU (*steal*). Zones
were only labels. A failed zone's processes were killed, so their connections closed; a zone that falls silent was not
run.

## The questions, each written before its run

On one machine the members get no CPU, so that run cannot say whether they would cope if they had their own.

1. **Do six members carry 1,000 real peers under TLS: when all start at once, when a server dies, when a zone fails and
   returns, and after a blackout?** A member sees only addresses, so 20 servers can share a machine. Those on one
   machine took 0.026 cores each, so four cores leave room for the tunnel and for a start. That is 50 machines, six of
   eight cores for the members, and six of four for the clients.
2. **They do not. With the causes in those profiles removed, do they, and what is next?** The same fleet, once for each
   set of changes.
3. **How much of what is left is the servers' sharing of machines?** After a zone's loss those were 85% busy, since 20
   servers apply each delta at the same moment. Take 100 machines with ten each, and ten for the clients.
4. **What does the release do, and what did 0.3.0?** Three runs, each on other machines, since the hosts decide so much.
5. **Members' machines pass barely enough packets for 1,000 busy servers. Is half of that fleet carried with room to
   spare?** Run 500 servers with half of the load, on the same machines as the second and third of those runs.

The most machines were 116. **A thousand machines were not asked for,** since the servers' were a third busy, and the
limit was at the members. So these runs say nothing of 1,000 servers that are each fully loaded.

## The release

This is build bccdb408. A list has each run, and no run is left out. Waits are the longest of any call, in seconds.

| | 1,000 servers | 500 servers |
|---|---|---|
| all start at once, and the last has registered | 3.0, 3.7, 1.6 | 1.6, 0.8 |
| no fault | 1.6, 2.8, 0.4 | 0.4, 0.3 |
| a server is killed | 1.4, 1.2, 0.4 | 0.6, 0.3 |
| a server is paused for 4 s | 2.1, 1.4, 1.4 | 1.0, 1.0 |
| a zone is killed, with two members | 1.9, 2.5, 1.9 | 1.6, 0.4 |
| it returns | 1.5, 1.8, 1.5 | 0.8, 0.4 |
| every member is killed, with the 5 s for which they are down | 14.5, **39.8**, 11.1 | 9.6, 9.5 |
| every member and server is, likewise | **19.8, 22.0, 15.8** | 13.5, 10.3 |
| a bare echo's at the servers' machines, with no fault | 0.2, 0.5, 0.3 | 0.5, 0.1 |
| one's at the members' machines, with no fault; in the two blackouts | 0.3, 0.4, 0.1; 2.8, 3.3, 1.5 | 0.3, 0.1; 1.5, 0.3 |
| steal with no fault, in percent: the median member; the worst | 10, 12, 5; 22, 45, 11 | 12, 6; 13, 31 |
| the same of the servers' machines | 17, 17, 9; 71, 68, 68 | 13, 4; 67, 64 |

The figures in bold are over 10 s from the restart. The 39.8 s ran into the next blackout, 15 s after that restart. The
echo's callers give up after about 3 s, so it shows no more than that. All 21.6 million calls were answered, and the
check found no fault.

**Release 0.3.0** ran once, on the first run's machines, with the 4 million tenants that it can hold. Its servers
registered in 8.8 s. When the clients came, the store dismissed 250 servers, and then logged no failover for the faults.
The generators' logs show 394,970 calls answered, of over 5 million, and none wrote a report.

## Where the time goes

A request, with no fault, in ms:

| | 1,000 servers | 500 servers |
|---|---|---|
| **median** | **44, 55, 34** | 24, 19 |
| the tunnel, to a server's machine and back: the echo's median | 5, 5, 3 | 3, 2 |
| the tunnel, to a member's machine and back: the same | 16, 20, 11 | 8, 7 |
| the rest, by subtraction: the wait for a round, and a gathered round's further trip among the members | 23, 30, 20 | 13, 10 |
| **p99** | **170, 230, 85** | 143, 58 |
| the echo's at the members | 66, 178, 29 | 78, 30 |

An idle machine answers in 2 ms, so most of the echo's time at a member is the queue in its tunnel.

A fault among 1,000 servers, in seconds from the fault or the restart:

| | | |
|---|---|---|
| a server is killed | `Dismissing`; `Dismissed` | 0.7, 0.4, 0.2; 1.1, 0.7, 0.4 |
| a server is paused | the same | 1.5, 1.1, 1.1; 1.9, 1.3, 1.4 |
| a zone is killed | the same, for the median server; the last is dismissed | 0.8, 0.6, 0.6; 1.2, 1.0, 1.2; 1.6, 1.5, 1.6 |
| the members restart | the median member has started; knows a leader | 0.6, 0.6, 0.7; 2.4, 2.3, 2.1 |
| | half of the servers have registered; 90% | 4.8, 5.9, 3.8; 6.5, 11.1, 4.6 |
| everything restarts | the median member knows a leader | 3.3, 2.3, 1.9 |
| | half of the servers have registered; 90% | 8.0, 5.3, 5.7; 10.3, 9.6, 7.9 |

A paused server was borne for about the 0.9 s of a member that has spent its allowance. The hosts keep stalling some
machines, and the store dismissed 4 to 6 such servers a second throughout.

A member among 1,000 servers with no fault, in cores, from 18 profiles. The parts overlap a little.

| | |
|---|---|
| the tunnel, with the echo and the watcher | 2.0 |
| **the member** | **1.9** |
| the core's steps | 0.47 |
| of those: renewals; judging the servers; reports of load; the log; the watcher's scrapes | 0.09; 0.07; 0.06; 0.06; 0.06 |
| granting, and sending datagrams | 0.26 and 0.17 |
| reading datagrams, and decoding messages | 0.12 and 0.10 |
| writing to links | 0.16 |
| the collector | 0.10 |

With no load the servers rest, and a member takes 0.4 cores and 3,300 datagrams a second.

## The runs before

Each run also had the changes to the members' steps and the servers' pace that were made meanwhile, and other hosts. So
a row shows what broke next, and **not one change's gain.** Steal is the median member's and the worst one's.

| new in the run | machines | steal | a zone's loss | the two blackouts |
|---|---|---|---|---|
| bdc97298 | 62 | 12, 32 | successors in 0.9 s, then 430 more dismissals | neither ended |
| servers' links wait as one | 62 | 14, 38 | its dismissal began after 6.5 s | the first did not end |
| they share turns; fewer claims | 62 | 5, 46 | waits of 65 s | both ended; steps of 2.6 s |
| a heap for adoption, and more time before it | 116 | 19, 56 | 22 s; a member's echo took 3 s before it | 42 and 23 s |
| servers spread after an election | 116 | 18, 21 | 1.8 s | 12 and 23 s |
| views take turns | 116 | 34, 53 | the store had stopped with no fault; its echo took 3 s | not measured |
| nothing more | 116 | 14, 27 | 39 s; a member's echo took 3 s before it | 15 and 30 s |

## What was changed

- **Servers' links share turns at a member's lock** (`node/links.go`). Each link had its own, so 997 goroutines waited
  there, and the members could not exchange heartbeats. **Our first remedy was wrong.** With the links waiting as one,
  the members heard each other, but the links got one message a turn and starved. Now the first in line handles up to
  128, and 1,000 waiting links take 8 turns.
- **A server that is choosing its cluster asks less.** It asked each member 144 questions a second, by UDP and by TCP,
  until the store granted. That alone kept a store from restarting. It now comes down to 5.
- **Claims that would change nothing stay out of the log,** as do claims against a primary that has hung up. When a
  zone's dismissal was late, every standby repeated its claims, and each built a table of all transfers. That was three
  quarters of a replay of the log.
- **Adoption keeps the servers in a heap** (`core/catalog/ranking.go`), and chooses as before. 20,000 groups among 1,000
  servers take 83 ms, from 704. We take that for the steps of seconds after a restart, though no profile caught one. And
  vacant groups wait for their own servers for up to 5 s in such a fleet, and not 2.
- **Servers spread over the members after an election.** A new leader is the first to say that it can commit, so the
  fleet turned to it. One member then sent 100 to 180 MB a second, and the others 10. A server of a large fleet now
  waits up to 0.5 s for a majority to say so.
- **A view of up to 16 MiB is compressed,** at cluster version 5. Compression stopped at 4 MiB. A new view of this fleet
  has 3.2 MB, or 0.6 compressed. But later each server got about 5 MB, and the members spent no time on packing, so it
  must have grown past the limit. In the 26 s around a restart of everything the members sent 3.3 to 4.8 GB, from 6.8
  and 9.1. An older server that is started after `tso upgrade finalize` cannot read so large a view, which would have
  told it why it must stop.
- **Views take turns on a member's links** (`net/transport/turns.go`). We guessed that those gigabytes were TCP's
  repeats. But with turns most of them remained, though the member that sent most repeated under 200 segments a second.
  The members' links dropped 12,500 packets in the next run that served, from 305,000, but the members' echo still
  waited for 3 s. So **this gain is not shown.**
- **Smaller costs.** A member judges over 500 servers less often, which with cheaper medians took that from 0.14 cores
  to 0.07. A server's list of ousted servers follows each delta, where a pass over the fleet took 30% of one server's
  CPU after a zone's loss. Members compare their suspects once for each heartbeat, and a scrape during a restart no
  longer decodes the log.

Another wrong guess was that every entry carries the list of degraded servers. Only failovers do.

## What stands in the way

- **The members' packets.** Routine renewals alone are at least 24,000 a second from 1,000 busy servers, and they do not
  slow down when a member's network queues. Half of the fleet sends nearly as many, since its leases are half as long. A
  zone's loss leaves four members, of which every one is needed, so the weakest machine then decides. Routine renewals
  could be gathered as early rounds are, or their budget could follow the members' round trip.
- **A restart costs the square of the fleet.** Each registration is a delta to every server, and half of them took 3.8
  to 8 s where the leader took 2 to 3. A server needs only its own groups at once, as in a brief.
- **Dismissals feed on a restart.** In the 20 s after everything restarted, the store dismissed 90 to 220 servers, many
  of them for stalls, and each registered again.
- **A member still has one lock,** which is busy for nearly half of the time with no fault. A killed server is dismissed
  after 0.4 to 1.1 s, against 0.13 among 500.
