package client

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

func TestThrottledTenantAsksOnlyItsPrimaryAndOnlyAfterAPause(t *testing.T) {
	for _, reason := range []wire.Reason{wire.OverLimit, wire.OverShare} {
		s := begin(t)
		first, asked := s.call(1), 0
		for range 1000 {
			s.call(1)
			s.live(2*ms, func(to ids.Address, request wire.Request) {
				if to != "primary" {
					t.Fatalf("asked %s", to)
				}
				asked++
				s.refuse(request, reason)
			})
		}
		if most := int(2*time.Second/maxBackoff) + window; asked > most {
			t.Errorf("asked %d times in 2 s; want %d at most", asked, most)
		}
		if waiting, why := s.core.Cancel(first); !waiting || why != reason {
			t.Errorf("the caller is told that %v", why)
		}
		s.live(maxBackoff+10*ms, s.serveAll)
		if len(s.core.waiting) != 0 {
			t.Error("calls still wait after the throttling has ended")
		}
	}
}

func TestThrottledTenantDelaysNoOther(t *testing.T) {
	s := begin(t)
	s.call(1)
	s.refuse(s.sentTo("primary"), wire.OverLimit)
	call := s.neighbour(2)
	s.issue(s.sentTo("primary"), 77)
	s.expect(call, 77)
}

// The primary allows 500 values a second and the tenant needs 300, but its datagrams are charged too, and get no reply.
func TestLimitedTenantIsServedThoughUDPIsBlockedOnlyOnTheWayBack(t *testing.T) {
	s := begin(t)
	usedUntil := s.at
	primary := func(r wire.Request) *wire.Reply {
		if usedUntil >= s.at.Add(time.Second) {
			return &wire.Reply{ID: r.ID, Verdict: wire.Refused, Reason: wire.OverLimit}
		}
		usedUntil = max(usedUntil, s.at).Add(time.Duration(r.Count) * time.Second / 500)
		return &wire.Reply{ID: r.ID, Verdict: wire.Issued, First: 200}
	}
	var calls []*Call // Those that wait, the oldest first.
	for i := range 120_000 {
		if i%100 == 0 {
			calls = append(calls, s.start(&Call{Tenant: 1, Count: 30}))
		}
		s.pass(ms)
		for _, send := range s.take() {
			for _, r := range send.Requests {
				if send.To == "primary" && send.Datagram {
					primary(r)
				}
				if send.To == "primary" && send.Stream {
					s.core.Receive(s.at, primary(r), true)
					s.flush()
				}
			}
		}
		calls = slices.DeleteFunc(calls, func(c *Call) bool { return c.First != 0 })
		if len(calls) > 0 && s.at.Sub(calls[0].began) > 10*time.Second {
			t.Fatalf("after %v, a call has waited for 10 s", time.Duration(i)*ms)
		}
	}
}

func TestThrottledTenantReturnsToDatagramsIfItsStreamIsDead(t *testing.T) {
	s := begin(t)
	call := s.call(1)
	s.core.Receive(s.at, &wire.Reply{ID: s.sentTo("primary").ID, Verdict: wire.Refused, Reason: wire.OverLimit}, true)
	s.flush()
	for range 1000 {
		s.pass(ms)
		for _, send := range s.take() {
			if send.To == "primary" && send.Datagram {
				s.issue(send.Requests[0], 200)
			}
		}
	}
	s.expect(call, 200)
}

// The tenant has not been throttled, so the client cannot know of its limit. A datagram is served whole, and its reply is lost.
func TestLargeCallOfALimitedTenantIsInTimeThoughUDPIsBlockedOnlyOnTheWayBack(t *testing.T) {
	s := begin(t)
	usedUntil := s.at
	primary := func(r wire.Request) *wire.Reply { // It allows 500 values a second.
		if usedUntil >= s.at.Add(time.Second) {
			return &wire.Reply{ID: r.ID, Verdict: wire.Refused, Reason: wire.OverLimit}
		}
		usedUntil = max(usedUntil, s.at).Add(time.Duration(r.Count) * time.Second / 500)
		return &wire.Reply{ID: r.ID, Verdict: wire.Issued, First: 200}
	}
	for _, call := range []*Call{{Tenant: 1, Count: 1}, {Tenant: 1, Count: 15_000}} { // The first finds that a stream is needed.
		for s.start(call); call.First == 0; s.pass(ms) {
			for _, send := range s.take() {
				for _, r := range send.Requests {
					if send.To == "primary" && send.Datagram {
						primary(r)
					}
					if send.To == "primary" && send.Stream {
						s.core.Receive(s.at, primary(r), true)
						s.flush()
					}
				}
			}
			if s.at.Sub(call.began) > 10*time.Second {
				t.Fatalf("a call for %d values has waited for 10 s", call.Count)
			}
		}
	}
}

func TestLargeCallTestsAPathThatHasNotBeenHeardLately(t *testing.T) {
	s := begin(t)
	s.pass(time.Minute)
	s.start(&Call{Tenant: 1, Count: 15_000})
	if !s.sentTo("primary").Unheard {
		t.Error("a limited tenant would pay for the request, though its reply may be lost")
	}
}

