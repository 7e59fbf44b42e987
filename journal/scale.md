# What breaks at ten times the size

**Problem.** A process does everything under one lock, and a lease of 250 ms survives a wait of about 200. At 600
servers, 20,000 groups and 400,000 tenants, which steps come near that? I read the cores for work that grows with size,
and built two gauges: `tso bench size` for real processes, and `BenchmarkCost`, which times every step in the simulator.

| found | how | change | before | after |
|---|---|---|---|---|
| a registration scanned every group, and a restart brings 600 in one batch | benchmark | the catalog lists groups by their first member | 1,052 ms | 170–207, for the whole restart |
| `init` compared zone names 24 million times, and grew its map by doubling | benchmark | look zone by zone; size the map first | 330 ms to apply | 157 |
| a member copied a 4 MB view for each of its followers | reading | a delta is one message, encoded once | not isolated | |
| a server decoded that view under its lock | reading | the shell decodes it, as it does any message | not isolated | 27–78 ms remain |
| a server that lacked a delta for 42 ms asked the next member, which sent it too | reading | a promise says how long the missing bytes may take | | 1 copy, in a test |
| a server slow to take up the first view was revoked for it | reading | nobody is suspected meanwhile: 2 s at most, once in a cluster's life | | in a test |
| members' logs grow alike, so all took their snapshots at once (33–87 ms) | reading | each compacts a sixteenth sooner than the one before | | not measured |

Left alone, at that size: `status` (11–15 ms), and ticks and planning rounds, which stay under 13 ms.

**Options, reasoned and not built.** A lock of their own for promises would make long steps harmless, and is the
[next design](../docs/performance.md#the-next-bottleneck). It splits the core whose single order of events the simulator
checks, which is too much to pay while shortening the steps is enough. `init` in several entries would add a
half-made cluster to every other operation's cases, to protect leases that serve nobody yet. A dense table of
tenants would fill faster than a map, but tenant IDs may be sparse.

**Wrong guess.** I expected the changes to deltas to show in real processes. With 120 servers and 400,000 tenants the
longest steps were 1.8 s (member) and 2.6 s (server) before, and 2.3 and 3.9 s after. Accounting for each slow step showed
why: in 1.5 s of waiting a process had run for about 0.2 s. The machine had a load average over 100, and `init` wakes every
process at once. A member's resident memory did fall, from 236 MiB to 102–111. Hence the benchmark in processor time.

**Open.** That machine never ran 240 servers without needless failovers. Starvation is the likely cause, but each
failover sends three deltas to every server, so an overloaded fleet adds to its own load. I could not tell the two apart there.
