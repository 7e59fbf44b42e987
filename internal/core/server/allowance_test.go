package server

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/core/wire"
)

func TestBacklogIsNotLentButOfferedAPortion(t *testing.T) {
	s := begin(t)
	s.limit(1, view.Rates{Values: 100})
	s.Ask(s.at, wire.Request{Tenant: 1, Count: 4000, Calls: wire.SeveralCalls, Client: 7}, nil)
	replies := s.takeAnswers()
	if len(replies) != 1 || replies[0].Portion() != 25 {
		t.Fatalf("the replies are %+v", replies)
	}
	if served := s.servedLike(10, wire.Request{Tenant: 1, Count: 25, Calls: wire.SeveralCalls, Client: 7}); served != 4 {
		t.Errorf("%d portions were served at once; want 4", served)
	}
}

// Such a client may ask for one call or for many, and cannot ask for less.
func TestBacklogOfAnOlderClientIsServedAndStopsNoOtherCaller(t *testing.T) {
	s := begin(t)
	s.limit(1, view.Rates{Values: 100})
	backlog := wire.Request{Tenant: 1, Count: 1000, Client: 7}
	if served := s.servedLike(2, backlog); served != 1 {
		t.Fatalf("%d backlogs were lent at once", served)
	}
	for second := range 21 {
		if served := s.servedOf(50, 1, 1); served != 50 {
			t.Fatalf("in second %d, %d calls of 50 were served", second, served)
		}
		s.Ask(s.at, backlog, nil)
		s.confirm()
		if reply := s.takeAnswers()[0]; reply.Max != 0 || reply.Verdict == wire.Issued && second < 19 {
			t.Fatalf("in second %d, another backlog got %+v", second, reply)
		} else if reply.Verdict == wire.Issued {
			return
		}
		s.run(time.Second, nil)
	}
	if s.servedLike(1, backlog) != 1 {
		t.Error("the loan has been repaid, and the next backlog is still refused")
	}
}

func TestOlderClientsLargeCallIsServedBesideACallerThatTakesAll(t *testing.T) {
	s := begin(t)
	s.limit(1, view.Rates{Values: 1000})
	large := wire.Request{Tenant: 1, Count: 2000, Client: 7}
	s.servedLike(1, large)
	for range 50 {
		s.servedOf(120, 1, 10)
		s.run(200*time.Millisecond, nil)
		if s.servedLike(1, large) == 1 {
			return
		}
	}
	t.Error("the second large call was not served in 10 s")
}

func TestClientThatCallsEveryCallLostBorrowsOnlyOneMore(t *testing.T) {
	s := begin(t)
	s.limit(1, view.Rates{Values: 100})
	values := 0
	for range 60 {
		values += 500 * s.servedLike(5, wire.Request{Tenant: 1, Count: 500, Calls: wire.LostCall})
		s.run(time.Second, nil)
	}
	if most := 100*(60+1) + 2*500; values > most {
		t.Errorf("it got %d values; want %d at most", values, most)
	}
}

func TestRequestsThatAForwarderHasCombinedDoNotStopTheirTenant(t *testing.T) {
	for _, calls := range []wire.Calls{wire.Unstated, wire.SeveralCalls} {
		s := begin(t)
		s.run(backlogLife, nil)
		s.limit(1, view.Rates{Requests: 10})
		s.Step(s.at, "other", &msg.Message{Requests: []wire.Request{{Tenant: 1, Count: 500, Combined: 500, Calls: calls}}})
		s.run(time.Millisecond, nil)
		if served := s.servedOf(5, 1, 1); served != 5 {
			t.Errorf("with calls %d, %d of 5 were served afterwards", calls, served)
		}
	}
}

func TestForwarderAsksForALargeCallAloneIfItsBatchIsRefused(t *testing.T) {
	s := begin(t)
	s.limit(2, view.Rates{Values: 100})
	ask := func(count uint32) {
		request := s.overdue(2)
		request.Count = count
		s.Ask(s.at, request, nil)
	}
	ask(1)
	first := s.forwarded()
	ask(2)
	ask(500)
	ask(3)
	s.reply("other", first, values(1))
	s.reply("other", s.forwarded(), wire.Reply{Verdict: wire.Refused, Reason: wire.OverLimit, Max: 25})
	small := s.forwarded()
	s.reply("other", small, values(10))
	if large := s.forwarded(); small.Count != 2 || large.Count != 500 || large.Calls != wire.OneCall {
		t.Errorf("the forwarder asked for %+v, and then for %+v", small, large)
	}
}
