# Real transactions, and moving out

Date: 2027-01-04

- **Problem.** Nothing showed that a real database's transactions hold on these timestamps. A tenant that leaves also
  needs a bound on all that it was issued.
- **Choice.** CI runs banks on Badger and on TiKV's client, under faults. A tenant that leaves is deleted first, and its
  bound is read afterwards.
- **Deciding figure.** None; reasoned. With a bug planted in moves, the Badger bank failed in three runs of three.

---

The example bank had its own toy storage, so nothing showed that a real database's transactions hold on these timestamps.
A review had run banks on Badger and on TiKV's client-go by hand. Both now run in CI, through the same steps (`Cluster.Disturb`).

**A balance alone is a weak audit** (reasoned). A snapshot from the past balances too, so an auditor with stale timestamps passes unless it races
with a transfer. Each account therefore counts its transfers, and an audit must see all that were confirmed before it began. That check fails in one
goroutine when the auditor fetches ahead. The balance fails in one goroutine too, when a teller does: its commit seems older than the snapshot of an
overlapping transfer, Badger sees no conflict, and the accounts hold 2,050 in place of 2,000.

To check the bank against the oracle itself, we removed the line that carries a ceiling in a move. The Badger bank failed in three runs of three:
once on the balance, and twice on missing transfers.

**What is not real.** client-go's two-phase commit runs against its own in-process TiKV, because a real TiKV needs a whole PD.
That bank stands still for about 3.4 s when its primary is paused, which is the PD client's own timeout.

**The bound for a tenant that leaves** (reasoned). There were three options:

| option | verdict |
|---|---|
| Read `tso tenant show`, or take one last timestamp | Safe only if every node has stopped, which nobody can check. The tenant is still served |
| A new state, "stopped", that keeps the tenant's ceiling | A new rule in the catalog, for what deletion does already |
| After a deletion, read the watermark plus the tenant's offset | Chosen. A tenant that is created again already starts above this value, and the simulator checks that. No entry changes, and the read can be repeated |

With the offset left out, the guide's test finds a bound that is two hours too low.
