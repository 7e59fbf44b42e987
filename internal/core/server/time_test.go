package server

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
)

// grantAt has members answer the latest round, with the store's time so far after that of the fixture's catalog.
func (s *fixture) grantAt(after time.Duration, from ...ids.Address) {
	s.grantWith(func(g *msg.Grant) { g.Time = 1000*stamp.Second + stamp.Span(after) }, from...)
}

// expectTime demands that the one answer holds a timestamp within a second of the time that grantAt gives.
func (s *fixture) expectTime(after time.Duration) {
	s.Helper()
	if lag := (1000*stamp.Second + stamp.Span(after)).Time().Sub(s.expect(wire.Issued).First.Time()); lag >= time.Second {
		s.Errorf("the timestamp is %v behind", lag)
	}
}

func (s *fixture) askAt(after time.Duration) {
	s.ask(wire.Request{Tenant: 1})
	for range 2 {
		s.pass(time.Millisecond)
		s.grantAt(after, members...)
	}
}

func TestMemberWhoseClockHasJustFrozenSetsNoTimestampBehind(t *testing.T) {
	for _, frozen := range members {
		s := beginAtRest(t)
		round := func() {
			for _, member := range members {
				s.grantAt(map[bool]time.Duration{false: 2 * time.Second}[member == frozen], member)
			}
		}
		s.pass(s.interval())
		round()
		s.ask(wire.Request{Tenant: 1})
		round()
		s.expectTime(2 * time.Second)
	}
}

func TestServerWhoseClockHasJustFrozenIssuesNoTimestampBehind(t *testing.T) {
	s := beginAtRest(t)
	s.askAt(0)
	s.expectTime(0)
	s.askAt(2 * time.Second) // By its own clock, no time has passed.
	s.expectTime(2 * time.Second)
}

func TestGrantOfARoundThatWasNeverBegunDoesNotFixTheTime(t *testing.T) {
	s := beginAtRest(t)
	s.grantWith(func(g *msg.Grant) { g.Round, g.Time = 1<<60, 1000*stamp.Second }, members...)
	s.pass(s.interval())
	s.grantAt(2*time.Second, members...)
	s.askAt(2 * time.Second)
	s.expectTime(2 * time.Second)
}
