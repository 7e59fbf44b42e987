package server

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/wire"
)

// The store's time passes the ceiling, and it saves no other.
func TestValuesThatLagSaySoThroughAForwarderToo(t *testing.T) {
	s := beginLater(t)
	s.store.outrun = true // No request waits for a ceiling.
	reasonAt := func(after time.Duration, calls wire.Calls) wire.Reason {
		s.Ask(s.at, wire.Request{Tenant: 1, Count: 1, Calls: calls}, nil)
		for range 3 {
			s.pass(time.Millisecond)
			s.grantAt(after, members...)
		}
		return s.expect(wire.Issued).Reason
	}
	before := reasonAt(0, wire.OneCall)
	if stated, simple := reasonAt(time.Hour, wire.OneCall), reasonAt(time.Hour, wire.Unstated); before != 0 || stated != wire.CeilingReached || simple != 0 {
		t.Errorf("the reasons are %v before, %v during the lag, and %v for a simple client", before, stated, simple)
	}

	request := s.overdue(2)
	request.Calls = wire.OneCall
	s.Ask(s.at, request, nil)
	reply := values(1)
	reply.Reason = wire.CeilingReached
	s.reply("other", s.forwarded(), reply)
	if reason := s.expect(wire.Issued).Reason; reason != wire.CeilingReached {
		t.Errorf("forwarded values have the reason %v", reason)
	}
}