func TestClientWithOnlyLargeCallsReturnsToDatagrams(t *testing.T) {
	s := begin(t)
	s.call(1)
	s.core.Receive(s.at, &wire.Reply{ID: s.sentTo("primary").ID, Verdict: wire.Issued, First: 200}, true)
	s.start(&Call{Tenant: 1, Count: 100})
	s.live(time.Second, s.serveAll)
	s.start(&Call{Tenant: 1, Count: 100})
	if send := s.take()[0]; !send.Datagram || send.Stream {
		t.Errorf("UDP works again, and the client sent %+v", send)
	}
}

func TestOnlyACallThatHasHadNoAnswerIsHeldUp(t *testing.T) {
	s := begin(t)
	s.pass(time.Minute)
	s.call(1)
	s.live(5*time.Second, func(_ ids.Address, r wire.Request) {
		if r.HeldUp {
			t.Fatal("a call that is only throttled counts as held up")
		}
		s.refuse(r, wire.OverLimit)
	})
	sent := s.record(5*time.Second, silence)
	if !slices.ContainsFunc(sent, func(send Send) bool { return send.To == "primary" && send.Requests[0].HeldUp }) {
		t.Error("a call that was cut off for 5 s does not count as held up")
	}
}

// A limited tenant's server would refuse the request, and the caller would leave before the repeat was answered.
func TestLargeCallProvesNoPathIfItsCallerCannotWaitTwoRoundTrips(t *testing.T) {
	for _, deadline := range []time.Duration{350 * ms, 0} {
		s := begin(t)
		for range 20 {
			s.serveAfter(200*ms, false)
		}
		if deadline == 0 { // Only an earlier caller shows how long this one will wait.
			s.pass(6 * time.Second)
			earlier := s.start(&Call{Tenant: 1, Count: 100})
			request := s.sentTo("primary")
			s.pass(200 * ms)
			s.refuse(request, wire.PathUnproved)
			s.pass(150 * ms)
			s.core.NoteCallerLeft(s.at, earlier)
			s.live(time.Second, s.serveAll)
			s.expectAllServed()
		}
		s.pass(6 * time.Second)
		s.start(&Call{Tenant: 1, Count: 100, Patience: deadline})
		if s.sentTo("primary").Unheard {
			t.Errorf("with a deadline of %v, the call needs two round trips of 200 ms", deadline)
		}
	}
}

// UDP is blocked on the way back, so the call has timed out before a stream brings the refusal. That proves only the stream.
func TestLargeCallIsRepeatedOnlyOnTheStreamThatItHasProved(t *testing.T) {
	s := begin(t)
	s.pass(time.Minute)
	call := s.start(&Call{Tenant: 1, Count: 15_000})
	for range 10_000 {
		for _, send := range s.take() {
			reply := s.values(200)
			switch r := send.Requests[0]; {
			case send.To != "primary" || r.Mode == wire.Locate:
				continue
			case r.Unheard:
				reply = wire.Reply{Verdict: wire.Refused, Reason: wire.PathUnproved}
			case send.Datagram:
				t.Fatal("the tenant would pay for a datagram whose reply is lost")
			}
			if send.Stream {
				reply.ID = send.Requests[0].ID
				s.core.Receive(s.at, &reply, true)
				s.flush()
			}
		}
		s.pass(ms)
	}
	s.expect(call, 200)
}

func TestLargeCallProvesItsPathThoughAnotherCallerWasHasty(t *testing.T) {
	for _, c := range []struct{ after, deadline time.Duration }{{6 * time.Second, time.Minute}, {time.Minute, 0}} {
		s := begin(t)
		hasty := s.start(&Call{Tenant: 1, Count: 1})
		request := s.sentTo("primary")
		s.pass(ms)
		s.core.NoteCallerLeft(s.at, hasty)
		s.issue(request, 1000)
		s.pass(c.after)
		s.start(&Call{Tenant: 1, Count: 100, Patience: c.deadline})
		if !s.sentTo("primary").Unheard {
			t.Errorf("%v later, a call with a deadline of %v proves no path", c.after, c.deadline)
		}
	}
}

func TestBacklogOfRefusedRepeatsReplacesALostAnswerOnce(t *testing.T) {
	for answered, want := range map[bool]int{false: 0, true: 1} {
		s := begin(t)
		s.call(1)
		var repeats []wire.Request
		s.live(time.Second, func(_ ids.Address, r wire.Request) {
			if r.Repeat && r.Mode == wire.Direct {
				repeats = append(repeats, r)
			}
		})
		fresh := 0
		for _, repeat := range repeats {
			s.reply(repeat, wire.Reply{Verdict: wire.Refused, Reason: wire.Repeated, Answered: answered})
			s.live(maxBackoff, func(_ ids.Address, r wire.Request) {
				if r.Tenant == 1 && !r.Repeat {
					fresh++
				}
			})
		}
		if len(repeats) < 2 || fresh != want {
			t.Errorf("%d refusals with Answered %v led to %d requests that must be paid for", len(repeats), answered, fresh)
		}
	}
}

func TestValuesThatARefusalHasOvertakenAreNotAskedForAgain(t *testing.T) {
	s := begin(t)
	call := s.call(1)
	first := s.sentTo("primary")
	var repeat wire.Request
	for !repeat.Repeat {
		s.live(ms, func(_ ids.Address, r wire.Request) { repeat = r })
	}
	s.reply(repeat, wire.Reply{Verdict: wire.Refused, Reason: wire.Repeated, Answered: true})
	if sent := s.live(ms, silence); sent.requests != 0 {
		t.Error("the client asked again at once")
	}
	s.issue(first, 77)
	s.expect(call, 77)
}
