package server

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
)

func (s *fixture) routineRaise() *catalog.Proposal {
	s.Outbox.Reset()
	s.raiseNow()
	return s.Outbox.Messages[0].Message.Proposal
}

func TestRoutineRaiseListsOnlyTheGroupsThatAreShortOfValues(t *testing.T) {
	s := begin(t)
	p := s.current.primaries[1]
	p.Lift(0, later)
	if raise := s.routineRaise(); raise.Blanket != s.view.Changed.Revision || len(raise.Raise) != 0 {
		t.Errorf("an idle server proposes %+v", raise)
	}
	p.Lift(later-1, later)
	if raise := s.routineRaise(); raise.Blanket == 0 || len(raise.Raise) != 1 || raise.Raise[0].Ceiling <= later {
		t.Errorf("with one value left it proposes %+v", raise)
	}
}

func TestBlanketThatComesLateLiftsNoGroupThatTheServerHasGainedSince(t *testing.T) {
	s := begin(t)
	raised := &msg.Raised{Incarnation: s.current.incarnation, Position: s.catalog.Applied, Blanket: later}
	s.dismiss("other")
	s.Step(s.at, "a", &msg.Message{Raised: raised})
	if old, gained := s.current.primaries[1].Ceiling(), s.current.primaries[2].Ceiling(); old != later || gained != s.catalog.Groups[2].Ceiling {
		t.Errorf("the ceilings are %d and %d; want %d and %d", old, gained, later, s.catalog.Groups[2].Ceiling)
	}
}

func TestPrimaryTakesNoBriefThatWasMadeForAnotherServer(t *testing.T) {
	s := begin(t)
	create := catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{9}, Target: 1}
	next := ids.Position{Term: 1, Revision: s.catalog.Applied.Revision + 1}
	d := s.catalog.Apply(next, &catalog.Command{Time: later, Submit: &catalog.Submit{Operations: []catalog.Operation{create}}}).Delta
	for _, to := range []ids.Address{"other", "me"} {
		s.Step(s.at, "a", &msg.Message{Deltas: []view.Delta{*view.Brief([]*view.Delta{d}, to)}})
		if took := s.view.Owners.Of(9) != 0; took != (to == "me") {
			t.Errorf("the server took the brief for %s: %t", to, took)
		}
	}
}
