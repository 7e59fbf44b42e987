package server

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
)

// The member that answers goes by a later time than the leader, and so overstates the age of each raise.
func TestOlderServerThatIsAheadOfTheLeaderDoesNotWaitForHigherCeilings(t *testing.T) {
	s := beginAtRest(t)
	for range 20 {
		s.pass(100 * time.Millisecond)
		s.grant(members...)
	}
	s.askAt(time.Minute)
	s.expect(0)
	age := time.Minute
	s.Step(s.at, "a", &msg.Message{Raised: &msg.Raised{
		Incarnation: s.current.incarnation, Position: s.catalog.Applied, Round: s.renewal.Round, Age: age, Asked: s.current.lastRaise,
		Ceilings: []catalog.Raise{{Group: 1, Epoch: s.current.primaries[1].epoch, Ceiling: later + catalog.Lead}},
	}})
	for range 2 {
		s.pass(time.Millisecond)
		s.grantAt(time.Minute, members...)
	}
	s.expect(wire.Issued)
}
