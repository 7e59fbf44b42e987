// Package server is the core of a timestamp server. A server follows the catalog, holds one lease, and keeps
// an allocator for each group of which it is the primary.
//
// Like every core, the package does no I/O. The shell passes in one event at a time (Ask, Step or Tick), with a clock
// reading taken after the event arrived, and then sends the contents of Outbox.
//
// Start with ask.go, which answers requests once a round of renewals has confirmed them. standing.go caches what they
// need to know of their tenants, choose.go finds the cluster,
// renew.go and grants.go keep the lease, early.go and gather.go begin the rounds that requests wait for, members.go and
// upstream.go follow the store, idle.go lets an idle server rest, time.go takes its time, clones.go guards against snapshots of the server's memory,
// groups.go follows the catalog and raises ceilings, forward.go passes requests on to their primaries, claim.go takes
// groups from a primary that nobody can reach, busy.go spreads the clients of a very busy tenant, throttle.go refuses a
// tenant that takes too much, and keys.go stops a server that has missed the revocation of a key.
//
// # A request is confirmed
//
// A hypervisor can pause a machine together with its clock, so that a primary wakes still believing in its lease. A
// client cannot tell by its own clock, which may have stopped too. So every request waits for a round, and one that
// finds none about to begin starts an early round (early.go). Up to four rounds are on their way at once, spread over
// the round trip, and each confirms the requests that came before it, even if it takes longer than the lease. A round
// skips a member that has fallen two renewals behind the majority. All servers share 40,000 renewals a second at each
// member (core/lease/pacer.go).
//
// That is too few for a fleet of 16 or more, whose early rounds are gathered. The server sends one small datagram, an
// offer, to a member near it, its gatherer. That member passes many servers' offers to the others in a bundle, and
// returns a majority's receipts in one datagram (core/store/grant/gather.go). A member gives a receipt only where it
// would grant, and only if the server knows of the latest members and revoked keys. Receipts confirm requests, and do
// nothing else: the lease, the store's time and all news come from the routine renewals, which go to every member. If a
// gatherer is late, the server sends renewals, and turns to another (gather.go).
//
// A member reads these datagrams on up to four lanes, each a socket with a core of its own, and uses as many as its
// load needs. A gatherer takes 30,000 offers a second for each lane but the first, which its servers share equally.
// A member with fewer than three cores does not gather, and each server then adds up to 25 µs to every wait.
//
// Behind a queue, rounds overlap only once 24 requests wait. On a slow link smaller ones would also take all the room
// that requests leave. So they pause for as long as the link takes for 16 packets, but for 16 ms at most.
//
// Waking a thread costs more than answering a request. So on Linux a server leaves requests in their socket while no
// round can begin, and a busy one lets them collect for up to 0.15 ms (net/transport/cycle_linux.go). The same thread
// reads grants and forwarded requests, and runs the core's timers (node/timer.go). While requests queue in the socket,
// early rounds are 2 ms apart. After 10 s without a request, that thread waits in Go's poller instead, so that the
// runtime's own threads can sleep too (net/udp/park_linux.go).
//
// # A server is idle
//
// A server that has had no request for 10 s asks for the longest lease. While it has nothing else to do, it also rests:
// it renews three times a second, and each renewal announces the rest that follows (idle.go). It sends no reports of
// load. Its renewals ask for its raises, the leader puts those of all resting servers in one entry, and grants bring
// the new ceilings back (core/store/rests.go). So a request ends a rest at once, and takes one round as usual.
//
// Members do not count a rest as silence. But if the server's connection closes, or a standby's renewal says that a
// client waits for it, they rouse it. It must then renew within the short lease that it would have if it were busy
// (core/store/detector/rest.go). Three servers are sentinels and never rest, since members judge each server by others.
//
// In a small fleet, trouble such as a lost grant ends a rest. In a large one most trouble is shared, and comes from a store
// that is short of time. So there an idle or unregistered server keeps its pace whatever goes wrong (lease.LeastRest), and
// members bear two lost rounds of that pace. A new process, which cannot know the fleet's size, slows down as it waits.
//
// # Any server answers for any tenant
//
// A server that is not a tenant's primary can forward a request, by making a call on a client core of its own
// (forward.go). That call begins after the request has arrived, so "ask after the call" holds too. Forwarding lets
// HTTP, gRPC and PD callers do without routes. It lets a standby help a client that cannot reach the primary; if the
// standby cannot reach it either, it claims the group, and the store hands the group over. It does the same if one
// primary after another leaves its requests unanswered. If several servers claim one group, the store's leader lets
// them take turns (core/store/detector/claim_lines.go). And forwarding spreads a very busy tenant's clients over many
// forwarders, each of which combines its clients' requests into one.
//
// A store member forwards too, through a Go client of its own (api/forward.go). It cannot know which servers an HTTP,
// gRPC or PD caller reaches, and each wrong guess would cost that caller a whole timeout. It forwards within a budget,
// and sends callers back to the servers once they have time for a guess.
//
// # A server's memory is cloned
//
// A machine that is restored from a snapshot has an allocator that has forgotten values, and its original may still
// run. So each round draws a random link, and a member grants only a renewal that also holds the last link that it
// accepted (core/lease/chain.go). A round whose link a majority has accepted is exclusive: no other clone's can be.
// Values leave, and a seal is reported, only after an exclusive round. A clone that is refused registers anew. A member
// that has restarted has forgotten its links, and counts only once a later round is exclusive without it (clones.go).
//
// # Real time
//
// A server takes real time from the members' grants, and passes over one that is far ahead of two others. It holds
// values back for up to 2 s while no majority gives it the time. Members are slow to follow wall clocks that jump ahead
// (core/store/walltime/jumps.go).
package server
