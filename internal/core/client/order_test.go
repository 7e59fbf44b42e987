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

func TestAnotherClusterAtOneOfTheStoresAddressesFailsNoCallWhileTheRealStoreAnswers(t *testing.T) {
	s := newFixture(t, Config{Store: []ids.Address{"real", "taken"}, Cluster: 1})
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
	if call.Err != nil || s.core.ClusterError() != nil {
		t.Fatalf("the real store may only be down, and the call has ended with %v, or waits with %v", call.Err, s.core.ClusterError())
	}
	s.live(10*time.Second, func(_ ids.Address, r wire.Request) { s.reply(r, wire.Reply{Verdict: wire.WrongCluster}) })
	if call.Err != nil || !errors.Is(s.core.ClusterError(), ErrWrongCluster) {
		t.Fatalf("the call has ended with %v, or waits with %v; want it to wait with %v", call.Err, s.core.ClusterError(), ErrWrongCluster)
	}
	s.live(10*time.Second, answer(true))
	if s.core.ClusterError() != nil {
		t.Errorf("the real store is back, and the call waits with %v", s.core.ClusterError())
	}
}
