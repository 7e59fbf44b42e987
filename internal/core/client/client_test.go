package client

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
)

const tolerance = 20 * time.Millisecond

// story is a client of tenant 1, which has learnt that "primary" serves it and has anchored that clock.
type story struct {
	*testing.T
	*Core
	at     clock.Instant
	frozen time.Duration // How much the primary's clock has missed.
}

func begin(t *testing.T) *story {
	s := &story{T: t, at: clock.Instant(time.Hour)}
	s.Core = New(Config{Store: []ids.Address{"store"}, Rand: rand.New(rand.NewPCG(1, 2))})
	s.call()
	s.redirect(s.sentTo("store"), 10, "primary", "standby")
	s.issue(s.sentTo("primary"), 100)
	return s
}

func (s *story) call() *Call {
	call := &Call{Tenant: 1, Count: 1}
	s.Begin(s.at, call)
	return call
}

func (s *story) pass(d time.Duration) {
	end := s.at.Add(d)
	for s.Core.Deadline() <= end {
		s.at = s.Core.Deadline()
		s.Tick(s.at)
	}
	s.at = end
}

// sentTo takes the latest request to an address, and forgets all others.
func (s *story) sentTo(address ids.Address) (request wire.Request) {
	s.Helper()
	for _, send := range s.Sends {
		if send.To == address {
			request = send.Request
		}
	}
	if request.ID == 0 {
		s.Fatalf("nothing was sent to %s: %+v", address, s.Sends)
	}
	s.Sends = nil
	return request
}

func (s *story) issue(request wire.Request, first stamp.Timestamp) {
	s.Receive(s.at, &wire.Reply{
		ID: request.ID, Verdict: wire.Issued, First: first,
		Incarnation: 7, Clock: s.at.Add(-s.frozen), Tolerance: tolerance,
	})
}

func (s *story) redirect(request wire.Request, revision ids.Revision, members ...ids.Address) {
	route := wire.Route{Group: 1, Seen: ids.Position{Revision: revision}, Members: members}
	s.Receive(s.at, &wire.Reply{ID: request.ID, Verdict: wire.Redirected, Route: route})
}

func (s *story) expect(call *Call, want stamp.Timestamp) {
	s.Helper()
	if call.First != want {
		s.Fatalf("the call has %d; want %d", call.First, want)
	}
}

func TestCallNeverJoinsARequestInFlight(t *testing.T) {
	s := begin(t)
	var early []wire.Request
	for range maxBatches {
		s.call()
		early = append(early, s.sentTo("primary"))
	}
	late, later := s.call(), s.call()
	if len(s.Sends) > 0 {
		t.Fatalf("sent a request beyond the first %d", maxBatches)
	}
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
	cancelled := s.call()
	old := s.sentTo("primary")
	s.Cancel(s.at, cancelled)

	call := s.call()
	s.issue(old, 200)
	s.expect(call, 0)

	request := s.sentTo("primary")
	s.issue(request, 300)
	next := s.call()
	s.issue(request, 300)
	s.expect(next, 0)
}

func TestReplyToAnEarlierAttemptStillCounts(t *testing.T) {
	s := begin(t)
	call := s.call()
	first := s.sentTo("primary")
	s.pass(time.Second)
	s.issue(first, 200)
	s.expect(call, 200)
}

func TestPrimaryWhoseClockFrozeIsAskedAgainConfirmed(t *testing.T) {
	s := begin(t)
	s.pass(4 * time.Second)
	s.frozen = 2 * tolerance
	call := s.call()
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
	s.call()
	if len(s.Sends) != 2 || !s.Sends[0].Request.Leased || !s.Sends[1].Request.Patient {
		t.Fatalf("sent %+v; want the call leased, and a patient refresh", s.Sends)
	}
	s.issue(s.Sends[0].Request, 200)

	s.pass(tolerance * driftDivisor / 2)
	s.call()
	if s.sentTo("primary").Leased {
		t.Fatal("trusted an anchor that drift could have spoilt")
	}
}

