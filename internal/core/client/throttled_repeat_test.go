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
