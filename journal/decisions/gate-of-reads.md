# One gate for all that is asked about tenants

**Problem.** A current catalog may not know the tenants: it has no groups, or withholds them after a restore, or has yet to
create those that arrived. [Each read had its own idea of that](../bugs/store-answers-before-it-knows.md), and gave a `max` an
hour too low, a 404, or an empty list.

**Choice.** `catalog/gate.go` says whether the catalog knows one tenant, or all. Bounds, lookups, lists, the page, backups,
commands, dry runs and the wait for a transfer ask it. Its refusal is `UNAVAILABLE` on the wire, and `admin.ErrNotServing`. It
is made before the log, so it needs no cluster version, and binds no later attempt.

## Options

- **How long a call waits.** Until its context ends would suit a control plane, but a create before `tso init` would then hang,
  while the store waits for that same operator. To fail at once would let a half-done arrival, which lasts an entry or two, fail
  a list in plain use. A call tries for 3 s, as it does for an unreachable store.
- **In the store, or in the client.** A lookup and a command are refused by the store, so programs of 0.4.0 get no wrong answer
  either: they retry until their context ends. But their `tso tenant list` and `tso status --json` make the same call, and the
  status must work. So the status carries the reason, and the client's list refuses. **A list by a program of 0.4.0 is still empty
  in these states.**
- **Cover the tenants that are due in `max`,** and not refuse. Their offsets are known, but it takes a pass over up to millions of
  them at each position, under the core's lock. Not built.
- **A new message in the protocol.** The refusal reuses `NotLeader`, with no leader, because older clients take that for a
  member's answer and keep trying. Without it they would say that no member can be reached.

## What else it showed

A dry run that had to wait, as for a tenant on its way from another cell, was reported as refused for good. It now has the gate's
refusal. A halted store and a newcomer already answered nothing, but for [the newcomer's status](../bugs/newcomer-speaks-for-the-store.md).

The gate has no model: it is a condition on one catalog, with no order of events to search.
