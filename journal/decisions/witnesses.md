# Whom a starting member believes

Date: 2027-01-05. [Marks](marks.md) have since let a server halt a running store, and remember across its own restart.

- **Problem.** A starting store member believed whoever named the highest number for a membership or an era. So old or
  empty disks could take over from the real store.
- **Choice.** A cluster's name comes first, and no restart undoes a change of members that all had saved. Every running
  process is a *witness*: the store waits while one remembers what its disks lack.
- **Deciding figure.** The six reproductions of a review all pass, and `spec/starts.pml` finds a wrong answer without
  any one of its 11 rules.

---

## How we knew

A review of d90de2f, by hand:

- Three empty disks of five formed a new cluster beside servers that remembered the old one. `tso init` then sent a tenant back an hour.
- Two disks of an earlier membership took the real store's servers and overwrote its logs, with no link cut.
- An empty member believed another cluster's membership, passed it on, and stopped the store.
- After an interrupted removal and one lost disk, the store stayed down.
- A restart undid a command that a member with a slow disk held, and did not wait out a lease that lost entries had lengthened.

The models were written first. What follows was reasoned, except where it gives a figure.

## Which membership is in force

| option | why not, or why |
|---|---|
| The one updated last, as before | A restart from old disks updates it, so the second store always wins. |
| A later era displaces no change at all | One old disk can legally lose a change that not every member has saved. Both sides would then wait for ever, though their majorities intersect and only one can serve. |
| The one with more settled changes | A total order, and the simplest. But an operator who replaces members of a second store would make it take over the real one. |
| **The later one, if it includes the other's last settled change** | Chosen. A membership lists its last 12 changes for that. If neither includes the other, both stores stop granting. |

That replaced `shunsRestart`, which had three special cases and searched the log for uncommitted changes. The rule is now that two members
in a restart must agree on the latest membership. The stuck store had another cause: two members held a removal, had been told that it was
committed, and still counted votes by the old members. They learned that only before entering the restart, and now do so at any time.

In `disks.pml`, three rules of the old model stopped being needed one at a time. "Only members vote", "count by a change that is known to be
committed" and "open the era with the last membership" cover for each other, so they are one rule there. Syncing the commit index of a
change is now slack within the model's bounds. We kept it.

**A wrong guess:** that a stale disk could simply count as empty. With one member down and one very old disk, the store would then wait,
where it restarts today. So a stale disk counts toward a majority, and only its log counts for nothing.

## Forming

Making `tso init` the act that forms a store would be the safest. But no server could register before it, `status` would have little to
say, and readiness probes would fail until an operator came. So empty members listen for 500 ms instead. A witness may come later than that,
so a store without groups is made harmless as well: it refuses `init` and `restore` while it hears one, never calls a tenant unknown, and does
not make the surviving members exit as misconfigured.

## Witnesses

The old rule kept the highest position that anyone had ever reported, and servers repeated what members told them. A second store's positions
would have spread that way and blocked every later restart. Now a server reports only what it saw take effect, and a witness counts for 2 s.

A server's testimony is never believed, since one stolen key could otherwise replace the members of a running store. It makes a restart
wait, and makes the member ask the members that it names.

**A wrong guess,** found by the simulator in 2,000 seeds: that any later membership in a server's view is an objection. Every restart updates
the membership, so after two restarts in a row the store waited on an entry that its logs held. The objection is to a log, not to what is applied.

## The latest log

Members used to wait 1.5 s for a better log, and not at all for an unhealthy member's. Now no lesser log is elected while the holder is
connected. If the holder has not won after 600 ms, the others copy its log from its memory.

## What a review of these rules found

Each has a scenario in `internal/lab/sim/recovery/witnesses_test.go` that failed first.

- With every old disk present, the restart came at 0.5 s, and the servers were first asked at 1 s.
- A leader counted an overruled member's log as seen, did not wait out the lease in it, and sent a tenant back.
- Two members went on telling each other of a lost entry. Status named no witness, and overruling did nothing.
- A second store's answer to a raise made a real server a witness against every later restart.
- A client that had learned a second store's addresses never found the real one again.
- One lying server took every turn at having its testimony checked. With 16,384 made-up incarnations, it also kept every other server from registering.

## What it costs

- A new cluster forms 0.5 s later.
- A restart with a member missing waits out the longest lease that any setting allows, 3.3 s from when a member started, where it waited 2 s.
  To avoid that, a longer lease would have to be announced and saved by all first, as an offset is. That seemed too much for 1.3 s in a double fault.
