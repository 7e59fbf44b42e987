package server

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/core/wire"
)

// issuedOf makes some requests at once, and counts those that get values. The others must be refused as repeats.
func (s *fixture) issuedOf(requests ...wire.Request) (issued int) {
	s.Helper()
	for _, request := range requests {
		s.Ask(s.at, request, nil)
	}
	s.confirm()
	for _, reply := range s.takeAnswers() {
		if reply.Verdict == wire.Issued {
			issued++
		} else if reply.Reason != wire.Repeated {
			s.Fatalf("a reply is %+v", reply)
		}
	}
	return issued
}

func beginWithSavings(t *testing.T) *fixture {
	s := begin(t)
	s.limit(1, view.Rates{Values: 100})
	s.run(time.Minute, nil)
	return s
}

func TestBacklogOfRepeatsIsPaidForOnceByEachClient(t *testing.T) {
	s := beginWithSavings(t)
	var backlog []wire.Request
	for i := range 60 {
		backlog = append(backlog, wire.Request{ID: wire.RequestID(1 + i), Tenant: 1, Count: 500, Client: uint16(1 + i%3), Repeat: true})
	}
	if issued := s.issuedOf(backlog...); issued != 3 {
		t.Errorf("three clients' repeats got values %d times", issued)
	}
}

func TestRepeatOfALostAnswerWaitsForWhatItCostsAndForASecondAtMost(t *testing.T) {
	for count, wait := range map[uint32]time.Duration{10: 100 * time.Millisecond, 1000: time.Second} {
		s := beginWithSavings(t)
		request := wire.Request{Tenant: 1, Count: count, Client: 7}
		if issued := s.issuedOf(request, request); issued != 2 {
			t.Errorf("%d of two requests that repeat nothing got values", issued)
		}
		request.Repeat = true
		s.run(wait/2, nil)
		early := s.issuedOf(request)
		s.run(wait/2, nil)
		if late := s.issuedOf(request); early != 0 || late != 1 {
			t.Errorf("a repeat for %d values was served %d times before %v, and %d times after", count, early, wait, late)
		}
	}
}

func TestCopyThroughAStandbyIsKnownForTheSameClientsRepeat(t *testing.T) {
	s := beginWithSavings(t)
	s.Step(s.at, "other", &msg.Message{Requests: []wire.Request{{ID: 1, Tenant: 1, Count: 500, Origin: 7}}})
	if issued := s.issuedOf(wire.Request{ID: 2, Tenant: 1, Count: 500, Client: 7, Repeat: true}); issued != 0 {
		t.Error("both were served")
	}
}

func TestForwarderPassesOnOneOfALimitedClientsRepeatsInItsName(t *testing.T) {
	s := begin(t)
	s.limit(2, view.Rates{Values: 100})
	request := s.overdue(2)
	request.Count, request.Client, request.Repeat = 500, 7, true
	for range 14 {
		request.ID++
		s.Ask(s.at, request, nil)
	}
	forwarded := s.forwarded()
	if forwarded.Count != 500 || forwarded.Origin != 7 || !forwarded.Repeat {
		t.Errorf("the forwarded request is %+v", forwarded)
	}
	if refused := s.takeAnswers(); len(refused) != 13 {
		t.Errorf("%d of 13 further repeats were refused", len(refused))
	}
}

func TestRefusedRepeatIsToldWhetherTheEarlierValuesHaveLeft(t *testing.T) {
	s := beginWithSavings(t)
	request := wire.Request{ID: 1, Tenant: 1, Count: 500, Client: 7}
	s.Ask(s.at, request, nil)
	request.ID, request.Repeat = 2, true
	for _, answered := range []bool{false, true} {
		s.Ask(s.at, request, nil)
		if replies := s.takeAnswers(); len(replies) != 1 || replies[0].Reason != wire.Repeated || replies[0].Answered != answered {
			t.Errorf("the replies are %+v; want one refusal with Answered %v", replies, answered)
		}
		s.issuedOf()
	}
}
