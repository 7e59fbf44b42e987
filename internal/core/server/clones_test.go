package server

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/core/wire"
)

// grantWith has members answer the latest round with a grant that has been changed.
func (s *fixture) grantWith(change func(*msg.Grant), from ...ids.Address) {
	s.noteRenewal()
	for _, member := range from {
		grant := msg.Grant{
			Incarnation: s.current.incarnation, Round: s.renewal.Round, Nonce: s.renewal.Nonce, CanCommit: true,
			Link: s.store.member(member).history.chain.Links.Last(),
		}
		change(&grant)
		s.Step(s.at, member, &msg.Message{Grant: &grant})
	}
}

// While a chain is full, a renewal repeats links that another clone of the server may have too.
func TestGrantOfAnEarlierLinkConfirmsNothing(t *testing.T) {
	s := beginAtRest(t)
	earlier := s.store.member("a").history.chain.Links.Last()
	s.ask(wire.Request{Tenant: 1})
	s.grantWith(func(g *msg.Grant) { g.Link = earlier }, members...)
	s.expect(0)
	s.confirm()
	s.expect(wire.Issued)
}

func TestRestartedMemberCountsOnlyOnceTheOthersHaveGrantedALaterRound(t *testing.T) {
	s := beginAtRest(t)
	round := func(from ...ids.Address) {
		s.pass(s.interval())
		s.grantWith(func(g *msg.Grant) { g.Start = 7 }, "c")
		s.grant(append(from, "d")...)
	}
	s.ask(wire.Request{Tenant: 1})
	round("a")
	round("a")
	s.expect(0)
	round("a", "b")
	s.expect(wire.Issued)

	s.ask(wire.Request{Tenant: 1})
	round("a")
	s.expect(wire.Issued)
}

func TestNewIncarnationDropsTheValuesThatTheOldOneTook(t *testing.T) {
	s := beginAtRest(t)
	s.ask(wire.Request{Tenant: 1, Mode: wire.Direct})
	ceiling := s.catalog.Groups[1].Ceiling
	s.grantWith(func(g *msg.Grant) { g.Forked = true }, "a")
	s.dismiss("other")
	s.dismiss("me")
	register := &catalog.Register{Seen: s.catalog.Changed, Lease: leaseLength, Build: build}
	s.commit(catalog.Command{Proposal: &catalog.Proposal{Server: "me", Incarnation: s.current.incarnation, Register: register}})
	s.run(20*time.Millisecond, nil)
	for range 10 {
		s.renew()
		s.grant(members...)
	}
	if reply := s.expect(wire.Issued); reply.First <= ceiling {
		t.Errorf("answered %d; want a value above the old ceiling, %d", reply.First, ceiling)
	}
}

func TestServerThatMissedAMembershipRegistersAnew(t *testing.T) {
	for _, grantedBetween := range []bool{true, false} {
		s := beginAtRest(t)
		before := s.current.incarnation
		change := func(to ...ids.Address) {
			next := s.view.Membership
			at := ids.Position{Term: 1, Revision: s.view.Changed.Revision + 1}
			next.Members, next.Changes, next.Since, next.Updated = to, next.Changes+1, at, at
			s.view.Membership, s.view.Changed = next, at
			s.applyDelta(&view.Delta{Membership: &next})
			s.renew()
		}
		change("a", "b", "c", "d", "e")
		if grantedBetween {
			s.grant(members...)
		}
		change("b", "c", "d", "e")
		if kept := s.current.incarnation == before; kept != grantedBetween {
			t.Errorf("a round was granted between the changes: %t; the server has kept its incarnation: %t", grantedBetween, kept)
		}
	}
}

// Another clone of the server's memory may not have seen the seal.
func TestSealIsConfirmedOnlyOnceALaterRoundIsExclusive(t *testing.T) {
	s := beginAtRest(t)
	s.submit(catalog.Operation{Kind: catalog.Move, Tenants: []ids.TenantID{1}, Target: 2})
	confirmed := func() bool {
		s.noteRenewal()
		return s.renewal.Fenced.Revision >= s.catalog.Groups[1].Seal.Revision
	}
	s.grant("a", "d")
	if confirmed() {
		t.Fatal("it confirms the seal, though only two members have granted a round since")
	}
	s.grant("b")
	if !confirmed() {
		t.Error("it does not confirm the seal at once")
	}
}