func TestQuietPrimaryBringsInAStandbyWithOneRequestATenant(t *testing.T) {
	s := begin(t)
	var calls []*Call
	for range 100 {
		calls = append(calls, s.call())
		s.pass(time.Millisecond)
	}
	s.pass(maxBackoff)
	if len(s.Sends) > 20 {
		t.Errorf("100 waiting calls sent %d requests", len(s.Sends))
	}
	held := s.sentTo("standby")
	if !held.Quiet || held.Count != 100 {
		t.Fatalf("asked the standby %+v; want Quiet, for all 100", held)
	}
	s.issue(held, 200)
	s.expect(calls[99], 299)
}

func TestStaleRedirectIsNotFollowed(t *testing.T) {
	s := begin(t)
	s.call()
	s.redirect(s.sentTo("primary"), 20, "successor")
	s.redirect(s.sentTo("successor"), 15, "primary")
	s.pass(firstTimeout)
	s.sentTo("successor")
}

func TestIdleClientHasNoTimer(t *testing.T) {
	if s := begin(t); s.Core.Deadline() != clock.Never || len(s.flights) > 0 {
		t.Errorf("an idle client has deadline %d and %d flights", s.Core.Deadline(), len(s.flights))
	}
}

// callForMany begins a call for each of so many new tenants, and leads them all to one group.
func (s *story) callForMany(tenants int) {
	for tenant := range ids.TenantID(tenants) {
		s.Begin(s.at, &Call{Tenant: 2 + tenant, Count: 1})
		s.redirect(s.Sends[len(s.Sends)-1].Request, 10, "primary", "standby")
	}
}

func TestOutageCostsAProbeAServerNotARetryATenant(t *testing.T) {
	const tenants = 100
	s := begin(t)
	s.callForMany(tenants)
	s.pass(2 * silentAfter)
	s.Sends = nil
	s.pass(time.Second)
	if sent, limit := len(s.Sends), 3*int(time.Second/probeInterval+1); sent > limit {
		t.Errorf("sent %d requests a second to three silent processes; want %d at most", sent, limit)
	}
	s.issue(s.sentTo("primary"), 200)
	if len(s.Sends) < tenants-1 {
		t.Errorf("asked for %d tenants when the primary came back; want all that wait", len(s.Sends))
	}
}

// Only one standby can be reached. A busy tenant keeps finding it, which must not send
// each retry of its neighbour on to the other.
func TestBusyTenantDoesNotKeepItsNeighbourFromTheStandbyThatHelps(t *testing.T) {
	s := begin(t)
	s.Begin(s.at, &Call{Tenant: 2, Count: 1})
	s.redirect(s.Sends[0].Request, 11, "primary", "hidden", "helpful")
	live := func(d time.Duration, deafTo ids.TenantID) {
		for range d / time.Millisecond {
			s.call()
			s.pass(time.Millisecond)
			sends := s.Sends
			s.Sends = nil
			for _, send := range sends {
				if send.To == "helpful" && send.Request.Tenant != deafTo {
					s.Receive(s.at, &wire.Reply{ID: send.Request.ID, Verdict: wire.Issued, First: 200, Relayed: true})
				}
			}
		}
	}
	live(500*time.Millisecond, 2)
	if live(2*time.Second, 0); len(s.queues[2].calls) > 0 {
		t.Error("the neighbour is still waiting")
	}
}

func TestClientOfAnOverloadedPrimaryLeavesTheStoreAlone(t *testing.T) {
	s := begin(t)
	s.call() // Every request for it is shed, while another tenant's get through.
	s.queueOf(2).route = s.queueOf(1).route
	for i := range 10 {
		s.pass(lostAfter / 4)
		for _, send := range s.Sends {
			if send.To == "store" {
				t.Fatal("it asked the store the way to a primary that serves it")
			}
		}
		s.Begin(s.at, &Call{Tenant: 2, Count: 1})
		s.issue(s.sentTo("primary"), stamp.Timestamp(200+i))
	}
	s.pass(2 * lostAfter)
	s.sentTo("store")
}

