package server

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
)

// A restart of the store may lose entries, and use their revisions again. Two rules keep a server that has not seen
// itself registered from confirming the wrong seal then. Either hides the loss of the other from the simulator.

// beginUnregistered returns a server whose address leads group 1 under an earlier incarnation.
func beginUnregistered(t *testing.T) *fixture {
	s := begin(t)
	s.enterEra(1)
	s.Outbox.Reset()
	s.reincarnate()
	return s
}

// enterEra sends the server its own view, as of a first entry in an era.
func (s *fixture) enterEra(era ids.Era) {
	whole := s.catalog.Whole()
	whole.Position = ids.Position{Term: era.FirstTerm(), Revision: s.view.Changed.Revision + 1}
	s.Step(s.at, "a", &msg.Message{Deltas: []view.Delta{*whole}})
	if s.view.Changed != whole.Position {
		s.Fatalf("the view is at %v; want %v", s.view.Changed, whole.Position)
	}
}

func TestUnregisteredServerTakesANewIncarnationInEachEra(t *testing.T) {
	s := beginUnregistered(t)
	first := s.current.incarnation
	s.enterEra(1)
	if s.current.incarnation != first {
		t.Error("the incarnation has changed within an era")
	}
	s.enterEra(2)
	if s.current.incarnation == first {
		t.Error("the incarnation has outlived its era")
	}
}

func TestUnregisteredServerConfirmsNoSeal(t *testing.T) {
	s := beginUnregistered(t)
	s.renewal = msg.Renew{}
	s.pass(leaseLength)
	s.grant(members...)
	s.pass(leaseLength)
	s.noteRenewal()
	if s.renewal.View != s.view.Changed || s.renewal.Fenced != (ids.Position{}) {
		t.Errorf("it renews with the view %v, and confirms the seals up to %v; want %v, and none", s.renewal.View, s.renewal.Fenced, s.view.Changed)
	}
	for _, m := range s.Outbox.Messages {
		if p := m.Message.Proposal; p != nil && p.Fenced != 0 {
			t.Errorf("it proposes to confirm the seals up to %v", p.Fenced)
		}
	}
}
