package server

import (
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
)

// A server that has just left a second store has no view, and so takes any member that grants it a round for one of its own.
func TestLateGrantToAnEarlierIncarnationAddsNoMember(t *testing.T) {
	s := begin(t)
	earlier := s.current.incarnation
	s.view = view.New()
	s.reincarnate()
	s.Step(s.at, "second", &msg.Message{Grant: &msg.Grant{Incarnation: earlier}})
	if slices.Contains(s.Store(), ids.Address("second")) {
		t.Errorf("the server renews with %v", s.Store())
	}
}
