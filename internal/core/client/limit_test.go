package client

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// The primary has charged the first request, and waits for the store to confirm it. So the repeat is over the limit.
func TestForwarderKeepsValuesThatArriveAfterItsRepeatWasThrottled(t *testing.T) {
	s := newFixture(t, Config{Forwarder: true, Store: []ids.Address{"store"}})
	s.core.Learn(s.at, &Call{Tenant: 1}, route(1, "primary"))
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
