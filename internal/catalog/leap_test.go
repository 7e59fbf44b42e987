package catalog

import (
	"testing"

	"github.com/ledgerline/tso/internal/stamp"
)

func TestRestartAllowsForAnAdvanceOnlyOnceLostEntriesCouldHaveCarriedIt(t *testing.T) {
	s := small(t)
	s.ask(advance(2, dawn+3*hour))
	s.newEra(false)
	if s.Groups[2].Floor >= dawn+3*hour {
		t.Fatal("a restart made a jump that some member's disk knows nothing of")
	}
	s.hold()
	s.newEra(false)
	if s.Groups[2].Floor < dawn+3*hour {
		t.Fatal("a restart did not allow for an advance that lost entries may have carried")
	}
}

func TestOnlyTheLeaderThatAnnouncedALeapCanCallItOff(t *testing.T) {
	s := small(t)
	s.ask(advance(2, dawn+3*hour))
	s.hold()
	announced := s.Applied.Revision
	s.commit(Command{Retract: &struct{}{}})
	s.commit(Command{Held: &Held{Revision: announced}})
	if s.Leap != nil || s.Horizon.Highest >= dawn+3*hour {
		t.Fatal("a leap that was called off went on before every member knew of that")
	}
	s.hold()
	s.term++
	if s.commit(Command{Retract: &struct{}{}}); s.Leap == nil {
		t.Fatal("a later leader called off a leap that its predecessor's disk may have made")
	}
}

func TestHorizonDrawsBackOnlyAsFastAsEveryMemberFollows(t *testing.T) {
	s := small(t)
	s.do(advance(2, dawn+3*hour))
	lead := func() stamp.Timestamp { return s.Horizon.Limit - s.Time }
	before := lead()
	s.wait(60 * stamp.Second)
	held := s.Applied.Revision
	for range 3 {
		s.commit(Command{Held: &Held{Revision: held}})
	}
	if lead() != before-shrinkStep {
		t.Fatalf("it drew back %d ms on one word from the members", (before-lead())/stamp.Millisecond)
	}
	for s.Awaits(s.Applied.Revision) {
		s.hold()
	}
	if s.Horizon.Limit > s.Horizon.Highest+burst+shrinkStep {
		t.Fatal("it has not caught up, so a restart would lift floors for nothing")
	}
}
