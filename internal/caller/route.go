package caller

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/catalog"
	"github.com/ledgerline/tso/internal/clock"
	"github.com/ledgerline/tso/internal/wire"
)

const (
	// lostAfter is how long a tenant waits on its group's members before it asks others the way too.
	lostAfter = time.Second
	// passAfter is longer than a server that runs holds a request.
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
	group   catalog.GroupID
	seen    catalog.Position
	members []*peer // The primary first.
	standby int     // The one to try first: the last that relayed for us.
}

// resume sends a peer what it was spared while it was silent, or could only refuse.
func (c *Caller) resume(p *peer) {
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

func (c *Caller) peer(address catalog.Address) *peer {
	p := c.peers[address]
	if p == nil {
		p = &peer{address: address}
		c.peers[address] = p
	}
	return p
}

// dispatch sends a request to the primary, and to whoever else might help if that has gone silent.
func (c *Caller) dispatch(f flight, request wire.Request) {
	l, r := f.lane, f.lane.route
	if r == nil {
		c.askTheWay(f, l.attempts, request)
		return
	}
	request.Group, request.Seen = r.group, catalog.Later(r.seen, l.seen)
	request.Paced = l.gap() > 0 && l.served(c.now) // A primary that has since gone silent may be hidden, and need relays.
	primary, standbys := r.members[0], r.members[1:]
	late, quiet := f.retry && primary.owes(primary.timing.timeout(), c.now), primary.owes(primary.timing.patience(), c.now)
	if c.losses.common() && !primary.owes(lossyPatience, c.now) {
		late, quiet = false, false
	}
	f.direct = true
	c.send(f, primary, request)
	f.direct = false
	if late || quiet {
		hedge := request
		hedge.Quiet = quiet
		c.sendInTurn(f, standbys, r.standby+l.attempts, hedge)
	}
	if c.now.Sub(l.since) < lostAfter || primary.serving(c.now) {
		return // Others know no better way.
	}
	if g := c.guides.server; g != nil && !slices.Contains(r.members, g) {
		c.send(f, g, request)
	}
	if c.guides.askedStore.Due(storeInterval, c.now) {
		c.askTheWay(f, 1, request)
	}
}

// askTheWay asks first a server that has been answering, and then the store's members in turn.
func (c *Caller) askTheWay(f flight, attempts int, request wire.Request) {
	g := &c.guides
	if attempts == 0 && g.server != nil && !g.server.owes(g.server.timing.timeout(), c.now) {
		c.send(f, g.server, request)
		return
	}
	g.turn += min(attempts, 1)
	c.sendInTurn(f, g.store, g.turn, request)
}

// sendInTurn asks the peer whose turn it is. Retries are rationed, so one that has gone mute passes its turn on.
func (c *Caller) sendInTurn(f flight, peers []*peer, turn int, request wire.Request) {
	for i := range peers {
		p := peers[(turn+i)%len(peers)]
		if c.send(f, p, request); !p.mute(passAfter, c.now) {
			return
		}
	}
}

func (c *Caller) send(f flight, to *peer, request wire.Request) {
	if to.muteSince == 0 {
		to.muteSince = c.now
	} else if to.silent(c.now) && !to.probed.Due(probeInterval, c.now) {
		return
	}
	request.Leased = !c.config.Confirmed && to.anchor.usable(c.now)
	c.launch(f, to, request)
	if request.Leased && to.anchor.ageing(c.now) && to.refreshed.Due(time.Second, c.now) {
		delete(c.flights, to.refresh)
		request.Count, request.Leased, request.Quiet, request.Patient = 1, false, false, true
		to.refresh = c.launch(flight{}, to, request)
	}
}

// learn takes in a route unless ours is from a later view, and reports whether the tenant has a new primary.
func (c *Caller) learn(l *lane, news wire.Route) bool {
	if len(news.Members) == 0 {
		return false
	}
	before := l.primary()
	r := c.routes[news.Group]
	if r == nil {
		r = &route{group: news.Group, standby: c.config.Rand.IntN(catalog.GroupSize - 1)}
		c.routes[news.Group] = r
	}
	if r.members == nil || r.seen.Before(news.Seen) {
		r.seen, r.members = news.Seen, r.members[:0]
		for _, address := range news.Members {
			r.members = append(r.members, c.peer(address))
		}
	}
	if l.route == nil || l.seen.Before(news.Seen) {
		l.route, l.seen = r, news.Seen
	}
	return l.primary() != before
}

func (l *lane) primary() *peer {
	if l.route == nil {
		return nil
	}
	return l.route.members[0]
}

func (l *lane) timing() timing {
	if l.route == nil {
		return timing{}
	}
	return l.primary().timing
}

func (l *lane) gap() time.Duration {
	if l.route == nil {
		return 0
	}
	return l.primary().pace.gap
}

func (l *lane) served(now clock.Instant) bool { return l.route != nil && l.primary().serving(now) }

// reroute sends the waiting calls of a lane, and of all that share its route, to their new primary.
func (c *Caller) reroute(changed *lane) {
	for _, l := range c.waiting {
		if l.route == changed.route {
			l.attempts = 0
			c.askAgain(l)
		}
	}
}
