package client

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// A crowd of quiet clients has thousands of saved tokens. If each spent them on one call, any brief queue would become an overload.
func TestCallThatNoServerAnswersDoesNotSpendEverySavedTokenAtOnce(t *testing.T) {
	s := begin(t)
	s.serveAfter(ms, false)
	s.pass(ms)
	s.call(1)
	if sent := s.live(maxBackoff, silence); sent.datagrams > 1+maxTokens/2 {
		t.Errorf("sent %d datagrams for one call", sent.datagrams)
	}
}

// longAfterAnOverload returns a client that has not called since two servers were slow.
func longAfterAnOverload(t *testing.T) *fixture { return endureAnOverload(begin(t)) }

func endureAnOverload(s *fixture) *fixture {
	s.know(2, "other")
	for _, roundTrip := range []time.Duration{ms, 300 * ms, 900 * ms} {
		for i, primary := range []ids.Address{"primary", "other"} {
			s.call(ids.TenantID(i + 1))
			request := s.sentTo(primary)
			s.pass(roundTrip)
			s.issue(request, 200)
			s.live(maxTimeout, silence)
		}
	}
	s.live(2*pathLife, silence)
	return s
}

func TestQuietClientRemembersTheFalseAlarmsOfAnOverload(t *testing.T) {
	s := longAfterAnOverload(t)
	for call, want := range []int{1, 0} { // One probe serves all the calls of some seconds.
		s.call(1)
		var probes, requests []wire.Request
		s.live(150*ms, func(_ ids.Address, r wire.Request) {
			if r.Mode == wire.Locate {
				probes = append(probes, r)
			} else {
				requests = append(requests, r)
			}
		})
		if len(requests) != 1 || len(probes) != want {
			t.Fatalf("sent %d requests and %d probes for call %d, which waits less than the last ones did", len(requests), len(probes), call)
		}
		for _, probe := range probes {
			s.redirect(probe, 10, "store") // So late an answer shows that there is still a queue.
		}
		s.issue(requests[0], 200)
	}
}

func TestQuietClientFailsOverQuicklyLongAfterAnOverload(t *testing.T) {
	s := longAfterAnOverload(t)
	call := s.call(1)
	s.live(100*ms, func(to ids.Address, r wire.Request) {
		if to == "standby" && r.Mode == wire.Locate {
			s.redirect(r, 10, "store")
		} else if to == "standby" {
			s.issue(r, 200)
		}
	})
	s.expect(call, 200)
}

// Such a client has no socket. Every server has one of them, for its callers by HTTP and gRPC.
func TestClientOfStreamsAloneTestsForAnOverloadOnAStream(t *testing.T) {
	s := endureAnOverload(beginWith(t, Config{StreamsOnly: true}))
	s.call(1)
	probes := 0
	for _, send := range s.record(150*ms, silence) {
		if send.Datagram || !send.Stream {
			t.Errorf("sent %+v", send)
		}
		if send.To == "standby" && send.Requests[0].Mode == wire.Locate {
			probes++
		}
	}
	if probes != 1 {
		t.Errorf("sent the standby %d probes", probes)
	}
}

func TestPromptAnswerEndsTheMemoryOfAnOverload(t *testing.T) {
	s := longAfterAnOverload(t)
	s.serveAfter(ms, false)
	s.pass(ms)
	call := s.call(1)
	s.live(100*ms, func(to ids.Address, r wire.Request) {
		if to == "standby" && r.Mode == wire.Standby {
			s.issue(r, 200)
		}
	})
	s.expect(call, 200)
}

// lateCall returns a client whose call has just sent its watch, after a silence of its primary.
func lateCall(t *testing.T) *fixture {
	s := begin(t)
	s.know(2, "other")
	s.serveAfter(ms, false)
	s.pass(ms)
	s.call(1)
	s.sentTo("primary")
	sent := s.record(15*ms, silence)
	if len(sent) != 1 || sent[0].To != "standby" || !sent[0].Requests[0].Watch {
		t.Fatalf("sent %+v; want one watch", sent)
	}
	return s
}

func TestQuietClientSendsOnlyOneWatchWhileEveryServerMayHaveAQueue(t *testing.T) {
	s := lateCall(t)
	if sent := s.record(180*ms, silence); len(sent) > 0 {
		t.Errorf("sent %+v", sent)
	}
	s.pass(50 * ms)
	if s.sentTo("standby").Watch {
		t.Error("the standby is still not asked to forward")
	}
}

func TestLostRequestIsRepeatedAsSoonAsAnotherServerServesPromptly(t *testing.T) {
	s := lateCall(t)
	s.call(2)
	s.issue(s.sentTo("other"), 200)
	s.pass(20 * ms)
	s.issue(s.sentTo("primary"), 300)
	s.expectAllServed()
}

func TestNewCallDoesNotWaitForALateOneThatMayOnlyStandInAQueue(t *testing.T) {
	s := lateCall(t)
	s.call(1)
	s.pass(ms)
	if request := s.sentTo("primary"); request.Count != 1 || request.Repeat {
		t.Errorf("sent %+v; want a request for the new call alone", request)
	}
}
