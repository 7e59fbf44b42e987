package server

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/wire"
)

// disagree has two members grant the next round, with times that are 2 s apart.
func (s *fixture) disagree() {
	s.pass(disputePace)
	s.grantAt(0, "a")
	s.grantAt(2*time.Second, "b")
}

// beginDispute returns a server that holds a request, because its own clock and member a are 2 s behind member b.
func beginDispute(t *testing.T) *fixture {
	s := beginLater(t)
	s.askAt(0)
	s.expectTime(0)
	s.ask(wire.Request{Tenant: 1})
	s.disagree()
	s.expect(0)
	return s
}

func (s *fixture) expectNoLead() {
	s.Helper()
	if lead := s.expect(wire.Issued).First.Time().Sub(later.Time()); lead >= time.Second {
		s.Errorf("the timestamp is %v ahead", lead)
	}
}

func TestThirdMembersGrantReleasesAnswersAtOnce(t *testing.T) {
	s := beginDispute(t)
	s.grantAt(0, "c")
	s.expectNoLead()
}

func TestRacingMemberSetsNoTimestampAheadThoughTheThirdIsDead(t *testing.T) {
	s := beginDispute(t)
	s.pass(disputePace)
	s.grantAt(0, "a", "b") // Member b has read a's clock again.
	s.expectNoLead()
}

func TestServerThatWasPausedWithAMemberOfThreeIssuesNoTimestampBehind(t *testing.T) {
	s := beginDispute(t)
	s.grantAt(2*time.Second, "c")
	s.expect(0) // The values are taken again.
	s.disagree()
	s.grantAt(2*time.Second, "c")
	s.expectTime(2 * time.Second)
}

func TestDisputeThatNobodySettlesHoldsAnswersOnlyOnce(t *testing.T) {
	s := beginDispute(t)
	for range disputeLimit/disputePace + 2 {
		s.disagree()
	}
	s.expectTime(2 * time.Second)

	s.ask(wire.Request{Tenant: 1})
	s.disagree()
	s.expectTime(2 * time.Second)
}

func TestThirdMembersOldGrantDoesNotSideWithAFrozenClock(t *testing.T) {
	s := beginDispute(t)
	s.at = s.at.Add(disputeLimit)
	s.grantAt(0, "c")
	s.expect(0)
	s.disagree()
	s.disagree()
	s.expectTime(2 * time.Second)
}
