# One status type, and a role that only reads it

Date: 2027-01-05

- **Problem.** A status passed through three sets of structs: the store's, protobuf's and the command's. A new field
  took six edits. Failovers were kept twice: in each member's memory, and in the catalog's history.
- **Choice.** The store fills in one type, `report.Status`, which the Admin service carries as JSON. Failovers are read
  from the history. A new role, the viewer, may only read.
- **Deciding figure.** The options were reasoned. The change removed about 230 lines of Go and 220 of protobuf.
- **Superseded in part.** `openssl`, and not `tso cert`, [now writes](operator-code.md) the file for a browser.
  Commands now fetch [only a part of the status](looking.md), and all readers take turns.

---

## Which type to keep

These were reasoned about; only the last was built.

- **The protobuf alone.** Its JSON writes every 64-bit number as a string, and the command's JSON must have IDs as numbers. The page's
  template also calls methods, which generated types lack. So a hand-written encoder would have replaced the conversions.
- **The protobuf in the store, and the report in the command.** That leaves two types, and a core that imports gRPC's package.
- **The report alone,** as JSON inside the gRPC response. A program then reads the same schema from the command and from the service.
  The price is that a gRPC client has no generated types for a status, and that JSON is larger: 174 MB for the largest catalog, against 105.

As a check, twelve commands were run with `--json` on a cluster of each build, after a failover. No field was lost or changed its type.

## What changed in the figures

- `failover_count` and the list are the cluster's, and no longer those that one member has seen since it started.
- A failover's `took_ms` ends when the leader proposes the successors, so it lacks that entry's commit. The leader's log line includes it.
- A server's rate is the sum of its groups' rounded rates, as the cluster's already was.

Copying the groups in many short events stays. With 100,000 groups, one event would hold up failovers (reasoned, not tried).

## The viewer

A viewer is one more bit in the table of who may make each call, so a new call is refused to it by default. Its connections share the
clients' pool and not the operators', which servers also need. Viewers' calls take turns, so they cost a member one core at most.

A browser needs PKCS#12, so `tso cert --viewer` writes that too. The test follows the documented steps in a temporary home directory. Chromium asks
which certificate to show, in a dialog that a test cannot reach; the profile's preference `auto_select_certificate` answers it.
A local proxy that holds the certificate would spare the browser from trusting the cluster's authority. It was not built.
