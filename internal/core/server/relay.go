package server

import (
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
)

const (
	// relayLimit is how long a relay's reply is of use. Were it short, a busy primary's late replies would pass for silence.
	relayLimit = time.Second
	// claimWait is how long a primary may leave relays unanswered. One that runs refuses them sooner.
	claimWait     = blockedLimit + 200*time.Millisecond
	busyClaimWait = 3 * time.Second
	// lastChance is how long a claim is kept back, in case the relay that prompted it is answered.
	lastChance = 200 * time.Millisecond
	// silenceTimeout ends a spell of unanswered relays once clients have stopped asking for them.
	// It allows for a lone HTTP client, which waits out the primary before every try.
	silenceTimeout = 4 * time.Second
)

// relays are the requests that this server has passed on for its clients.
type relays struct {
	out    map[wire.RequestID]*relay
	lines  map[ids.Address]*line // See line.go.
	silent map[ids.Address]silence
	claims map[ids.GroupID]claim
}

// relay is one request of ours, for some of a tenant's. They all arrived before it was sent, and no other can join it.
type relay struct {
	wire.Request
	to   ids.Address // The only server whose values we will pass on.
	sent clock.Instant
	held []*pending
	owed int // How many of those are unanswered.

	refused bool // So its requests are held no longer than any others.
}

// claim is one that has not been sent yet.
type claim struct {
	epoch   ids.Epoch
	against ids.Address
	since   clock.Instant
}

// silence is a spell in which a primary has answered no relay.
type silence struct {
	incarnation   ids.Incarnation // Its successor at the same address has done nothing wrong.
	relay         wire.RequestID  // The latest, which is repeated while its request is held.
	since, latest clock.Instant
}

func newRelays() relays {
	return relays{
		out:    map[wire.RequestID]*relay{},
		lines:  map[ids.Address]*line{},
		silent: map[ids.Address]silence{},
		claims: map[ids.GroupID]claim{},
	}
}

// relay passes a held request on, once. It stays held: we may yet be able to answer it ourselves.
func (s *Server) relay(p *pending, whom nextStep) {
	if _, relayed := p.asker.(msg.Relayer); relayed || p.lined || s.store.upstream == nil {
		return
	}
	to := s.store.upstream.address
	if whom == askPrimary {
		g := s.view.GroupOf(p.Tenant)
		if to = g.Primary; s.view.Servers[to].State != catalog.Live {
			return
		}
		s.noteRelay(g)
	}
	if s.relays.lines[to] == nil {
		s.relays.lines[to] = &line{waiting: map[ids.TenantID][]*pending{}}
	}
	s.relays.lines[to].join(p)
	s.advance(to)
}

// advance sends a process the relays that there is room for.
func (s *Server) advance(to ids.Address) {
	l := s.relays.lines[to]
	for held := l.next(); held != nil; held = l.next() {
		r := &relay{Request: held[0].Request, to: to, sent: s.now, held: held, owed: len(held)}
		r.ID, r.Count = s.newRelayID(), 0
		for _, p := range held {
			p.relay, r.Count, r.Seen = r, r.Count+p.Count, ids.Later(r.Seen, p.Seen)
		}
		s.relays.out[r.ID] = r
		if spell, silent := s.relays.silent[to]; silent {
			spell.relay = r.ID
			s.relays.silent[to] = spell
		}
		s.sendRelay(r)
	}
	if l.empty() {
		delete(s.relays.lines, to)
	}
}

// newRelayID draws an ID that no relay in flight has. A counter would not do: a server restored
// from a snapshot would count the same IDs again, and pass on the old replies to them.
func (s *Server) newRelayID() wire.RequestID {
	for {
		id := wire.RequestID(s.config.Rand.Uint64())
		if s.relays.out[id] == nil {
			return id
		}
	}
}

// advanceAll uses the room that relays have left by expiring.
func (s *Server) advanceAll() {
	for _, address := range slices.Sorted(maps.Keys(s.relays.lines)) {
		s.advance(address)
	}
}

