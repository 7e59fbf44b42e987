// Package store is the core of a metadata store member. A member replicates the catalog with Raft, grants leases to
// servers, sends servers the catalog's changes as deltas, and rejoins the other members after every start.
//
// Like every core it does no I/O. The shell hands a Member one event at a time, with the time, and then sends the
// messages in Outbox and saves the batch from TakeWrites. It runs the job from TakeJob beside later events. Renewals
// alone do not wait for their turn: the shell hands them to Member.Grants at any time.
//
// This package has the leader's duties, and what servers, clients and operators may ask of a member. The rest is in the packages
// below it, each of which has its own state and imports nothing from here:
//
//	package    takes                               gives
//	grant      renewals                            grants
//	detector   renewals, load reports, claims      suspects, and the claims whose turn it is
//	feed       the catalog's changes               the deltas that each server lacks
//	walltime   readings of wall clocks             the store's time
//	reconfig   a change of members, heartbeats     its next log entry, or what that waits for
//	stats      load reports                        figures for operators
//	survey     the catalog, in short events        a copy of its long tables
//	replica    members' messages, commands         applied entries; it is made of these:
//	  life       transitions                         the member's state
//	  storage    Raft's writes                       batches to save
//	  peers      heartbeats                          who is reachable and healthy, and by which path
//	  reserve    proposals, reservations             the entries that a leader may append
//	  reads      what the members have saved         whether the catalog is current
//	  witness    what running processes remember     who stands against a restart
//
// Start reading at Step and Tick in member.go. A failover runs from handleRenew and judgeServers in contacts.go to dismiss in
// lead.go, and then through apply.go to publish.go. awaited.go speeds a transfer's entries to the servers that it waits for.
//
// # A failover
//
// A failover takes two log entries, however many groups the server had. Dismissing stops new grants. Dismissed follows
// once a majority has stopped, and names the successors. The times below are for a lease of 30 ms, and count from the
// server's last renewal.
//
// Step 1: While the server lives, renew (core/server/renew.go) sends its renewals. In each member, handleRenew
// (contacts.go) records when the latest arrived. Now the server dies.
//
// Step 2: At 30 ms, each member's failure detector (core/store/detector) suspects the silent server. It does so only if
// some other server is still ready, since otherwise the fault may be the member's own. If the server's process has
// died, its kernel closes its connections, and 12.5 ms are enough.
//
// Step 3: Members send each other heartbeats, which are separate from Raft's, and list their suspects in them.
//
// Step 4: When a majority lists the server, the leader's dismiss (lead.go) proposes Dismissing. A member that has
// applied this entry gives the server no more grants (core/lease/grantor.go).
//
// Step 5: That member's heartbeat at once lists the server as released, though its last grant may not have run out.
//
// Step 6: When a majority has released the server, dismiss proposes Dismissed. Any answer needs a new grant from one of
// that majority, so the server can answer no later request, even if it still believes in its lease.
//
// Step 7: Each member applies the entry in finishDismissing (core/catalog/servers.go). For each of the server's groups,
// successor chooses a standby, and promote makes it the primary, with its floor at the closing ceiling. A group with no
// live standby goes to any live server 300 ms later.
//
// Step 8: publish (publish.go) sends the delta to the servers. In the successor, follow (core/server/groups.go) creates
// an allocator. The successor can take values at once: it has a lease, and the entry raised the ceiling.
//
// Step 9: Clients that got no answer from the primary have meanwhile asked the standbys, which parked their requests.
// follow ends by retrying those requests.
//
// If the store's leader has died too, the members elect another within about 0.1 s, or at once if its connections have
// closed. A server cannot renew while it applies a large delta, so until it confirms one, its silence is also borne for
// as long as most servers took (core/store/detector/changes.go).
//
// Members also suspect a server that is alive but serves far worse than the others, which they judge by its lost and
// late renewals. They spare such a server if it leads no group, or has just claimed one, since some clients may reach
// no other. A wrong suspicion costs a failover, and never a wrong timestamp. Package detector has every rule for
// judging servers, and package peers for members. A server that renews in time may still be sick: it keeps stalling,
// reads too slowly for its requests, or is on a slow link. Package health dismisses such a server, and lowers the share
// of one that only has too much load.
//
// # A server is overloaded
//
// If load made a server lose its lease, the load would pass to other servers and could bring them down in turn. So
// grants have a socket of their own, and clients' connections are read only as fast as lets a renewal get past them
// (node/admission.go). Clients answer a queue with fewer and fuller datagrams. If some senders do not, that is a flood,
// and the server sheds the requests of the tenants and senders that ask most (core/shed). Within a group, each tenant
// gets only a share of the values (core/allocator/share.go). The store has an allowance of three dismissals in 10 s
// that load may have caused, beyond which it bears a silence for about a second and leaves busy servers to the balancer
// (core/store/detector/allowance.go). An overload builds up, and shows in the other servers too. So many servers that
// go from health to silence while the rest stay calm are taken for lost, and replaced together
// (core/store/detector/together.go).
package store
