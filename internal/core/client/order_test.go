package client

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
)

// These tests are about which replies a call may take its values from.

func TestCallNeverJoinsARequestInFlight(t *testing.T) {
	s := begin(t)
	var early []wire.Request
	late := s.call(1)
	for ; len(s.sent) > 0; late = s.call(1) {
		early = append(early, s.sentTo("primary"))
		if len(early) > 4 {
			t.Fatal("five calls have five requests in flight, and share none")
		}
	}
	later := s.call(1)
	for i, request := range early {
		s.issue(request, stamp.Timestamp(200+i))
	}
	s.expect(late, 0)

	shared := s.sentTo("primary")
	if shared.Count != 2 {
		t.Fatalf("the waiting calls asked for %d values; want one request for both", shared.Count)
	}
	s.issue(shared, 300)
	s.expect(late, 300)
	s.expect(later, 301)
}

func TestLateAndRepeatedRepliesServeNoLaterCall(t *testing.T) {
	s := begin(t)
	cancelled := s.call(1)
	old := s.sentTo("primary")
	s.cancel(cancelled)

	call := s.call(1)
	s.issue(old, 200)
	s.expect(call, 0)

	request := s.sentTo("primary")
	s.issue(request, 300)
	next := s.call(1)
	s.issue(request, 300)
	s.expect(next, 0)
}

func TestValuesThatArriveAfterTheirCallEndedAreThrownAway(t *testing.T) {
	s := begin(t)
	s.cancel(s.call(1))
	s.issue(s.sentTo("primary"), 200)
	s.expect(s.call(1), 0)
}

func TestUnknownTenantEndsOnlyTheCallsThatAsked(t *testing.T) {
	s := newFixture(t, Config{})
	before := s.call(1)
	request := s.sentTo("store")
	after := s.call(1) // The tenant has been created since the store answered.
	s.reply(request, wire.Reply{Verdict: wire.UnknownTenant})
	if !errors.Is(before.Err, ErrUnknownTenant) || after.Err != nil {
		t.Fatalf("the calls ended with %v and %v", before.Err, after.Err)
	}
	s.redirect(s.sentTo("store"), 10, "primary")
	s.issue(s.sentTo("primary"), 200)
	s.expect(after, 200)
}

func TestReplyToAnEarlierAttemptStillCounts(t *testing.T) {
	s := begin(t)
	call := s.call(1)
	first := s.sentTo("primary")
	s.pass(time.Second)
	s.issue(first, 200)
	s.expect(call, 200)
}

func TestPrimaryWhoseClockFrozeIsAskedAgainConfirmed(t *testing.T) {
	s := begin(t)
	s.pass(4 * time.Second)
	s.frozen = 2 * tolerance
	call := s.call(1)
	leased := s.sentTo("primary")
	s.issue(leased, 200)
	s.expect(call, 0)

	confirmed := s.sentTo("primary")
	if !leased.Leased || confirmed.Leased {
		t.Fatalf("Leased was %v and then %v; want true and then false", leased.Leased, confirmed.Leased)
	}
	s.issue(confirmed, 300)
	s.expect(call, 300)
}

func TestAnchorIsRefreshedWhileBusyAndDistrustedWhenOld(t *testing.T) {
	s := begin(t)
	s.pass(tolerance * driftDivisor * 3 / 4)
	s.call(1)
	sent := s.take()
	requests := sent[0].Requests
	if count(sent).requests != 2 || !requests[0].Leased || !requests[1].Patient || requests[1].Leased {
		t.Fatalf("sent %+v; want the call leased, and a patient refresh", sent)
	}
	s.issue(requests[0], 200)

	s.pass(tolerance * driftDivisor / 2)
	s.call(1)
	if s.sentTo("primary").Leased {
		t.Fatal("trusted an anchor that drift could have spoilt")
	}
}

