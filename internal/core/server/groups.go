package server

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/allocator"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
)

const (
	// raiseInterval is a third of catalog.Lead, so a lost raise goes unnoticed.
	raiseInterval = time.Second
	// raiseTimeout is how long a server may fail to get its ceilings raised and still call itself well.
	// Being believed, and then revoked, takes over 5 s more under a 3 s lease, and all must fit in 10 s.
	raiseTimeout = 3 * time.Second
)

// primary is one epoch of a group that this server leads.
type primary struct {
	*allocator.Allocator
	epoch ids.Epoch
	urged clock.Instant // When it last asked for a raise out of turn.
	meter meter
}

// follow applies deltas. Each is one step with its effect on the allocators, so
// no request ever sees a tenant without the floor that came with it.
func (s *Server) follow(deltas []catalog.Delta) {
	before, led, news := s.view.Changed, len(s.life.primaries), false
	for i := range deltas {
		if d := &deltas[i]; s.view.Follow(d) {
			news = s.followed(d) || news
		}
	}
	if s.view.Changed == before {
		return
	}
	if gained := len(s.life.primaries) - led; gained > 0 {
		s.config.Log.Info("became primary", "groups_gained", gained, "groups", len(s.life.primaries))
	}
	s.store.behindSince, s.store.committed = 0, ids.Later(s.store.committed, s.view.Changed)
	if news {
		s.renew() // A transfer or a first lease waits for it.
	}
	s.register()
	s.depart()
	s.reconsider(&s.held.unconfirmed)
	s.unblock()
}

// followed brings our own state in line with the view, and reports whether the store should hear at once.
func (s *Server) followed(d *catalog.Delta) (news bool) {
	if d.Whole {
		s.store.setMembers(s.view.Peers)
	}
	switch self := s.view.Incarnation(s.config.Self, s.life.incarnation); {
	case self == nil && s.life.holder == nil:
		return false
	case self == nil || self.State == catalog.Revoked:
		if s.leave == staying {
			s.config.Log.Warn("this server was revoked; registering anew", "groups_lost", len(s.life.primaries))
		}
		s.reincarnate()
		return true
	case s.life.holder == nil:
		s.config.Log.Info("registered", "lease", self.Lease, "revision", self.Revision)
		s.life.holder, news = lease.NewHolder(self.Lease, len(s.view.Peers)), true
		s.life.owedSince = 0
		s.drawSource()
		// Servers that start together should not raise together.
		s.life.raised = max(s.now.Add(-time.Duration(s.config.Rand.Int64N(int64(raiseInterval)))), 1)
	}
	s.dropLostGroups(d)
	for _, g := range d.Groups {
		if g.Primary != s.config.Self || s.life.stopped {
			continue
		}
		if p := s.life.primaries[g.ID]; p != nil {
			p.Lift(g.Floor, g.Ceiling)
		} else {
			s.life.primaries[g.ID] = &primary{Allocator: allocator.New(g.Floor, g.Ceiling), epoch: g.Epoch, meter: meter{since: s.now}}
		}
		news = news || g.Seal.Revision != 0
	}
	return news
}

// dropLostGroups drops the allocators of the epochs that a delta has ended. It looks only at
// the groups that the delta names, since one command can make thousands of deltas.
func (s *Server) dropLostGroups(d *catalog.Delta) {
	named := slices.Clone(d.RemovedGroups)
	if d.Whole { // It does not name the groups that are gone.
		named = slices.Collect(maps.Keys(s.life.primaries))
	}
	for i := range d.Groups {
		named = append(named, d.Groups[i].ID)
	}
	for _, id := range named {
		g, p := s.view.Groups[id], s.life.primaries[id]
		if p != nil && (g == nil || g.Primary != s.config.Self || g.Epoch != p.epoch) {
			delete(s.life.primaries, id)
		}
	}
}

// raiseAll asks for all our ceilings in one log entry.
func (s *Server) raiseAll() {
	switch {
	case s.life.holder == nil:
	case len(s.life.primaries) == 0:
		s.life.owedSince = 0
	case s.life.raised.TryReset(raiseInterval, s.now):
		s.raise(slices.Sorted(maps.Keys(s.life.primaries))...)
	}
}

func (s *Server) raise(groups ...ids.GroupID) {
	wanted := make([]catalog.Raise, len(groups))
	for i, id := range groups {
		p := s.life.primaries[id]
		wanted[i] = catalog.Raise{Group: id, Epoch: p.epoch, Ceiling: p.Want()}
	}
	s.life.owedSince = cmp.Or(s.life.owedSince, s.now)
	s.proposal(catalog.Proposal{Raise: wanted})
}

func (s *Server) raised(raised *msg.Raised) {
	if raised.Incarnation != s.life.incarnation {
		return
	}
	if s.life.saved.Before(raised.Position) { // A late copy does not show that the store still hears us.
		s.life.saved, s.life.owedSince = raised.Position, 0
	}
	s.store.committed = ids.Later(s.store.committed, raised.Position)
	for _, saved := range raised.Ceilings {
		if p := s.life.primaries[saved.Group]; p != nil && p.epoch == saved.Epoch {
			p.Lift(0, saved.Ceiling)
			if !p.Low() { // Otherwise it has met the horizon, and only time will help.
				p.urged = 0
			}
		}
	}
	s.unblock()
}
