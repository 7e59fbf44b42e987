// Package client is the core of the client library: routes, batches, pacing,
// retries and the check of a server's clock.
//
// Its part in the proof is the rule "ask after the call": a call gets its values
// only from a request sent after the call began, and a request takes one reply.
//
// Like every core it does no I/O. Its shell hands it one event at a time, with a
// clock reading taken after all earlier events, and then empties Sends and Done.
package client

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
)

// A Tick goes through every waiting tenant, and each has its own timer. Resting so long for each keeps that to a sliver of a core.
const restPerQueue = time.Microsecond

// The errors that no retry can mend.
var (
	ErrUnknownTenant = errors.New("tso: unknown tenant")
	ErrForbidden     = errors.New("tso: this client's certificate is limited to other tenants")
	ErrWrongCluster  = errors.New("tso: the store belongs to another cluster than the one this client has been using")
)

// Config describes one client.
type Config struct {
	Store []ids.Address
	// Confirmed makes every request a confirmed one, so that no clock is trusted.
	Confirmed bool
	// Rand decides request IDs. Outside tests it must come from package entropy.
	Rand *rand.Rand
}

// Call is one caller's wait for values. The shell checks Tenant and Count first.
type Call struct {
	Tenant ids.TenantID
	Count  uint32
	Owner  any // The shell's; the core only hands it back.

	// One of these is set when the call appears in Done.
	First stamp.Timestamp
	Err   error

	number uint64 // Rises with each call. Zero once it has ended.
	began  clock.Instant
	asked  clock.Instant // When it was last asked for.
}

// Send is a request and its destination.
type Send struct {
	To      ids.Address
	Request wire.Request
}

// Core is one client.
type Core struct {
	Sends []Send
	Done  []*Call

	config  Config
	now     clock.Instant // Of the event in hand.
	cluster ids.ClusterID

	lastCall uint64

	queues   map[ids.TenantID]*tenantQueue
	waiting  []*tenantQueue // Those with calls.
	deadline clock.Instant  // No lane has anything to send before it.
	rested   clock.Instant  // No Tick is due before it.
	flights  map[wire.RequestID]flight

	routes map[ids.GroupID]*route
	peers  map[ids.Address]*peer
	guides guides
	budget budget
	losses losses
}

// New returns a client that knows only the store's addresses.
func New(config Config) *Core {
	c := &Core{
		config:   config,
		queues:   map[ids.TenantID]*tenantQueue{},
		deadline: clock.Never,
		flights:  map[wire.RequestID]flight{},
		routes:   map[ids.GroupID]*route{},
		peers:    map[ids.Address]*peer{},
	}
	for _, address := range config.Store {
		c.guides.store = append(c.guides.store, c.peer(address))
	}
	c.guides.turn = config.Rand.IntN(len(config.Store))
	return c
}

// Begin starts a call. It ends in Done, or with Cancel.
func (c *Core) Begin(now clock.Instant, call *Call) {
	c.now = now
	c.lastCall++
	call.number, call.began, call.First, call.Err = c.lastCall, now, 0, nil
	l := c.queueOf(call.Tenant)
	if len(l.calls) == 0 {
		l.place, l.since = len(c.waiting), now
		c.waiting = append(c.waiting, l)
	}
	l.calls = append(l.calls, call)
	c.pump(l)
}

// Cancel ends a call, and reports whether it was still waiting. If so, it also
// returns the reason for the last refusal that its tenant got, if there was one.
func (c *Core) Cancel(now clock.Instant, call *Call) (waiting bool, refused wire.Reason) {
	if call.number == 0 {
		return false, 0
	}
	c.now = now
	l := c.queues[call.Tenant]
	refused = l.refused
	at := l.find(call.number)
	l.calls, call.number = slices.Delete(l.calls, at, at+1), 0
	c.tidy(l)
	return true, refused
}

// Fail ends every call with an error.
func (c *Core) Fail(err error) {
	for len(c.waiting) > 0 {
		l := c.waiting[0]
		c.finish(l, 0, len(l.calls), 0, err)
	}
}

// AskedStore reports whether a request went to a store member, so that no other may answer it.
func (c *Core) AskedStore(id wire.RequestID) bool {
	f, ok := c.flights[id]
	return ok && slices.Contains(c.config.Store, f.peer.address)
}