// The anchor was set under a long lease. The grants behind a short one leave less room for error.
func TestReplyIsCheckedByItsOwnToleranceOnceTheLeaseHasShrunk(t *testing.T) {
	for name, spoil := range map[string]func(*fixture){
		"the clock has lagged": func(s *fixture) { s.frozen = tolerance / 2 },
		"the anchor is old":    func(s *fixture) { s.pass(tolerance * driftDivisor / 5) },
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			s.pass(time.Second)
			spoil(s)
			call := s.call(1)
			reply := s.values(200)
			reply.Tolerance = tolerance / 8
			s.reply(s.sentTo("primary"), reply)
			s.expect(call, 0)
		})
	}
}

func TestTimeThatOurClockLostDoesNotHideALaterFreezeOfThePrimary(t *testing.T) {
	s := begin(t)
	s.frozen = -time.Minute // We were restored from a snapshot of a minute ago, so the primary's clock has gained on ours.
	s.call(1)
	for len(s.sent) > 0 {
		s.issue(s.sentTo("primary"), 200)
	}

	s.pass(4 * time.Second)
	s.frozen += 4 * time.Second
	call := s.call(1)
	s.issue(s.sentTo("primary"), 201)
	s.expect(call, 0)
}

// The store has not confirmed the forwarder's own lease, so the forwarder may have woken from a freeze.
func TestForwardedReplySetsNoAnchor(t *testing.T) {
	s := begin(t)
	s.call(1)
	s.pass(200 * ms)
	reply := s.values(200)
	reply.Forwarded = true
	s.reply(s.sentTo("standby"), reply)
	s.expectAllServed()

	s.pass(3 * time.Second)
	s.know(2, "standby")
	s.call(2)
	if s.sentTo("standby").Leased {
		t.Error("trusts the clock of a server that has only forwarded")
	}
}

func TestConfirmedClientSendsNoLeasedRequest(t *testing.T) {
	s := beginWith(t, Config{Confirmed: true})
	s.call(1)
	if s.sentTo("primary").Leased {
		t.Error("the request is leased")
	}
}

func TestRestoredClientTakesNoRecordedReply(t *testing.T) {
	// These have the same memory, since a core is deterministic. The kernel gives the second new random numbers.
	original, restored := begin(t), begin(t)
	*restored.core.config.Rand = *rand.New(rand.NewPCG(3, 4))

	call := original.call(1)
	recorded := original.sentTo("primary")
	original.issue(recorded, 200)
	original.expect(call, 200)

	call = restored.call(1)
	restored.issue(recorded, 200)
	restored.expect(call, 0)
	restored.issue(restored.sentTo("primary"), 300)
	restored.expect(call, 300)
}

// repeating is a generator that gives each number four times.
type repeating struct{ drawn uint64 }

func (r *repeating) Uint64() uint64 {
	r.drawn++
	return (1 + r.drawn/4) << 32
}

func TestRequestsInFlightNeverShareAnID(t *testing.T) {
	s := begin(t)
	s.core.config.Rand = rand.New(new(repeating))
	s.neighbours(100)
	sent, distinct := s.take(), map[wire.RequestID]bool{}
	for _, send := range sent {
		for _, request := range send.Requests {
			distinct[request.ID] = true
		}
	}
	if n := count(sent); n.datagrams < 2 || len(distinct) != n.requests {
		t.Errorf("%d requests in %d datagrams have %d IDs", n.requests, n.datagrams, len(distinct))
	}
}

// The primary freezes just after it sends the reply that sets the anchor, and that reply is on its way for as long.
func TestSlowConfirmedReplyHidesNoFreeze(t *testing.T) {
	s := newFixture(t, Config{})
	s.call(1)
	s.redirect(s.sentTo("store"), 10, "primary")
	confirmed, reply := s.sentTo("primary"), s.values(100)
	s.at, s.frozen = s.at.Add(500*ms), 500*ms
	s.reply(confirmed, reply)

	call := s.call(1)
	s.issue(s.sentTo("primary"), 101)
	s.expect(call, 0)
}

// The tolerance is that of a lease of 200 ms.
func TestLeasedReplyCountsOnlyWithinALeaseOfItsReading(t *testing.T) {
	for onTheWay, want := range map[time.Duration]stamp.Timestamp{150 * ms: 200, 201 * ms: 0} {
		s := begin(t)
		call := s.call(1)
		request, reply := s.sentTo("primary"), s.values(200)
		s.pass(onTheWay)
		s.reply(request, reply)
		s.expect(call, want)
	}
}

