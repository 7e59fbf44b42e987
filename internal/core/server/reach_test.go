package server

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
)

// sent takes the messages so far, and returns the last that matches, or nil.
func (s *fixture) sent(match func(*msg.Message) bool) *msg.Message {
	s.noteRenewal()
	defer s.Outbox.Reset()
	for _, m := range slices.Backward(s.Outbox.Messages) {
		if match(m.Message) {
			return m.Message
		}
	}
	return nil
}

// live lets time pass while only some members answer.
func (s *fixture) live(d time.Duration, answering ...ids.Address) {
	for end := s.at.Add(d); s.at < end; {
		s.pass(s.interval())
		s.grant(answering...)
	}
}

func TestServerThatReachesOnlyAMinorityComplainsBeforeItsLeaseLapses(t *testing.T) {
	s := begin(t)
	s.live(leaseLength/2, "a", "d")
	if s.sent(func(m *msg.Message) bool { return m.Renew != nil }).Renew.Ready {
		t.Error("it calls itself well, with no round confirmed for half a lease")
	}
	s.ask(wire.Request{Tenant: 1})
	s.confirm()
	s.expect(wire.Issued)
}

func TestDismissedServerTakesNoGroupsBackUntilItCouldHoldALease(t *testing.T) {
	s := begin(t)
	registration := func(m *msg.Message) bool { return m.Proposal != nil && m.Proposal.Register != nil }
	s.live(leaseLength, "a", "d")
	s.dismiss("me")
	if s.live(time.Second, "a", "d"); s.sent(registration) != nil {
		t.Error("it registers while it reaches two members of four")
	}
	if s.live(time.Second, "a", "b", "d"); s.sent(registration) == nil {
		t.Error("it does not register, though it reaches a majority")
	}
}

// claimsWithin lets time pass while a client keeps asking this standby for tenant 2, with a pause between a request's end and
// the next. It hands each request that the standby forwards to primary, and reports how soon the standby claimed the group.
func (s *fixture) claimsWithin(d, pause time.Duration, primary func(wire.Request)) (after time.Duration, claimed bool) {
	began, next := s.at, s.at
	for s.at.Sub(began) < d {
		if s.at >= next {
			s.ask(s.overdue(2))
			next = clock.Never
		}
		s.run(5*time.Millisecond, func(_ ids.Address, request wire.Request) { primary(request) })
		if s.claimed {
			return s.at.Sub(began), true
		}
		if len(s.takeAnswers()) > 0 {
			next = s.at.Add(pause)
		}
	}
	return 0, false
}

func ignore(wire.Request) {}

// answerAfter is a primary that issues to every request, so late.
func (s *fixture) answerAfter(roundTrip time.Duration) func(wire.Request) {
	return func(request wire.Request) {
		s.after(roundTrip, func() { s.reply("other", request, values(1)) })
	}
}

func TestStandbyClaimsAGroupWhosePrimaryIsOfNoUse(t *testing.T) {
	for name, c := range map[string]struct {
		pause, roundTrip time.Duration // The primary answers nothing if roundTrip is zero.
		want             bool
	}{
		"answered in time":          {pause: 100 * time.Millisecond, roundTrip: 100 * time.Millisecond},
		"answered too late":         {roundTrip: 1100 * time.Millisecond, want: true},
		"answered slowly":           {roundTrip: 400 * time.Millisecond},
		"answered just in time":     {roundTrip: 900 * time.Millisecond},
		"lost, and one client asks": {pause: 2 * time.Second, want: true},
	} {
		s, primary := begin(t), ignore
		if c.roundTrip != 0 {
			primary = s.answerAfter(c.roundTrip)
		}
		if _, claimed := s.claimsWithin(4*(c.pause+c.roundTrip), c.pause, primary); claimed != c.want {
			t.Errorf("forwarded requests are %s: claimed is %v", name, claimed)
		}
	}
}

func TestStandbyDoesNotClaimFromAPrimaryThatDidNothingWrong(t *testing.T) {
	for name, meanwhile := range map[string]func(*fixture){
		"one request was lost": func(s *fixture) {
			s.run(time.Second, func(_ ids.Address, request wire.Request) { s.reply("other", request, values(1)) })
		},
		"the whole network stalled":                func(s *fixture) { s.live(leaseLength / 2) },
		"it has restarted, and has its group back": func(s *fixture) { s.view.Servers["other"].Incarnation++ },
	} {
		s := begin(t)
		for range 2 {
			s.ask(s.overdue(2))
			s.Outbox.Reset()
			meanwhile(s)
			s.run(time.Second, nil)
			if s.claimed {
				t.Errorf("it claimed the group, though %s", name)
			}
		}
	}
}

func TestPrimaryThatStalledOnceKeepsItsGroupByAnsweringTheNextRequest(t *testing.T) {
	s := begin(t)
	s.ask(s.overdue(2))
	s.run(time.Second, nil)
	s.ask(s.overdue(2))
	s.run(s.interval(), nil)
	s.run(time.Second, func(_ ids.Address, request wire.Request) { s.reply("other", request, values(1)) })
	if s.claimed {
		t.Error("the standby claimed the group of a primary that answers")
	}
}

func TestStandbyWhoseOwnGrantsGoMissingIsSlowerToClaimButDoes(t *testing.T) {
	s := begin(t)
	var loseRound func()
	loseRound = func() {
		s.current.rounds.pending[0].granted = 0
		s.after(500*time.Millisecond, loseRound)
	}
	s.after(300*time.Millisecond, loseRound)
	switch after, claimed := s.claimsWithin(5*time.Second, 0, ignore); {
	case !claimed:
		t.Error("it never claimed from a primary that answers nobody")
	case after < 2*time.Second:
		t.Errorf("after only %v it claimed, though the trouble may be everyone's", after)
	}
}

func TestStandbyWithAQueueClaimsFromASilentPrimaryAndNotFromALateOne(t *testing.T) {
	for _, c := range []struct{ queues, answers, want bool }{{false, true, true}, {true, false, true}, {true, true, false}} {
		s, claimed, roundTrip := begin(t), false, time.Duration(0)
		primary := func(request wire.Request) {
			if c.answers {
				s.answerAfter(roundTrip)(request)
			}
		}
		for range 100 { // The primary's replies get later and later.
			roundTrip = min(roundTrip+50*time.Millisecond, 1500*time.Millisecond)
			if c.queues {
				s.NoteSojourn(100 * time.Millisecond)
			}
			_, now := s.claimsWithin(50*time.Millisecond, 0, primary)
			claimed = claimed || now
		}
		if claimed != c.want {
			t.Errorf("%+v: claimed is %t", c, claimed)
		}
	}
}

// The standby then allows the primary as long to answer as it keeps a request, so no one request lasts until the claim is due.
func TestStandbyClaimsFromAPrimaryThatWasVerySlowBeforeItFellSilent(t *testing.T) {
	for pause := time.Duration(0); pause < 100*time.Millisecond; pause += 5 * time.Millisecond {
		s := beginWithLease(t, 60*time.Millisecond)
		s.claimsWithin(5*time.Second, 0, s.answerAfter(900*time.Millisecond))
		if _, claimed := s.claimsWithin(5*time.Second, pause, ignore); !claimed {
			t.Errorf("it never claimed the group for a client that pauses for %v", pause)
		}
	}
}
