package server

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
)

// takeRenewals empties the outbox of messages, and returns its renewals.
func (s *fixture) takeRenewals() (renewals []msg.Addressed) {
	s.noteRenewal()
	renewals, s.Outbox.Messages = slices.DeleteFunc(s.Outbox.Messages, func(m msg.Addressed) bool { return m.Message.Renew == nil }), nil
	return renewals
}

// grantEach answers some renewals, as their members would.
func (s *fixture) grantEach(renewals []msg.Addressed) {
	for _, m := range renewals {
		s.Step(s.at, m.To, &msg.Message{Grant: grantOf(m.Message.Renew)})
	}
}

func grantOf(r *msg.Renew) *msg.Grant {
	return &msg.Grant{Incarnation: r.Incarnation, Round: r.Round, Nonce: r.Nonce, Link: r.Links.Last(), CanCommit: true, Lanes: lease.MaxLanes}
}

// askTogether makes some requests in one batch, and returns the renewals that they bring.
func (s *fixture) askTogether(requests int) []msg.Addressed {
	s.BeginBatch()
	for range requests {
		s.ask(wire.Request{Tenant: 1})
	}
	s.EndBatch(s.at)
	return s.takeRenewals()
}

// beginOnPath returns a server at rest whose last round took roundTrip.
func beginOnPath(t *testing.T, roundTrip time.Duration) *fixture {
	s := beginAtRest(t)
	s.at = s.at.Add(time.Millisecond)
	renewals := s.askTogether(1)
	s.at = s.at.Add(roundTrip)
	s.grantEach(renewals)
	s.expect(wire.Issued)
	return s
}

func (s *fixture) expectIssued(want int) {
	s.Helper()
	got := s.takeAnswers()
	if issued := len(slices.DeleteFunc(got, func(r wire.Reply) bool { return r.Verdict != wire.Issued })); issued != want {
		s.Fatalf("%d requests got values; want %d", issued, want)
	}
}

func TestOneRoundConfirmsAllTheRequestsOfABatch(t *testing.T) {
	s := beginOnPath(t, time.Millisecond)
	s.grantEach(s.askTogether(5))
	s.expectIssued(5)
}

func TestRoundsOverlapAndEachConfirmsOnlyTheRequestsBeforeIt(t *testing.T) {
	const roundTrip = 2 * time.Millisecond
	s := beginOnPath(t, roundTrip)
	var rounds [][]msg.Addressed
	for i := range 4 {
		rounds = append(rounds, s.askTogether(1))
		if len(rounds[i]) != len(members) {
			t.Fatalf("with %d rounds on their way, a request brought %d renewals", i, len(rounds[i]))
		}
		s.at = s.at.Add(roundTrip / 4)
	}
	if fifth := s.askTogether(1); len(fifth) > 0 {
		t.Fatal("a fifth round began")
	}
	for _, round := range rounds {
		s.grantEach(round)
		s.expectIssued(1)
	}
	s.grantEach(s.takeRenewals())
	s.expectIssued(1)
}

func TestRoundsDoNotOverlapAfterALoss(t *testing.T) {
	s := beginOnPath(t, 2*time.Millisecond)
	s.store.pacer.NoteLost(s.at)
	first := s.askTogether(8)
	s.at = s.at.Add(time.Millisecond)
	if second := s.askTogether(1); len(first) != len(members) || len(second) > 0 {
		t.Errorf("sent %d renewals, and then %d; want one round to all", len(first), len(second))
	}
}

func TestFullRoundOverlapsEvenAfterALoss(t *testing.T) {
	s := beginOnPath(t, 2*time.Millisecond)
	s.store.pacer.NoteLost(s.at)
	first := s.askTogether(1)
	s.at = s.at.Add(time.Millisecond)
	second := s.askTogether(30)
	s.grantEach(first)
	s.expectIssued(1)
	s.grantEach(second)
	s.expectIssued(30)
}

// beginBehindAQueue returns a server whose rounds have met a long queue and a loss, at a port that takes some time for each packet.
func beginBehindAQueue(t *testing.T, packetTime time.Duration) *fixture {
	s := beginOnPath(t, time.Millisecond)
	renewals := s.askTogether(1)
	s.store.pacer.NoteLost(s.at)
	for range 10 {
		s.store.pacer.NoteGranted(s.at, 10*time.Millisecond)
	}
	for i := range renewals {
		s.at = s.at.Add(packetTime)
		s.grantEach(renewals[i : i+1])
	}
	s.expectIssued(1)
	return s
}

func TestQueueAtAQuickPortBringsNoLongPause(t *testing.T) {
	s := beginBehindAQueue(t, 10*time.Microsecond)
	s.at = s.at.Add(200 * time.Microsecond)
	s.grantEach(s.askTogether(1))
	s.expectIssued(1)
}

func TestPauseBehindAQueueEndsOnceARoundIsFull(t *testing.T) {
	s := beginBehindAQueue(t, time.Millisecond)
	if renewals := s.askTogether(10); len(renewals) > 0 {
		t.Fatal("a round for a few requests did not pause")
	}
	s.grantEach(s.askTogether(20))
	s.expectIssued(30)
}

func TestServerKeepsToItsShareOfRenewalsHoweverManyLanesMembersHave(t *testing.T) {
	s, rounds := beginAtRest(t), 0
	for end := s.at.Add(10 * time.Millisecond); s.at < end; s.at = s.at.Add(2 * time.Microsecond) {
		renewals := s.askTogether(1)
		rounds += min(len(renewals), 1)
		s.grantEach(renewals)
	}
	const share = lease.LaneRate / 100 / 2 // In 10 ms, among two servers.
	if rounds < share*9/10 || rounds > share*11/10 {
		t.Errorf("%d rounds; want about %d", rounds, share)
	}
}
