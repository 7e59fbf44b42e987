# Primaries follow their clients

Date: 2027-01-08

- **Problem.** Confirming a request crosses between zones once. Two requests in three crossed again, to reach their
  primary. A group's twenty tenants have different homes, so handing groups over is not enough.
- **Choice.** A client names its zone or its nearest server. Servers report the busiest tenants whose clients are in
  another zone, and the balancer moves those to groups that are led there. The catalog records no homes.
- **Deciding figure.** With zones 1 ms apart, the share of clients' packets that cross fell from 67% to under 2%, and
  the median wait from 2.5 to 1.7 ms. **The target, 1.5 ms for nine requests in ten, is missed:** they take 2.0 to 2.4.

[Settling](settling.md) supersedes how a client's zone is found.

---

## Figures

`tso bench --members 6 --zone-rtt 1ms`, on 16 cores of an idle VM: 10,000 requests a second, 40,000 tenants, Zipf 1.0.

| flags | runs | median, ms | p90 | p99 | clients' packets that cross | under 10% after |
|---|---|---|---|---|---|---|
| before: `--raw` | 3 | 2.44 to 2.54 | 2.8, 2.9, 5.7 | 3.2, 3.7, 10.9 | 67% | |
| `--raw --home-zones` | 4 | 1.67 to 1.73 | 2.02 to 2.19 | 3.0 to 3.2 | 1.2 to 1.6% | 17 to 19 s |
| `--home-zones`; no client is told its zone | 4 | 1.81 to 1.88 | 2.22 to 2.37 | 3.2 to 4.5 | 1.1 to 1.5% | 21 to 25 s |
| `--raw --home-zones --rate 60000` | 3 | 2.1 to 2.3 | 3.1 | 4.2 | 0.6% | 9 to 12 s |
| `--raw`, while tenants move | 1 | 2.50 | 3.09 | 4.5 | 61% | |
| `--raw --warmup 30s` | 1 | 2.31 | 2.73 | 3.3 | 50% | |

At 60,000 requests a second the relay is 1.2 ms late at p99. Without `--home-zones`, a fifth of the load is from tenants
that have one client, and those move too.

What is left above the target is not placement. With one server, in its clients' zone, and 200 requests a second, the
median is 1.54 ms and p90 1.81. An echo in that place takes 0.26 and 0.33, which is the generator, the relay and waking
threads. At 2,000 requests a second, a request also waits up to a quarter of a round trip for its round to begin, and the
two figures are 1.7 and 2.0.

## Finding a client's zone

A request already had a zone, which few clients set. A subnet says nothing in clouds whose subnets span zones. So a
client compares its servers' least round trips, and puts the hash of the nearest one's address in the same field. An old
server ignores that, as it does any unknown zone, so the protocol has no new version. A client with one tenant asks only
one server, and must probe the standbys.

On loopback some server is always the nearest. So a server ignores such a hash if its own rounds can take under 0.3 ms.

## How much evidence

With the benchmark's defaults, a fifth of the load is from 10,000 tenants that each begin a transaction in 10 s. Nine
requests in ten cannot be local unless those move too. So two seconds with requests from one zone are enough, and each
contradiction quadruples that, up to 32. In the planner's test, tenants with clients everywhere then cause needless
moves of 1% of the load in two minutes.

## Load

These figures are from the planner's tests, with 6 and 60 servers.

- A limit on each server would never let the busiest tenant home, since it is half of a server's share. So the limit is
  on what must stay in a zone, and groups with no home there are handed away afterwards.
- With a third of the load at home in one zone, and the rest everywhere, the first version made 50 handovers a second
  for ever. Counting every heavy group as staying, and a growing exile, stopped that. But in one test only 55% of the
  load then came home. Now only a group of over 0.6 of a server's share counts so, and 92 to 100% comes home.
- A full zone took a little more at each dip in its load. It now takes nothing until it has 3.5% to spare.

## The pace of moves

A round may plan 512 moves. In one entry they held each member for up to 19 ms and a server for 10, and the moved tenants
waited up to 114 ms, on three shared cores. A shortcut in the catalog's check for room cut the entry that starts them from
16 to 7 ms, but did nothing for those that carry them, and was dropped. In batches of 32, the longest step was 8 ms and
the longest wait 30.

## Not done

Callers that ask a server by HTTP, gRPC or PD's protocol have no zone. The server that they ask could stand for it. A
failover goes to a standby, and so out of the home zone, until the balancer brings the group back.
