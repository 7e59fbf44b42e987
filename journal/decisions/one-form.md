# One form for each thing in the store's cores

Date: 2027-01-05

- **Problem.** The store, the catalog and the balancer had 10,500 lines, and we wanted 550 fewer with every promise
  and feature kept.
- **Choice.** We merged what was kept in two forms, and deleted three optimisations that no longer paid. Every rule
  for judging servers and members stays, and so does the balancer's memory of a server's capacity.
- **Deciding figure.** About 390 lines went. Without that memory, 7% of calls beside one slow server waited over 50 ms,
  against 0.3%, so we stopped short of 550.

---

Timings are from a busy machine, and are only hints.

## What went

| before | now | price |
|---|---|---|
| A handwritten layout for renewals and grants | `encoding/binary` | 0.7 µs for a message out and in, against 0.07, and still no allocation. At the peak that is about 0.01 µs a request (reasoned) |
| A status was copied in many events, and then brought up to date from the deltas | One event | That event takes 0.9 ms at 2,000 groups, as before. It takes 11 ms at 20,000, and 63 ms at 100,000, against 5. Only a failover can wait for it, since renewals have [their own path](grants.md) |
| Four types for the load of a server, a group, a tenant and a throttled tenant | One, `msg.Usage` | A tenant's rate is a whole number in each report |
| Each group reported its hottest tenant | The balancer reads the server's 20 busiest | A tenant outside those is not split off |
| Offsets and limits were maps in the catalog, and sorted lists in deltas and backups | Maps everywhere; the encoder sorts them | |
| An entry collected its changes, and then copied them into a delta | It fills in the delta | |
| The leader refused to remove a running server, and had its own way to record that | The leader objects, and the catalog refuses | |
| A drain of over 4,096 groups marked its transfers, to end as "busy" | It is "busy" from the start | |
| A pass of the balancer emptied drained servers | Such a server has unlimited weight | |
| The balancer was told which plans had started, to forget the loads that they changed | It forgets a group's load when the busiest tenant has left | A merged group's rate is low for some seconds |
| The map of tenants was sized ahead for `init` too | Only for a whole view | Not measured; no tenant is served before `init` |

[An earlier entry](smaller.md#other-things) dropped `encoding/binary` for its 2.2 µs. That compared it with the old
code, and not with the whole cost of a renewal, which is over 10 µs.

The balancer's scoreboard gives the same figures as before, in every row. Never forgetting a load, which we tried first,
made 660 handovers after the busy tenants changed, against 510.

## What we tried, and kept

**A server's capacity.** The balancer remembers what a server carried when it failed again. We tried a rule with no
memory, which would have saved 48 lines: each recent failure after the first, as the catalog counts them, takes a quarter off
the server's share. In the simulator, one server of nine had three quarters of the capacity that it needed, for 120 s.

| four seeds | calls that waited over 50 ms | p99 in the last 10 s | failovers |
|---|---|---|---|
| the remembered capacity | 0.3–0.4% | 3 ms | 3 |
| the count of failures | 7.2–7.4% | 170–198 ms | 4 |

We had expected the two to be alike. It seems that the server got its whole share back when its failures were forgotten,
and then queued without failing again; we did not trace that.

**The evening of standbys.** We folded it into the repair of groups: a standby in 1.25 times as many groups as its
zone's mean is replaced by the hash. That would have saved about 25 lines, and a grown cluster's failovers scattered as well
(0.06). But one new server became a member of only 22 groups, for a share of 60.

## What we only reasoned about

- Deltas that are encoded once, the short form of a restart's deltas, the index of groups by primary, the window for
  early rounds, and the queue of operators' commands each have a measured failure behind them. See
  [fleet-restart.md](fleet-restart.md), [scale.md](scale.md) and [grants.md](grants.md).
- The rules for judging servers and members guard against misses of one run in tens of thousands. A few hundred seeds
  cannot show that one is needless. The short tests' coverage shows no rule of that kind that they leave unused.
- A snapshot's full check could be left to tests, but a member would then start from a catalog that breaks its invariants.
- A drain could be planned as plain handovers, and a lagging member could get the joining member's log in place of
  Raft's snapshot. Each would save some 25 lines, in code on which a promise rests.
