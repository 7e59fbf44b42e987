// Package catalog is the metadata store's replicated state machine: servers, groups, tenants, ceilings and the
// transfers between groups.
//
// The package keeps the safety rule "fence, then carry". A tenant gets a new issuer in only two places, promote and
// carry. Both run only after the old issuer has stopped, and both lift the new issuer's floor to the old ceiling as it
// stands at that log entry. If the old issuer has said what it took, that is a closing ceiling (see closing.go).
//
// Start with Apply, and with the records in package view. servers.go and successors.go handle failover, plan.go,
// operation.go and accepted.go handle operators' commands, and transfer.go moves tenants. horizon.go and offsets.go keep
// timestamps rising after a restart that has lost log entries.
//
// # Tenants move
//
// Move, split, merge, handover, drain, advance and delete all use one mechanism, the transfer (transfer.go). A log
// entry seals the tenants in their source group, whose primary must then stop serving them. The source is fenced when
// its primary reports that it has seen the seal, or is dismissed. One entry then carries the tenants to their
// destination, and lifts the destination's floor to their closing ceiling. The catalog takes each step as soon as it
// can, so no coordinator has to be resumed after a crash.
//
// A closing ceiling is just above all that the sealed tenants can have received, so their time does not jump by the 3 s
// that the running ceiling is ahead (closing.go). A primary that confirms a seal, or leaves, reports the highest value
// that it has taken in the group, those of parked requests included. The closing ceiling is the highest of that value,
// the floor plus 65,536, and the store's time plus 10 ms, but no more than the running ceiling. The floor stands for
// earlier issuers. A report counts only with the incarnation's secret, a random number of which the incarnation's ID is
// the hash, and which the server shows only to members (core/store/proposals.go). Without a report the running ceiling
// is carried. A group's own ceiling is lowered only by the entry that ends its primary's epoch.
//
// A new tenant may have been deleted before, so its group is lifted to the closing ceiling in the record of that
// deletion. It is also lifted to the watermark, which covers all the records that have been dropped (watermark.go).
//
// # A command takes effect once
//
// The entry that accepts a command queues all its steps as transfers, and the catalog keeps a record of it
// (accepted.go). A further attempt is told to wait, or given the outcome, and is never planned again. A refusal is
// recorded too, since another attempt may be on its way. A change of members is not a transfer: its latest replacement
// is kept in the membership, so that any leader can finish it (core/store/reconfig/replacement.go). Checks that must
// hold at every cluster version are the leader's, and no rules of the log (review.go).
//
// # A failed server's ceilings are closed
//
// A server that fails makes no report. But each of its renewals says what it has taken, and no value leaves
// until a majority has granted one that covers it. So a member that releases the server also tells the leader the most
// that it has granted. If a majority is sure of that, Dismissed saves closing ceilings, and the successors start above
// those. The leader waits up to 0.5 s for a member that could complete that majority. A member that has restarted or
// joined is sure only once the server has heard it, has had an exclusive round since, and has renewed again
// (core/store/grant/taken.go).
//
// # All tenants' timestamps are bounded
//
// The highest ceiling plus the highest offset is above every timestamp so far. For a minimum, each primary skips its
// groups to real time once a second, and says so in its next raise, if a round has been exclusive since. The catalog
// records that as what each group has passed, and no closing ceiling is lower (bounds.go). Before it answers, a member
// checks some server's mark (core/store/fresh_mark.go).
//
// # A tenant is advanced
//
// An operator can advance a tenant, so that its timestamps exceed a given value. That raises the tenant's own offset,
// which issue adds to the group's value, so no other tenant moves. A value of up to 3 s ahead lifts the group's floor
// instead. One entry announces the offset, and a second puts it in use (offsets.go). In between, the leader waits up to
// 0.5 s for most servers to save a mark of the first. A restart of the store that finds only the first puts the offset
// in use too, in case the second was lost.
//
// No entry lowers an offset, not even a deleted tenant's, since an older backup or disk could put it in use again. That
// offset waits in the archive, a packed table that no server holds (archive.go).
//
// # Millions of tenants
//
// Members and servers keep the tenants in a packed tree that is never changed in place (core/owners). So a core can
// hand a copy to its shell, which encodes a snapshot or a view outside any event (core/msg/large.go), and compacts the
// log in the background (node/disk/compaction.go). A large backup enters the log in parts (staging.go). Small creations
// and deletions share entries (core/store/submit.go).
//
// # A large fleet
//
// A routine raise is a blanket: it covers all the groups that its server leads, and lists only those that are short of
// values (raiseAll in servers.go). Creations and deletions change a group's floor and seal, which only its primary
// uses. So each server gets a brief of such deltas, with the tenants, and the records of its own groups alone
// (core/view/brief.go). A primary gets it at once, and other servers after their next renewals. After a restart of the
// store, registrations share entries, and an adoption's delta is as brief as a failover's.
//
// # A cluster is upgraded
//
// Every member works out the catalog from the log, so two builds with different rules would part from each other. The
// rules therefore depend on the cluster version, which the catalog holds, and never on the build (upgrade.go). One
// entry raises the version once every process can run it. Older builds are then refused.
//
// This build serves only from version 5 on. Members with older disks restart the store by the old rules, and the leader
// raises the version to 5 before any member grants or answers. They take no part with a member that still runs below
// that version (core/store/replica/upgrade.go).
//
// # Limits
//
// docs/operations.md lists the limits that an operator can meet. The records of servers that are neither up nor in a
// group are dropped to make room. Once the archive is full, a deleted tenant that was advanced keeps its place for
// good. Members also keep for good where each transferred tenant went. With a random ID that takes the room of two
// tenants, and with consecutive ones next to none.
package catalog
