package server

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
)

// Under TLS a server forwards only while its view is current, since it might otherwise have missed a key's revocation.
func TestViewIsCurrentOnAPathSlowerThanTheLeaseButOnlyAsOfItsLastRound(t *testing.T) {
	for _, roundTrip := range []time.Duration{400 * time.Millisecond, 800 * time.Millisecond, 2 * time.Second} {
		s := beginWithLease(t, lease.AdaptiveCap)
		for range 2 * roundTrip / time.Millisecond {
			s.pass(time.Millisecond)
			for _, m := range s.Outbox.Messages {
				if r := m.Message.Renew; r != nil {
					grant := &msg.Grant{Incarnation: r.Incarnation, Round: r.Round, Nonce: r.Nonce, Link: r.Links.Last(), CanCommit: true}
					s.after(roundTrip, func() { s.Step(s.at, m.To, &msg.Message{Grant: grant}) })
				}
			}
			s.Outbox.Reset()
			for _, do := range s.due[s.at] {
				do()
			}
		}
		if s.Ready(s.at) != nil || s.current.holder.Holds(s.at) {
			t.Fatalf("at a round trip of %v, the server does not serve without a lease", roundTrip)
		}
		if current, age := s.ViewIsCurrent(s.at), s.at.Sub(s.ViewAsOf()); !current || age < roundTrip {
			t.Errorf("at a round trip of %v, the view is current: %t, as of %v ago", roundTrip, current, age)
		}
	}
}

func TestViewIsNotCurrentWithoutFreshNewsFromAStoreThatCommits(t *testing.T) {
	for name, answer := range map[string]func(*msg.Grant) *msg.Grant{
		"the grants have stopped": func(*msg.Grant) *msg.Grant { return nil },
		"the store cannot commit": func(g *msg.Grant) *msg.Grant { g.CanCommit = false; return g },
		"the view is behind":      func(g *msg.Grant) *msg.Grant { g.Changed = ids.Position{Term: 1 << 62, Revision: 1 << 20}; return g },
	} {
		s := beginWithLease(t, lease.AdaptiveCap)
		if !s.ViewIsCurrent(s.at) {
			t.Fatal("the view is not current to begin with")
		}
		for range 4000 {
			s.pass(time.Millisecond)
			for _, m := range slices.Clone(s.Outbox.Messages) {
				if r := m.Message.Renew; r != nil {
					if g := answer(&msg.Grant{Incarnation: r.Incarnation, Round: r.Round, Nonce: r.Nonce, Link: r.Links.Last(), CanCommit: true}); g != nil {
						s.Step(s.at, m.To, &msg.Message{Grant: g})
					}
				}
			}
			s.Outbox.Reset()
		}
		if s.ViewIsCurrent(s.at) {
			t.Errorf("the view is current though %s", name)
		}
	}
}
