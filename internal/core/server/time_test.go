package server

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
)

// later is a time far above the fixture's floors.
const later = 2000 * stamp.Second

// beginLater returns a server that no ceiling keeps from following the time.
func beginLater(t *testing.T) *fixture {
	s := beginAtRest(t)
	s.current.primaries[1].Lift(0, 2*later)
	return s
}

// grantAt has members answer the latest round, with a time that is so far after later.
func (s *fixture) grantAt(after time.Duration, from ...ids.Address) {
	s.grantWith(func(g *msg.Grant) { g.Time = later + stamp.Span(after) }, from...)
}

// expectTime demands that the one answer holds a timestamp within a second of the time that grantAt gives.
func (s *fixture) expectTime(after time.Duration) {
	s.Helper()
	if lag := (later + stamp.Span(after)).Time().Sub(s.expect(wire.Issued).First.Time()); lag >= time.Second {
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
		s := beginLater(t)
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

func TestMemberWhoseClockRacesSetsNoTimestampAhead(t *testing.T) {
	expectRacingMemberOutvoted(t)
}

func TestMemberOfThreeWhoseClockRacesSetsNoTimestampAhead(t *testing.T) {
	defer func(four []ids.Address) { members = four }(members)
	members = members[:3]
	expectRacingMemberOutvoted(t)
}

func expectRacingMemberOutvoted(t *testing.T) {
	for _, racing := range members {
		s := beginLater(t)
		s.ask(wire.Request{Tenant: 1})
		for range 2 {
			s.pass(time.Millisecond)
			for _, member := range members {
				s.grantAt(map[bool]time.Duration{true: 2 * time.Second}[member == racing], member)
			}
		}
		if lead := s.expect(wire.Issued).First.Time().Sub(later.Time()); lead >= time.Second {
			t.Errorf("with %s racing, the timestamp is %v ahead", racing, lead)
		}
	}
}

func TestServerWhoseClockHasJustFrozenIssuesNoTimestampBehind(t *testing.T) {
	s := beginLater(t)
	s.askAt(0)
	s.expectTime(0)
	s.askAt(2 * time.Second) // By its own clock, no time has passed.
	s.expectTime(2 * time.Second)
}

func TestGrantOfARoundThatWasNeverBegunDoesNotFixTheTime(t *testing.T) {
	s := beginLater(t)
	s.grantWith(func(g *msg.Grant) { g.Round, g.Time = 1<<60, later }, members...)
	s.pass(s.interval())
	s.grantAt(2*time.Second, members...)
	s.askAt(2 * time.Second)
	s.expectTime(2 * time.Second)
}

func TestValuesWaitForARoundThatCarriesTheTimeButNotForLong(t *testing.T) {
	s := beginLater(t)
	s.askAt(0)
	s.expectTime(0)

	s.ask(wire.Request{Tenant: 1})
	s.run(untimedLimit/2, nil) // Its grants carry no time.
	s.expect(0)
	s.run(untimedLimit, nil)
	s.takeAnswers()
	s.ask(wire.Request{Tenant: 1})
	s.run(10*time.Millisecond, nil)
	s.expect(wire.Issued)
}

func TestAnswerToARaiseThatWaitedOutAPauseDoesNotEndTheWaitForAFreshOne(t *testing.T) {
	s := beginAtRest(t)
	s.pass(s.interval())
	s.grantAt(0, members...)
	s.raiseNow()
	raised := msg.Raised{
		Incarnation: s.current.incarnation, Position: s.catalog.Applied, Round: s.renewal.Round,
		Ceilings: []catalog.Raise{{Group: 1, Epoch: s.current.primaries[1].epoch, Ceiling: later + catalog.Lead}},
	}
	const pause = 13 * time.Second
	s.at = s.at.Add(pause)
	s.Step(s.at, "a", &msg.Message{Raised: &raised})
	s.askAt(pause)
	s.expect(0)
}

// The members disagree about the time. The one that answers goes by a later time than the leader, and so overstates the entry's age.
func TestNewServerThatIsAheadOfTheLeaderDoesNotWaitForHigherCeilings(t *testing.T) {
	s := beginAtRest(t)
	s.askAt(time.Minute)
	s.expect(0)
	s.Step(s.at, "a", &msg.Message{Raised: &msg.Raised{
		Incarnation: s.current.incarnation, Position: s.catalog.Applied, Round: s.renewal.Round, Age: time.Minute,
		Ceilings: []catalog.Raise{{Group: 1, Epoch: s.current.primaries[1].epoch, Ceiling: later + catalog.Lead}},
	}})
	for range 2 {
		s.pass(time.Millisecond)
		s.grantAt(time.Minute, members...)
	}
	s.expect(wire.Issued)
}

func TestGrantsThatWaitedInTheSocketSetNoTimestampBehind(t *testing.T) {
	const stall = 80 * time.Millisecond
	s := beginLater(t)
	s.pass(s.interval())
	s.grantAt(0, members...)
	interval := s.interval()
	s.pass(interval)
	s.at = s.at.Add(stall)
	s.grantAt(interval, members...)
	s.askAt(interval + stall)
	if lag := (later + stamp.Span(interval+stall)).Time().Sub(s.expect(wire.Issued).First.Time()); lag > stall/4 {
		t.Errorf("the timestamp is %v behind", lag)
	}
}
