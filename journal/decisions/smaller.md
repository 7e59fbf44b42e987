# Fewer rules in the balancer and the feed

Date: 2027-01-05

- **Problem.** A review found that no test needed several of the balancer's rules. It also proposed standbys by hash,
  and servers that pull their view of the catalog in pages.
- **Choice.** We switched the rules off one at a time, and deleted those that no figure missed. Standbys are now picked
  by a hash, but a little evening stays. The view is still pushed, because pages would not make the code smaller.
- **Deciding figure.** Without the evening, after a cluster has grown from 3 servers to 60, one successor takes 91% of a
  dead server's groups. As shipped, it takes 6%.
- **Superseded in part.** Renewals and grants [use `encoding/binary`](one-form.md) after all.

---

## How we measured

`go test ./internal/core/placement -run Scoreboard -v -score.seeds 3` runs the real catalog and balancer, with no
network, under Zipf 1.0 and reports that are 10% noisy. A cluster grows from 3 servers to 9 or 60, meets other busy
tenants, loses and regains a server and then a zone, and has a rolling restart. *Skew* is the busiest server's load over
the mean, leaving out servers that one tenant fills. *Scatter* is the largest share of a dead server's groups that goes
to one successor. The scoreboard shows no waits; the simulator's short scenarios and 2,000 seeds pass.

## Standbys

| 60 servers | scatter after growing | after the other four events |
|---|---|---|
| exact counts, evened to a tenth (before) | 0.37 | 0.20–0.31 |
| a hash, and no evening (the review's patch) | 0.91 | 0.30–0.74 |
| a hash, evened within a zone where one server is in twice as many groups as another | 0.39 | 0.20–0.25 |
| **that, and a failover goes to the standby that has inherited fewest so far** | **0.06** | **0.12–0.17** |

We had believed that a dead server's groups scattered well, since a test showed at most 2 of 34 going to one successor.
That holds only straight after `init`. Once load is balanced, the servers with the fewest groups are those with the
busiest tenants, and the rule "the standby with the fewest groups" gave them all that it could. With 9 servers, scatter
fell from 0.43–0.55 to 0.23–0.26.

The price: straight after `init` a successor takes up to 3 of 34 groups, and a new server becomes a standby in about two
thirds of its share. A new zone, beyond three, gets primaries but no standbys until some are replaced.

Two things went wrong. The patch's search passes every server when there are under three zones, so we stop it at the
best that the zones allow (found by reading). And "twice as many" moved standbys in a cluster of nine groups, where 6
against 1 is chance, so the rule has a margin of three groups.

## The balancer's rules

Each row has one rule off, at 60 servers. Handovers are summed over the five events, and late ones come over 90 s after.

| without | skew at the end | handovers; late | unit tests that fail | |
|---|---|---|---|---|
| nothing | 0.91–0.94 | 5,706; 4 | | |
| the rest of 20 s after its own move | 0.91–0.94 | 5,544; 2 | 0 | deleted |
| the preference for a standby | 0.91–0.94 | 5,738; 0 | 0 | deleted |
| a padding that depends on the load | 0.89–0.92 | 5,945; 0 | 0 | deleted |
| the memory of an unfinished round | 0.91–0.94 | 5,735; 8 | 2, of exact counts | deleted |
| the pass for heavy groups | 0.91–1.00 | 5,037; 5 | 2 | kept: two busy groups stay on one server |
| going on until the servers are even | 0.93–0.97 | 4,285; 9 | 8 | kept: at 9 servers, skew 1.09–1.12 against 1.03–1.08 |
| waiting for a threshold | 0.92–0.93 | 6,326; 527 | 1 | kept |
| leaving out servers that one group fills | 0.93–0.97 | 5,057; 13 | 0 | kept |
| the threshold below the share | 0.91–0.94 | 5,100; 7 | 0 | kept: one new server among 60 would wait for noise (reasoned) |
| **as shipped** | **0.89–0.96** | **5,524; 0** | | before: 0.92–0.94, and 5,735; 0 |

Without the memory, a server that needs over 64 groups may stop 15% short of its share; `tso rebalance` still evens it.
We also merged the two thresholds, three of the budgets and the two eager modes, and dropped the mode that only repaired.

One budget had hidden a fault. With 64 splits a round instead of 4, a growing cluster made 69 splits and not 11. The mean
load was taken over the servers that were measured, which after a split are the idle ones. Now nothing is split until every group is measured.

The planner no longer keeps its own sorted list of groups. That saves 40 lines, and at 600 servers a routine round takes 19 ms instead of 9,
on a busy machine. One that repairs takes 23 ms, as before.

## Pages, reasoned and not built

The proposal was that a server asks for the next 64 KB, and its upstream holds the request until there is a change. That
would replace the member's estimate of how long a large delta takes. But the estimate has three uses, and pages end only one.

| use | with pages |
|---|---|
| when to send again, or to change upstream | ended: each page shows progress |
| a server is not suspected while it applies a large delta | stays: a delta must be applied in one step, or a tenant could be served without its floor |
| a server that lags is not called unready meanwhile | stays, or becomes a rule about progress within a delta |

Pages would add their assembly outside the lock, in both shells. And a held request is used up by `Revoking`, so `Revoked`, which can
follow within a millisecond, would wait for the next request. Exempting the successors brings back the list of servers that a delta concerns.

Instead the feed lost its own timeout for sending again, which is now the time between renewals, and its test of how lately a server was heard.

## Other things

| | |
|---|---|
| After a restart of the store, groups whose servers had long been silent skipped the wait of 1 s for them | Deleted, since no scenario needed it. But that second then showed in most seeds that came near 10 s, so the wait now ends once no server has taken a group back for 300 ms |
| Members took their snapshots at different sizes of log | Deleted. Entries wait for the leader's snapshot whenever it comes (reasoned) |
| Operators' waiting commands had a limit of number, and one of age | The age alone remains |
| A snapshot had a quick check of its own | It gets the full one, which was said to make loading take half as long again |
| `encoding/binary` for renewals and grants | Tried and dropped: no allocation, but 2.2 µs against 0.16 for one message out and in, on a busy machine |
