package server

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/catalog"
	"github.com/ledgerline/tso/internal/clock"
	"github.com/ledgerline/tso/internal/wire"
)

const (
	// claimWait is how long a primary may leave relays unanswered. One that runs refuses them sooner.
	claimWait = blockedLimit + 200*time.Millisecond
	// lastChance is how long a claim is kept back, in case the relay that prompted it is answered.
	lastChance = 200 * time.Millisecond
	// silenceTimeout ends a spell of unanswered relays once clients have stopped asking for them.
	// It allows for a lone HTTP client, which waits out the primary before every try.
	silenceTimeout = 4 * time.Second
	// maxRelays is how many may be out to one process. Relays share a socket with its lease's promises,
	// and are not shed, so an overloaded primary's clients must not be able to flood it through us.
	maxRelays = 128
)

// relays are the requests that this server has passed on for its clients.
type relays struct {
	last    wire.RequestID // Starts at random, so that no reply to an earlier process can match.
	waiting map[wire.RequestID]*pending
	out     map[catalog.Address]int // How many of those went to each process.
	silent  map[catalog.Address]silence
	claims  map[catalog.GroupID]claim
}

// claim is one that has not been sent yet.
type claim struct {
	epoch   catalog.Epoch
	against catalog.Address
	since   clock.Instant
}

// silence is a spell in which a primary has answered no relay.
type silence struct {
	incarnation   catalog.Incarnation // Its successor at the same address has done nothing wrong.
	relay         wire.RequestID      // The latest, which is repeated while its request is held.
	since, latest clock.Instant
	after         wire.RequestID // A late reply to this relay or an earlier one does not end it.
}

func newRelays(random *rand.Rand) relays {
	return relays{
		last:    wire.RequestID(random.Uint64() >> 1),
		waiting: map[wire.RequestID]*pending{},
		out:     map[catalog.Address]int{},
		silent:  map[catalog.Address]silence{},
		claims:  map[catalog.GroupID]claim{},
	}
}

// relay passes a held request on, once. It stays held: we may yet be able to answer it ourselves.
func (s *Server) relay(p *pending, whom next) {
	if _, relayed := p.asker.(wire.Relayer); relayed || p.relay != 0 || s.store.source == nil {
		return
	}
	to := s.store.source.address
	if whom == askPrimary {
		g := s.view.GroupOf(p.Tenant)
		if to = g.Primary; s.view.Servers[to].State != catalog.Live {
			return
		}
		s.noteRelay(g)
	}
	if s.relays.out[to] >= maxRelays {
		return
	}
	s.relays.out[to]++
	s.relays.last++
	p.relay, p.relayTo, s.relays.waiting[s.relays.last] = s.relays.last, to, p
	s.sendRelay(p)
}

func (s *Server) sendRelay(p *pending) {
	request := p.Request
	request.ID = p.relay
	s.send(p.relayTo, &wire.Message{Relay: &request})
}

// repeatRelays asks each silent primary again, so that one lost packet cannot pass for a spell of silence.
func (s *Server) repeatRelays() {
	for _, address := range slices.Sorted(maps.Keys(s.relays.silent)) {
		spell := s.relays.silent[address]
		if p := s.relays.waiting[spell.relay]; p != nil && p.relayTo == address && !spell.latest.Within(s.interval(), s.now) {
			s.sendRelay(p)
		}
	}
}

// end forgets the relay of a request that has been answered.
func (r *relays) end(p *pending) {
	delete(r.waiting, p.relay)
	if r.out[p.relayTo]--; r.out[p.relayTo] == 0 {
		delete(r.out, p.relayTo)
	}
}

// noteRelay claims a group whose primary keeps its lease, but is out of reach of both its clients and us.
func (s *Server) noteRelay(g *catalog.Group) {
	spell, incarnation := s.relays.silent[g.Primary], s.view.Servers[g.Primary].Incarnation
	if !spell.latest.Within(silenceTimeout, s.now) || spell.incarnation != incarnation {
		spell = silence{incarnation: incarnation, since: s.now, after: s.relays.last}
	}
	spell.latest, spell.relay = s.now, s.relays.last+1
	s.relays.silent[g.Primary] = spell
	if _, made := s.relays.claims[g.ID]; !made && s.now.Sub(spell.since) >= claimWait {
		s.relays.claims[g.ID] = claim{g.Epoch, g.Primary, s.now}
	}
}

func (s *Server) claim() {
	maps.DeleteFunc(s.relays.silent, func(_ catalog.Address, spell silence) bool { return !spell.latest.Within(silenceTimeout, s.now) })
	if s.life.holder == nil || !s.well() {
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
		s.petition(catalog.Petition{Claim: claims})
	}
}

func (s *Server) relayed(from catalog.Address, reply *wire.Reply) {
	p := s.relays.waiting[reply.ID]
	wasted := p == nil && reply.Verdict == wire.Issued // Its client has been refused already.
	if !wasted && reply.ID > s.relays.silent[from].after && reply.ID <= s.relays.last {
		delete(s.relays.silent, from)
		maps.DeleteFunc(s.relays.claims, func(_ catalog.GroupID, c claim) bool { return c.against == from })
	}
	switch {
	case p == nil:
	case s.store.member(from) != nil:
		s.answer(p, wire.Reply{Verdict: reply.Verdict, Reason: reply.Reason, Route: reply.Route})
	case reply.Verdict == wire.Issued && from == p.relayTo:
		s.answer(p, wire.Reply{Verdict: wire.Issued, First: reply.First, Relayed: true})
	}
}