// A store that was cut off for 3 s once left its servers under forty times their usual load, which kept them down.
func TestRefusalsDoNotMultiplyTheLoadAndServiceResumesAtOnce(t *testing.T) {
	const tenants = 100
	s := begin(t)
	s.callForMany(tenants)
	answerFor := func(d time.Duration, answer func(wire.Request)) (sent int) {
		for range d / time.Millisecond {
			s.pass(time.Millisecond)
			sends := s.Sends
			s.Sends, sent = nil, sent+len(sends)
			for _, send := range sends {
				answer(send.Request)
			}
		}
		return sent
	}
	refuse := func(r wire.Request) {
		s.Receive(s.at, &wire.Reply{ID: r.ID, Verdict: wire.Refused, Reason: wire.NoLease})
	}
	answerFor(time.Second, refuse)
	if sent := answerFor(2*longestWithheld, refuse); sent > 8*tenants {
		t.Errorf("sent %d requests in 4 s for %d tenants that are refused", sent, tenants)
	}
	answerFor(2*retryEvery, func(r wire.Request) { s.issue(r, 200) })
	if len(s.waiting) > 0 {
		t.Errorf("%d tenants still wait, %v after service came back", len(s.waiting), 2*retryEvery)
	}
}

// A database node that starts, or is idle until a failure, may ask for thousands of tenants at once.
func TestCrowdOfNewTenantsFindsItsWayPastADeadMember(t *testing.T) {
	const tenants, buffer = 2000, 250 // Of a burst's replies, only a socket's worth arrive.
	s := begin(t)
	s.Core = New(Config{Store: []ids.Address{"dead", "second", "third"}, Rand: rand.New(rand.NewPCG(1, 2))})
	s.guides.turn = 0
	for tenant := range ids.TenantID(tenants) {
		s.Begin(s.at, &Call{Tenant: 1 + tenant, Count: 1})
	}
	for began := s.at; len(s.waiting) > 0; s.pass(time.Millisecond) {
		if s.at.Sub(began) > longestWithheld {
			t.Fatalf("%d tenants still wait", len(s.waiting))
		}
		sends := slices.DeleteFunc(s.Sends, func(send Send) bool { return send.To == "dead" })
		s.Sends = nil
		for _, send := range sends[:min(len(sends), buffer)] {
			if r := send.Request; send.To == "primary" {
				s.issue(r, 200)
			} else {
				route := wire.Route{Group: ids.GroupID(r.Tenant), Members: []ids.Address{"primary"}}
				s.Receive(s.at, &wire.Reply{ID: r.ID, Verdict: wire.Redirected, Route: route})
			}
		}
	}
}

// serveAfter makes one call and answers it, so late, and reports how long it gathered before it was sent.
func (s *story) serveAfter(roundTrip, held time.Duration) (gathered time.Duration) {
	s.Sends = nil
	call := s.call()
	for ; len(s.Sends) == 0; gathered += time.Millisecond {
		s.pass(time.Millisecond)
	}
	request := s.sentTo("primary")
	s.pass(roundTrip)
	s.Receive(s.at, &wire.Reply{
		ID: request.ID, Verdict: wire.Issued, First: 200, Incarnation: 7, Clock: s.at, Tolerance: tolerance, Parked: held,
	})
	s.expect(call, 200)
	return gathered
}

func TestCallsGatherOnlyWhileRequestsStandInAQueue(t *testing.T) {
	const slow = 150 * time.Millisecond
	s := begin(t)
	s.serveAfter(slow, 0)
	for range 2 {
		if s.serveAfter(0, 0) > 0 {
			t.Error("one stall passed for a queue")
		}
	}
	for range 4 {
		if s.serveAfter(slow, slow) > 0 {
			t.Error("waits in the server passed for a queue on the way to it")
		}
	}
	s.serveAfter(slow, 0)
	s.serveAfter(slow, 0)
	if s.serveAfter(0, 0) < slow {
		t.Error("calls do not gather, though requests queue")
	}
	for range 20 {
		s.serveAfter(0, 0)
	}
	if s.serveAfter(0, 0) > 0 {
		t.Error("calls still gather, though the queue has gone")
	}
}

func TestRequestIsNotRepeatedWhileThoseBeforeItAreBeingAnswered(t *testing.T) {
	s := begin(t)
	for tenant := range ids.TenantID(20) {
		s.queueOf(2 + tenant).route = s.queueOf(1).route
		s.Begin(s.at, &Call{Tenant: 2 + tenant, Count: 1})
		s.pass(time.Microsecond)
	}
	queue := s.Sends
	s.Sends = nil
	for _, send := range queue {
		s.pass(minTimeout / 2)
		s.issue(send.Request, 200)
	}
	if len(s.Sends) > 0 {
		t.Errorf("%d requests were sent again, to stand behind their originals", len(s.Sends))
	}
}
