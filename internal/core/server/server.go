// Package server is the core of a timestamp server. It has no disk: it follows the
// catalog, holds one lease, and keeps an allocator for each group that it leads.
//
// Like every core it does no I/O. Its shell hands it one event at a time, with a
// clock reading taken after that event arrived, and then sends its Outbox.
package server

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
)

// proposalInterval spaces the repeats of a proposal that has had no effect.
const proposalInterval = 100 * time.Millisecond

// Config describes one server.
type Config struct {
	Self  ids.Address
	Zone  string
	Store []ids.Address // Any of the store's members; it learns of the rest.

	// Rand decides incarnations, relay IDs and the nonces of renewals. Outside tests it must come from package entropy.
	Rand *rand.Rand
	Log  *slog.Logger
}

// Validate names the setting that is wrong, if one is.
func (c *Config) Validate() error {
	switch {
	case len(c.Store) == 0:
		return errors.New("--store lists no member of the store")
	case len(c.Zone) > ids.MaxNameBytes || len(c.Self) > ids.MaxNameBytes:
		return fmt.Errorf("--zone %q or --advertise %q is longer than %d bytes", c.Zone, c.Self, ids.MaxNameBytes)
	}
	return nil
}

// Server is one timestamp server process.
type Server struct {
	Outbox msg.Outbox

	config Config
	now    clock.Instant // Of the event in hand.
	ticked clock.Instant

	view  catalog.View
	store storeLink // See renew.go.
	life  life
	leave departure

	held       heldRequests // See ask.go.
	relays     relays
	traffic    traffic
	congestion congestion
}

// life is all that belongs to one incarnation. None of it outlives a revocation.
type life struct {
	incarnation ids.Incarnation
	holder      *lease.Holder // Nil until the view shows this incarnation.
	primaries   map[ids.GroupID]*primary
	stopped     bool

	saved ids.Position // Of the last raise that the store confirmed.

	proposed  clock.Instant
	raised    clock.Instant // When the last routine raise was sent.
	reported  clock.Instant // When the load was last reported.
	owedSince clock.Instant // Since when a raise or a registration has gone unanswered by a store that could answer.
}

// departure is how far a server has got with leaving.
type departure uint8

const (
	staying departure = iota
	leaving           // Still serving, until there is a store to hand over to.
	stopped           // It waits for the store to take its word for that.
	left              // Its groups have other primaries.
)

// New returns a server that knows nothing yet.
func New(config Config) (*Server, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	s := &Server{config: config, view: catalog.NewView(), relays: newRelays()}
	s.store.setMembers(config.Store)
	s.reincarnate()
	return s, nil
}

func (s *Server) reincarnate() {
	s.life = life{incarnation: ids.Incarnation(s.config.Rand.Uint64() | 1), primaries: map[ids.GroupID]*primary{}}
	s.held.forgetRounds()
}

// Step handles a message from another process.
func (s *Server) Step(now clock.Instant, from ids.Address, message *msg.Message) {
	s.now = now
	switch {
	case wire.Foreign(message.Cluster, s.view.Cluster):
		s.foreign(from, message)
	case message.Grant != nil:
		s.granted(from, message.Grant)
	case message.Deltas != nil && s.store.member(from) != nil:
		s.follow(message.Deltas)
	case message.Raised != nil && s.store.member(from) != nil:
		s.raised(message.Raised)
	case message.ClockQuery != nil && s.store.member(from) != nil:
		s.store.member(from).clockQuery = message.ClockQuery
	case message.Relay != nil:
		request := *message.Relay
		request.Leased, request.Quiet = false, false // Nobody would check our clock, and one hop is enough.
		s.Ask(now, request, msg.Relayer(from))
	case message.Relayed != nil:
		s.relayed(from, message.Relayed)
	}
}

// Deadline is when Tick should next be called.
func (s *Server) Deadline() clock.Instant {
	deadline := s.ticked.Add(s.interval())
	if s.hurried() {
		deadline = min(deadline, s.store.renewed.Add(s.roundGap()))
	}
	return deadline
}

// Tick runs the timers. Wall is this machine's wall clock, which the server only reports to the store.
func (s *Server) Tick(now clock.Instant, wall stamp.Timestamp) {
	s.now = now
	s.answerClockQueries(wall)
	if !s.ticked.TryReset(s.interval(), s.now) {
		s.renewIfHurried()
		return
	}
	s.checkSource()
	s.renew()
	s.register()
	s.raiseAll()
	s.reportLoad()
	s.noteLapse()
	s.repeatRelays()
	s.claim()
	s.depart()
	if s.held.stale {
		s.unblock()
	}
	s.expireHeld()
	s.advanceAll()
}

// register asks to become the incarnation at our address, once any earlier one is revoked.
// Without a majority we could get groups but no lease, and they would wait for our revocation.
func (s *Server) register() {
	old := s.view.Servers[s.config.Self]
	if s.life.holder != nil || s.leave != staying || s.view.Cluster == 0 || old != nil && old.State != catalog.Revoked {
		return
	}
	if s.hearsMajority() && s.life.proposed.TryReset(proposalInterval, s.now) {
		s.life.owedSince = cmp.Or(s.life.owedSince, s.now)
		s.proposal(catalog.Proposal{Register: &catalog.Register{Zone: s.config.Zone, Seen: s.view.Changed}})
	}
}

// Leave begins an orderly exit. A holder's own word ends a lease at once, so its
// groups pause for one log entry instead of for the lease.
func (s *Server) Leave(now clock.Instant) {
	s.now, s.leave = now, max(s.leave, leaving)
	s.depart()
}

// Left reports whether the server has nothing more to hand over.
func (s *Server) Left() bool { return s.leave == left }

func (s *Server) depart() {
	switch {
	case s.leave == staying:
		return
	case s.life.holder == nil:
		s.leave = left
	case s.leave == leaving && s.store.source != nil && s.store.source.led:
		s.leave, s.life.proposed = stopped, 0
		s.stop()
	}
	if s.leave == stopped && s.life.proposed.TryReset(proposalInterval, s.now) {
		s.proposal(catalog.Proposal{Leave: true})
	}
}

// stop ends this incarnation's issuing for good. Once it says so, nobody need wait out its lease.
func (s *Server) stop() {
	s.life.stopped = true
	clear(s.life.primaries)
}

// Ready returns nil if the server can be given groups and serve them, or else why not.
func (s *Server) Ready(now clock.Instant) error {
	switch {
	case s.leave != staying:
		return errors.New("this server is shutting down")
	case s.store.foreign.Within(time.Second, now):
		return errors.New("the store belongs to another cluster than the one this server joined; restart it to join that one")
	case s.life.holder == nil:
		return errors.New("this server is not registered with the store yet")
	case !s.life.holder.Holds(now):
		return errors.New("this server holds no lease: it cannot reach a majority of the store")
	}
	return nil
}

// Primaries is the number of groups that the server leads.
func (s *Server) Primaries() int { return len(s.life.primaries) }

func (s *Server) send(to ids.Address, message *msg.Message) {
	message.Cluster = s.view.Cluster
	s.Outbox.Send(to, message)
}