func (s *Server) sendRelay(r *relay) { s.send(r.to, &msg.Message{Relay: new(r.Request)}) }

// repeatRelays asks each silent primary again, so that one lost packet cannot pass for a spell of silence.
func (s *Server) repeatRelays() {
	for _, address := range slices.Sorted(maps.Keys(s.relays.silent)) {
		spell := s.relays.silent[address]
		r := s.relays.out[spell.relay]
		if r != nil && s.relays.lines[address].out < maxRelays && !spell.latest.Within(s.interval(), s.now) {
			s.sendRelay(r)
		}
	}
}

// end notes that one of a relay's requests has been answered, and forgets it with the last.
func (rs *relays) end(r *relay) {
	if r.owed--; r.owed == 0 {
		delete(rs.out, r.ID)
		rs.lines[r.to].out--
	}
}

// noteRelay claims a group whose primary keeps its lease, but is out of reach of both its clients and us.
func (s *Server) noteRelay(g *catalog.Group) {
	spell, incarnation := s.relays.silent[g.Primary], s.view.Servers[g.Primary].Incarnation
	if !spell.latest.Within(silenceTimeout, s.now) || spell.incarnation != incarnation {
		spell = silence{incarnation: incarnation, since: s.now}
	}
	spell.latest = s.now
	s.relays.silent[g.Primary] = spell
	if _, made := s.relays.claims[g.ID]; !made && s.now.Sub(spell.since) >= s.claimPatience() {
		s.relays.claims[g.ID] = claim{g.Epoch, g.Primary, s.now}
	}
}

// claimPatience is longer while our own clients queue. Then the primary is more likely busy than cut
// off, and to take its groups would put it on probation just when its capacity is needed.
func (s *Server) claimPatience() time.Duration {
	if s.congestion.recentlyHigh() {
		return busyClaimWait
	}
	return claimWait
}

func (s *Server) claim() {
	maps.DeleteFunc(s.relays.silent, func(_ ids.Address, spell silence) bool { return !spell.latest.Within(silenceTimeout, s.now) })
	if s.current.holder == nil || !s.readyToServe() {
		// The trouble may be ours, or everyone's, so nobody's silence counts.
		clear(s.relays.silent)
		clear(s.relays.claims)
	}
	var claims []catalog.Claim
	for _, id := range slices.Sorted(maps.Keys(s.relays.claims)) {
		if c := s.relays.claims[id]; !c.since.Within(lastChance, s.now) {
			claims = append(claims, catalog.Claim{Group: id, Epoch: c.epoch})
			delete(s.relays.claims, id)
		}
	}
	if claims != nil {
		s.propose(catalog.Proposal{Claim: claims})
	}
}

func (s *Server) relayed(from ids.Address, reply *wire.Reply) {
	r := s.relays.out[reply.ID]
	if r == nil {
		return // Its clients have had their answers, so this reply is too late to be of use.
	}
	if r.sent >= s.relays.silent[from].since { // A late reply to an earlier relay does not end a spell of silence.
		delete(s.relays.silent, from)
		maps.DeleteFunc(s.relays.claims, func(_ ids.GroupID, c claim) bool { return c.against == from })
	}
	switch {
	case s.store.member(from) != nil:
		s.passOn(r, wire.Reply{Verdict: reply.Verdict, Reason: reply.Reason, Route: reply.Route})
	case reply.Verdict == wire.Issued && from == r.to:
		s.passOn(r, wire.Reply{Verdict: wire.Issued, First: reply.First, Relayed: true})
	case from == r.to:
		r.refused = true
	}
}

// passOn answers a relay's requests, each with its own share of any values.
func (s *Server) passOn(r *relay, reply wire.Reply) {
	for _, p := range r.held {
		if !p.answered {
			s.answer(p, reply)
		}
		if reply.Relayed {
			reply.First += stamp.Timestamp(p.Count)
		}
	}
	s.advance(r.to)
}
