package client

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

const (
	// lostAfter is how long a tenant waits on its group's members before it asks others the way too.
	lostAfter = time.Second
	// passAfter is longer than a server holds a request, unless its relay goes unanswered.
	passAfter = 400 * time.Millisecond
	// storeInterval keeps a fleet of lost clients from flooding the store.
	storeInterval = 250 * time.Millisecond

	// A process that has said nothing for silentAfter gets one request each probeInterval, however many
	// tenants wait. Otherwise an outage would bring several times the usual load, just as service resumes.
	silentAfter   = time.Second
	probeInterval = 50 * time.Millisecond
)

// route is where a group was last known to be served. Its tenants share it.
type route struct {
	group   ids.GroupID
	seen    ids.Position
	heard   clock.Instant // When seen last rose.
	members []*peer       // The primary first.
	standby int           // The one to try first: the last that relayed for us,
	relayed clock.Instant // and when.
}

// resume sends a peer what it was spared while it was silent, or could only refuse.
func (c *Core) resume(p *peer) {
	for _, l := range c.waiting {
		if l.primary() == p {
			c.askAgain(l)
		}
	}
}

// guides are those we ask the way. Every server knows every route, so the store is the last resort.
type guides struct {
	server     *peer // The last that issued to us.
	store      []*peer
	turn       int // Among the store's members.
	askedStore clock.Instant
}

func (c *Core) peer(address ids.Address) *peer {
	p := c.peers[address]
	if p == nil {
		p = &peer{address: address}
		c.peers[address] = p
	}
	return p
}

// dispatch sends a request to the primary, and to whoever else might help if that has gone silent.
func (c *Core) dispatch(f flight, request wire.Request) {
	l, r := f.queue, f.queue.route
	if r == nil {
		c.askTheWay(f, l.attempts, request)
		return
	}
	l.primary().fade(c.now)
	request.Group, request.Seen = r.group, ids.Later(r.seen, l.seen)
	// A primary that has since gone silent, or been heard only through a standby, may be hidden, and need relays.
	request.Throttled = l.gap() > 0 && l.primary().serving(c.now) && l.primary().answered >= r.relayed
	primary, standbys := r.members[0], r.members[1:]
	if !f.retry {
		l.standby = r.standby
	}
	// Only silence is worth a relay: a primary that refuses us would refuse that too.
	late, quiet := f.retry && primary.owes(primary.timing.timeout(), c.now), primary.mute(primary.timing.patience(), c.now)
	if c.losses.common() && !primary.owes(lossyPatience, c.now) {
		late, quiet = false, false
	}
	unlucky := l.unlucky(c.now)
	f.direct = true
	c.send(f, primary, request)
	f.direct = false
	if late || quiet || unlucky {
		hedge := request
		hedge.Quiet, hedge.Throttled = quiet || unlucky, request.Throttled && !unlucky
		c.sendInTurn(f, standbys, l.standby+l.attempts, hedge)
	}
	if f.retry && !l.since.Within(lostAfter, c.now) && !primary.serving(c.now) { // If it serves, others know no better way.
		c.checkTheWay(f, request)
	}
}

// unlucky reports whether a tenant has long waited on a primary that serves others, as one that loses most messages does.
func (l *tenantQueue) unlucky(now clock.Instant) bool {
	p := l.primary()
	return l.attempts >= freeRetries && p.serving(now) && !max(l.since, p.resumed).Within(lostAfter, now)
}

// checkTheWay asks others whether a route that is of no use still holds.
func (c *Core) checkTheWay(f flight, request wire.Request) {
	l, r, g := f.queue, f.queue.route, &c.guides
	if g.server != nil && !slices.Contains(r.members, g.server) {
		c.send(f, g.server, request)
	}
	// The store's word on one tenant does for its group, unless it shows a change, which may have moved any of the others.
	if l.seen.Before(r.seen) && r.heard > l.since || g.askedStore.TryReset(storeInterval, c.now) {
		g.turn++
		c.sendInTurn(f, g.store, g.turn, request)
	}
}

// askTheWay asks first a server that has been answering, and then the store's members in turn.
func (c *Core) askTheWay(f flight, attempts int, request wire.Request) {
	g := &c.guides
	if attempts == 0 && g.server != nil && !g.server.owes(g.server.timing.timeout(), c.now) {
		c.send(f, g.server, request)
		return
	}
	c.sendInTurn(f, g.store, g.turn+attempts, request)
}

// sendInTurn asks the peer whose turn it is. Retries are rationed, so if that has long been no help, it asks the next that may be too.
func (c *Core) sendInTurn(f flight, peers []*peer, turn int, request wire.Request) {
	for i := range peers {
		p := peers[(turn+i)%len(peers)]
		hopeful := !p.owes(passAfter, c.now)
		if i == 0 || hopeful {
			c.send(f, p, request)
		}
		if hopeful {
			return
		}
	}
}

func (c *Core) send(f flight, to *peer, request wire.Request) {
	if to.muteSince == 0 {
		to.muteSince = c.now
	} else if to.silent(c.now) && !to.probed.TryReset(probeInterval, c.now) {
		return
	}
	request.Leased = !c.config.Confirmed && to.anchor.usable(c.now)
	c.launch(f, to, request)
	if request.Leased && to.anchor.ageing(c.now) && to.refreshed.TryReset(time.Second, c.now) {
		delete(c.flights, to.refresh)
		request.Count, request.Leased, request.Quiet, request.Patient = 1, false, false, true
		to.refresh = c.launch(flight{}, to, request)
	}
}

// learn takes in a route unless ours is from a later view, and returns it if it has changed primary.
func (c *Core) learn(l *tenantQueue, news wire.Route) (promoted *route) {
	if len(news.Members) == 0 {
		return nil
	}
	r := c.routes[news.Group]
	if r == nil {
		r = &route{group: news.Group, standby: c.config.Rand.IntN(ids.GroupSize - 1)}
		c.routes[news.Group] = r
	}
	if r.members == nil || r.seen.Before(news.Seen) {
		if r.members != nil && r.members[0].address != news.Members[0] {
			promoted = r
		}
		r.seen, r.heard, r.members = news.Seen, c.now, r.members[:0]
		for _, address := range news.Members {
			r.members = append(r.members, c.peer(address))
		}
	}
	if l.route == nil || l.seen.Before(news.Seen) {
		l.route, l.seen = r, news.Seen
	}
	return promoted
}

func (l *tenantQueue) primary() *peer {
	if l.route == nil {
		return nil
	}
	return l.route.members[0]
}

func (l *tenantQueue) timing() timing {
	if l.route == nil {
		return timing{}
	}
	return l.primary().timing
}

func (l *tenantQueue) gap() time.Duration {
	if l.route == nil {
		return 0
	}
	return l.primary().pace.gap
}

func (l *tenantQueue) served(now clock.Instant) bool {
	return l.route != nil && (l.primary().serving(now) || l.route.relayed.Within(lostAfter, now))
}

// reroute sends the waiting calls of all that share a route to its new primary.
func (c *Core) reroute(r *route) {
	for _, l := range c.waiting {
		if l.route == r {
			l.attempts = 0
			c.askAgain(l)
		}
	}
}