// Receive handles a reply.
func (c *Core) Receive(now clock.Instant, reply *wire.Reply) {
	c.now = now
	f, ok := c.flights[reply.ID]
	if !ok {
		return
	}
	c.land(f)
	if reply.Verdict == wire.WrongCluster || wire.Foreign(reply.Cluster, c.cluster) {
		// Another cluster's server may have taken over an address. Only the store's word is final.
		if f.queue != nil && slices.Contains(c.config.Store, f.peer.address) {
			c.finish(f.queue, 0, len(f.queue.calls), 0, ErrWrongCluster)
		}
		return
	}
	back := f.peer.silent(now) || reply.Verdict == wire.Issued && f.peer.owes(silentAfter, now)
	if f.peer.muteSince = 0; reply.Verdict != wire.Refused {
		c.cluster, f.peer.owedSince = max(c.cluster, reply.Cluster), 0
	}
	trusted := reply.Verdict == wire.Issued && f.peer.trust(now, f, reply)
	if f.queue != nil {
		c.receive(f, reply, trusted)
	}
	if back {
		c.resume(f.peer)
	}
}

func (c *Core) receive(f flight, reply *wire.Reply, trusted bool) {
	l := f.queue
	c.measure(f, reply)
	before := l.primary()
	promoted := c.learn(l, reply.Route)
	rerouted := l.primary() != before
	from, to := l.find(f.firstCall), l.find(f.lastCall+1)
	if trusted || rerouted || reply.Verdict == wire.UnknownTenant || reply.Verdict == wire.Forbidden {
		// The request has helped. What follows it, along a new route or for calls that did not fit, is no retry.
		c.reward(f)
		l.attempts = 0
	}
	switch {
	case trusted:
		if !f.peer.serving(c.now) {
			f.peer.resumed = c.now
		}
		c.guides.server, f.peer.issued, l.since = f.peer, c.now, c.now
		if r := l.route; r != nil && reply.Relayed {
			r.standby, r.relayed = max(slices.Index(r.members[1:], f.peer), 0), c.now
		}
		c.finish(l, from, to, reply.First, nil)
	case reply.Verdict == wire.UnknownTenant:
		l.route = nil
		c.finish(l, from, to, 0, ErrUnknownTenant)
	case reply.Verdict == wire.Forbidden:
		c.finish(l, from, to, 0, ErrForbidden)
	case reply.Verdict == wire.Issued:
		c.askAgain(l) // Confirmed this time, since the anchor is gone.
	case reply.Verdict == wire.Refused:
		l.refused = reply.Reason
	}
	if promoted != nil {
		c.reroute(promoted)
	}
	if rerouted && l.route != promoted {
		c.askAgain(l)
	}
}

// Unreachable is a hint that a process is gone, such as a refused connection. It only brings a retry forward.
func (c *Core) Unreachable(now clock.Instant, address ids.Address) {
	c.now = now
	p := c.peers[address]
	if p == nil || p.mute(p.timing.patience(), now) {
		return
	}
	p.muteSince = max(now.Add(-p.timing.patience()), 1)
	p.owedSince = min(cmp.Or(p.owedSince, now), p.muteSince)
	for _, l := range c.waiting {
		if slices.ContainsFunc(l.flights, func(id wire.RequestID) bool { return c.flights[id].peer == p }) {
			l.attempts++
			c.askAgain(l)
		}
	}
}

// Deadline is when Tick should next be called. An idle client has no timer and sends nothing.
func (c *Core) Deadline() clock.Instant { return c.deadline }

// Tick sends what has waited out its gap, and retries what has gone unanswered for too long.
func (c *Core) Tick(now clock.Instant) {
	c.now, c.deadline, c.budget.short = now, clock.Never, false
	c.rested = now.Add(time.Duration(len(c.waiting)) * restPerQueue)
	start := c.config.Rand.IntN(len(c.waiting) + 1) // So that no tenant is always last in line for the budget.
	for i := range c.waiting {
		l := c.waiting[(start+i)%len(c.waiting)]
		if c.pump(l); l.retryAt != 0 {
			c.retry(l)
		}
	}
}

func (c *Core) wake(at clock.Instant) { c.deadline = min(c.deadline, max(at, c.rested)) }
