package client

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// The primary has charged the first request, and waits for the store to confirm it. So the repeat is over the limit.
func TestForwarderKeepsValuesThatArriveAfterItsRepeatWasThrottled(t *testing.T) {
	s := newFixture(t, Config{Forwarder: true, Store: []ids.Address{"store"}})
	s.core.Learn(s.at, &Call{Tenant: 1}, routeTo(1, "primary"))
	call := s.call(1)
	first := s.sentTo("primary")
	s.pass(s.core.Deadline().Sub(s.at))
	s.refuse(s.sentTo("primary"), wire.OverLimit)
	s.issue(first, 100)
	s.expect(call, 100)
}

func TestThrottledTenantDoesNotAskForTheValuesOfCancelledCalls(t *testing.T) {
	s := begin(t)
	first := s.call(1)
	s.refuse(s.sentTo("primary"), wire.OverLimit)
	cancelled := s.start(&Call{Tenant: 1, Count: 1000})
	second, third := s.call(1), s.call(1)
	s.cancel(cancelled)
	s.pass(200 * ms)
	request := s.sentTo("primary")
	if request.Count != 3 {
		t.Fatalf("it asks for %d values", request.Count)
	}
	s.issue(request, 100)
	s.expect(first, 100)
	s.expect(second, 101)
	s.expect(third, 102)
}

// An agent asks this when a caller leaves, which may be while the answer to a retry is on its way.
func TestTenantStaysHeldBackWhileItAsksAgain(t *testing.T) {
	s := begin(t)
	s.call(1)
	s.refuse(s.sentTo("primary"), wire.OverLimit)
	s.pass(200 * ms)
	retry := s.sentTo("primary")
	if reason := s.core.HeldBack(1); reason != wire.OverLimit {
		t.Errorf("during the retry, the reason is %v", reason)
	}
	s.call(1)
	s.issue(retry, 100)
	if reason := s.core.HeldBack(1); reason != 0 {
		t.Errorf("after an answer, the reason is %v", reason)
	}
}

// The first request has been charged, and waits for a slow round. The second is over the limit.
func TestThrottledTenantTakesValuesThatWereOnTheirWayThoughCallsWereCancelled(t *testing.T) {
	s := begin(t)
	patient := s.call(1)
	admitted := s.sentTo("primary")
	s.park(admitted, wire.Confirming)
	cancelled := s.call(1)
	s.call(1)
	s.pass(20 * ms)
	s.refuse(s.sentTo("primary"), wire.OverLimit)
	s.cancel(cancelled)
	s.pass(300 * ms)
	s.issue(admitted, 100)
	s.expect(patient, 100)
}

func TestTenantDoesNotAskForTheValuesOfCallsThatWereCancelledDuringACut(t *testing.T) {
	s := begin(t)
	s.call(1)
	cancelled := s.start(&Call{Tenant: 1, Count: 1000})
	s.call(1)
	s.cancel(cancelled)
	s.live(time.Second, silence)
	s.live(time.Second, func(_ ids.Address, r wire.Request) {
		if r.Count > 2 {
			t.Fatalf("it asks for %d values", r.Count)
		}
	})
}

func TestCallsThatAreLeftShareTheValuesOfTheirRequest(t *testing.T) {
	s := begin(t)
	s.call(1)
	refused := s.sentTo("primary")
	s.refuse(refused, wire.OverLimit)
	before, during, last := s.start(&Call{Tenant: 1, Count: 1000}), s.start(&Call{Tenant: 1, Count: 10}), s.start(&Call{Tenant: 1, Count: 5})
	s.cancel(before)
	s.pass(200 * ms)
	request := s.sentTo("primary")
	if request.Count != 16 {
		t.Fatalf("it asks for %d values", request.Count)
	}
	s.cancel(during)
	late := s.call(1)
	s.issue(request, 100)
	s.expect(last, 101)
	if late.tenant == nil {
		t.Error("a call that began after the request has had one of its values")
	}
}

// attempt is how long the caller of askBeyondLimit waits each time.
const attempt = time.Second

func TestLimitedTenantDoesNotPayForValuesThatArriveAfterItsCallerHasLeft(t *testing.T) {
	for name, call := range map[string]Call{"with a deadline": {Patience: attempt}, "relayed": {Patience: 5 * time.Second, Relayed: true}} {
		askBeyondLimit(t, name, call)
	}
}

// The caller cancels each attempt itself, so the client cannot tell that it is about to leave.
func TestLimitedTenantDoesNotPayForValuesThatArriveAfterACallWithNoDeadlineIsCancelled(t *testing.T) {
	askBeyondLimit(t, "with no deadline", Call{})
}

// askBeyondLimit has one caller ask for six seconds' worth at a time, in attempts of a second, and the primary is 110 ms away.
// Each case is a different length of debt, so that some end just as an attempt does.
func askBeyondLimit(t *testing.T, name string, call Call) {
	const oneWay = 110 * ms
	for debt := 5 * time.Second; debt < 7*time.Second; debt += 10 * ms {
		s := begin(t)
		paid, due := s.at, map[clock.Instant][]func(){}
		primary := func(_ ids.Address, r wire.Request) {
			reply := func() { s.refuse(r, wire.OverLimit) }
			if arrival := s.at.Add(oneWay); arrival >= paid {
				paid, reply = arrival.Add(debt), func() { s.issue(r, 100) }
			}
			due[s.at.Add(2*oneWay)] = append(due[s.at.Add(2*oneWay)], reply)
		}
		for served, since := 0, s.at; served < 4; {
			call := call
			call.Tenant, call.Count = 1, 6000
			s.start(&call)
			for leaves := s.at.Add(attempt); call.tenant != nil && s.at < leaves; s.pass(ms) {
				for _, send := range s.take() {
					for _, r := range send.Requests {
						if send.To == "primary" {
							primary(send.To, r)
						}
					}
				}
				for _, reply := range due[s.at] {
					reply()
				}
				delete(due, s.at)
			}
			if call.tenant != nil {
				s.cancel(&call)
			} else if call.Err == nil {
				served, since = served+1, s.at
			}
			if waited := s.at.Sub(since); waited > 10*time.Second {
				t.Fatalf("%s: a debt of %v has cost a wait of %v", name, debt, waited)
			}
		}
	}
}

func TestThrottledCallThatHasTimeLeftAsksAgain(t *testing.T) {
	s := begin(t)
	hasty, patient := s.start(&Call{Tenant: 1, Count: 1000, Patience: 201 * ms}), s.start(&Call{Tenant: 1, Count: 1, Patience: time.Second})
	s.live(150*ms, func(_ ids.Address, r wire.Request) { s.refuse(r, wire.OverLimit) })
	s.live(150*ms, func(_ ids.Address, r wire.Request) { s.issue(r, 100) })
	s.expect(patient, 100)
	if hasty.Err != wire.OverLimit {
		t.Errorf("the call without time ended with %v", hasty.Err)
	}
}
