# What breaks at ten times the size

Date: 2027-01-04

- **Problem.** At ten times the design's size, one step under a process's lock might outlast a lease.
- **Choice.** Shorten the steps that grow with size, and allow a large change time to reach the servers before any is
  suspected.
- **Deciding figure.** On 606 real servers, `init` at first set off 1,200 failovers in 20 s. Afterwards it caused none
  in seven starts of nine.
- **Superseded in part.** Leases now have [the lock of their own](grants.md) that this entry decided against. The
  store's slow restart [was mended](fleet-restart.md), and members' staggered snapshots
  [were deleted](smaller.md#other-things).

---

A process does everything under one lock, and a lease of 250 ms survives a wait of about 200. At 600
servers, 20,000 groups and 400,000 tenants, which steps come near that? I read the cores for work that grows with size,
and built two gauges: `tso-lab bench size` for real processes, and `BenchmarkCost`, which times every step in the simulator.

| found | how | change | before | after |
|---|---|---|---|---|
| a registration scanned every group, and a restart brings 600 in one batch | benchmark | the catalog lists groups by their first member | 1,052 ms | 170–207, for the whole restart |
| `init` compared zone names 24 million times, and grew its map by doubling | benchmark | look zone by zone; size the map first | 330 ms to apply | 157 |
| a member copied a 4 MB view for each of its followers | reading | a delta is one message, encoded once | not isolated | |
| a server decoded that view under its lock | reading | the shell decodes it, as it does any message | not isolated | 27–78 ms remain |
| a server that lacked a delta for 42 ms asked the next member, which sent it too | reading | a promise says how long the missing bytes may take | | 1 copy, in a test |
| a server slow to take up the first view was revoked for it | reading | nobody is suspected meanwhile (since widened: see below) | | in a test |
| members' logs grow alike, so all took their snapshots at once (33–87 ms) | reading | each compacts a sixteenth sooner than the one before | | not measured |

Left alone, at that size: `status` (11–15 ms), and ticks and planning rounds, which stay under 13 ms.

**Options, reasoned and not built.** A lock of their own for promises would make long steps harmless, and is the
[next design](grants.md). It splits the core whose single order of events the simulator
checks, which is too much to pay while shortening the steps is enough. `init` in several entries would add a
half-made cluster to every other operation's cases, to protect leases that serve nobody yet. A dense table of
tenants would fill faster than a map, but tenant IDs may be sparse.

**Wrong guess.** I expected the changes to deltas to show in real processes. With 120 servers and 400,000 tenants the
longest steps were 1.8 s (member) and 2.6 s (server) before, and 2.3 and 3.9 s after. Accounting for each slow step showed
why: in 1.5 s of waiting a process had run for about 0.2 s. The machine had a load average over 100, and `init` wakes every
process at once. A member's resident memory did fall, from 236 MiB to 102–111. Hence the benchmark in processor time.

That machine never ran 240 servers without needless failovers, and I could not tell starvation from a fleet that adds to its own load.

## 606 real servers

Five members on 4-core VMs; six 8-core VMs with 100 servers each and a one-core VM with 6, in three zones; 20,000 groups, 400,000
tenants, the default lease. The VMs' network is tunnelled on their own cores, and their speeds differ. A server had a twelfth of a core, and used a quarter of that at rest.

**The first `init` brought the fleet down, with no load at all**: 1,200 failovers in 20 s, and no end. Servers spent 86% of their
CPU on messages from the store, mostly decoding views. The first view is 3.9 MB, and renewals and promises wait behind it.

| found | change | before | after |
|---|---|---|---|
| A server whose source fell silent behind a large delta asked the next member, which sent it too | it waits out the transit first | 3 copies, in a test | 1 |
| Transit allowed for one server's decoding, not for sending to hundreds; and only the first view was excused, though a mass failover is as large | transit grows with the fleet, and every change excuses its own, 5 s at most | collapse (both rows together) | 0 needless failovers at `init` in 7 starts, 13 and 129 in two more (some with the trial changes below) |
| Every server followed the member that answered first: the random choice was among those heard so far, which was one | it draws again when it registers | one member sent 2.2 GB at `init` | 0.35 GB |
| A client dropped its first request to each host name, and retries are rationed | the request goes when the name is known | 11–21 s to meet 100 servers | about 3 s |

The excuse has a price: when hundreds die at once and are revoked in two batches, the second waits for the first to go out.
The misses of unknown names also added up to a silence that opens a stream, which may be what [opened the first one](peak.md) at the peak.
Compressing views was measured and dropped: 2.7 times smaller at best, for 43 ms more under a member's lock and 40 in each server.

Afterwards all 606 registered within 1 s of the last machine's start, and `init` took 0.2 to 0.4 s. A member used 0.6 to 0.8 of a core and about
200 MiB. In three runs, of 6,000 to 27,000 requests a second, no check found a violation:

| event | longest wait, ms |
|---|---|
| 6 servers lose power; are cut off | 247; 384 |
| 100 are paused for 4 s | 565, 591 |
| 100 lose power | 697 |
| a member loses power | 89 |
| a zone of 200 is cut off for 8 s | 1,058, 1,187 |

No server that was left alone was revoked. In one run 12 that had just come back, together with 100 or 200 others, were revoked a second time.
In the run at 6,000, half the load came from a one-core generator that was full already. It fell behind for good after the zone's cut, and gave no report.
In a fleet this large a confirmed request waits for the routine renewal, up to 42 ms, so p99 is about that while groups move to servers that a client has not met.

**Open: a restart of the whole store, at this size and under load, breaks the 10 s promise.** All members lost power for 2 s, at 27,000
requests a second. Every server then takes in 20,000 revoked groups and 606 registrations, while clients send four to seven messages a request.
The servers' VMs ran out of CPU, and each needless failover gave all of them more to do. Of seven trials two recovered, with waits of 18 and 21 s; five had not when the
load ended, some 35 s later. It may be milder with more CPU for each server; that was not tried. Tried, to no clear effect, and dropped:

- Sparing silent servers for 3 s, or 6.7 s, while an eighth of the fleet keeps failing and coming back (three trials, none recovered).
- Keeping 16 MB of deltas, not 4 (recovered, as did one of two trials without it).
- No resend and no change of source while a server's view still advances (did not recover).

Since sparing servers did not end it, I suspect the clients' retries and relays more than the revocations.

## A thousand machines: not run

The plan was five members on 8-core VMs, 624 servers on 104 VMs of two cores, and 891 one-core VMs offering 300,000 requests a second.
Under that load a machine would lose power, another pause, six lose power together, then a member; three would be cut off, then a zone; and last the whole store would restart.
The machines could not be had. Ten minutes later neither could 139, with the clients on 30 larger ones. No process ran, so there is no figure.

Ten minutes after that, 54 could be had, and carried the same fleet through those faults with no needless failover
until the last (`git show 365641d:docs/performance.md`, under "A thousand machines").
With [reworked](pace.md) retries and three times the CPU for each server, the store's restart now ends by itself, at eleven times the load. We cannot say which
of the two did it. Its slowest calls still missed the 10 s, by about 3 s, so it stays open.