func TestClientFarFromItsPrimaryStillTakesLeasedReplies(t *testing.T) {
	s := newFixture(t, Config{})
	s.know(1, "primary")
	for i := range 20 {
		call := s.call(1)
		for len(s.sent) == 0 {
			s.pass(ms)
		}
		request := s.sentTo("primary")
		s.at = s.at.Add(40 * ms)
		reply := s.values(200)
		reply.Tolerance = 4 * ms // The lease is shorter than the round trip.
		s.at = s.at.Add(40 * ms)
		s.reply(request, reply)
		s.expect(call, 200)
		if i > 0 && !request.Leased {
			t.Fatalf("request %d is confirmed", i)
		}
	}
}

// Without TLS a server can answer at one of the store's addresses, and so the store can have an anchor to refresh.
func TestAnchorRefreshAtAStoreAddressSurvivesAnotherCluster(t *testing.T) {
	s := newFixture(t, Config{})
	s.call(1)
	s.issue(s.sentTo("store"), 100)
	s.pass(tolerance * driftDivisor * 9 / 10)
	call := s.call(2)
	s.live(time.Second, func(_ ids.Address, r wire.Request) { s.reply(r, wire.Reply{Verdict: wire.WrongCluster}) })
	if !errors.Is(call.Err, ErrWrongCluster) {
		t.Errorf("the call has ended with %v; want %v", call.Err, ErrWrongCluster)
	}
}

// The refresh is answered late, and its anchor hides a freeze that came before it. A leased reply from under the old anchor is overtaken by it.
func TestLeasedReplyIsCheckedAgainstTheAnchorThatItsRequestHad(t *testing.T) {
	s := begin(t)
	s.pass(tolerance * driftDivisor * 3 / 4)
	s.frozen = 10 * tolerance
	s.cancel(s.call(1))
	refresh := s.take()[0].Requests[1]
	call := s.call(1)
	leased := s.sentTo("primary")
	s.issue(refresh, 200)
	s.issue(leased, 201)
	s.expect(call, 0)
}

func TestAnotherClusterAtOneOfTheStoresAddressesFailsNoCallWhileTheRealStoreAnswers(t *testing.T) {
	s := newFixture(t, Config{Store: []ids.Address{"real", "taken"}})
	call := s.call(1)
	answer := func(realIsUp bool) func(ids.Address, wire.Request) {
		return func(to ids.Address, r wire.Request) {
			if to == "taken" {
				s.reply(r, wire.Reply{Verdict: wire.WrongCluster})
			} else if realIsUp {
				s.reply(r, wire.Reply{Verdict: wire.Refused, Reason: wire.NoPrimary})
			}
		}
	}
	s.live(10*time.Second, answer(true))
	if call.Err != nil {
		t.Fatalf("the call has ended with %v", call.Err)
	}
	s.live(10*time.Second, answer(false))
	if call.Err != nil {
		t.Fatalf("the real store may only be down, and the call has ended with %v", call.Err)
	}
	s.live(10*time.Second, func(_ ids.Address, r wire.Request) { s.reply(r, wire.Reply{Verdict: wire.WrongCluster}) })
	if !errors.Is(call.Err, ErrWrongCluster) {
		t.Errorf("the call has ended with %v; want %v", call.Err, ErrWrongCluster)
	}
}

// The forwarder keeps the request through a failover. The successor's clock happens to agree with its predecessor's.
func TestForwardedReplyOfASuccessorIsNotTakenOnItsPredecessorsAnchor(t *testing.T) {
	s := begin(t)
	s.nameForwarder()
	call := s.call(1)
	reply := s.values(300)
	reply.Incarnation, reply.Forwarded, reply.Route = reply.Incarnation+1, true, route(11, "standby")
	s.reply(s.sentTo("forwarder"), reply)
	s.expect(call, 0)

	s.live(5*ms, func(_ ids.Address, r wire.Request) { s.reply(r, reply) })
	s.expect(call, 300)
}
