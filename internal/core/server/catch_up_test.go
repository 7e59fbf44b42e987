package server

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
)

// The store's time passes the ceiling, and it saves no other.
func TestValuesThatLagSaySoThroughAForwarderToo(t *testing.T) {
	s := beginLater(t)
	s.store.outrun = true // No request waits for a ceiling.
	lagAt := func(after time.Duration, calls wire.Calls) stamp.Timestamp {
		s.Ask(s.at, wire.Request{Tenant: 1, Count: 1, Calls: calls}, nil)
		for range 3 {
			s.pass(time.Millisecond)
			s.grantAt(after, members...)
		}
		return s.expect(wire.Issued).Max
	}
	before := lagAt(0, wire.OneCall)
	if stated, simple := lagAt(time.Hour, wire.OneCall), lagAt(time.Hour, wire.Unstated); before != 0 || stated < 1600*stamp.Second || stated > 1700*stamp.Second || simple != 0 {
		t.Errorf("the lags are %v before, %v during the lag, and %v for a simple client", before, stated, simple)
	}

	request := s.overdue(2)
	request.Calls = wire.OneCall
	s.Ask(s.at, request, nil)
	reply := values(1)
	reply.Max = stamp.Second
	s.reply("other", s.forwarded(), reply)
	if lag := s.expect(wire.Issued).Max; lag != stamp.Second {
		t.Errorf("forwarded values have a lag of %v", lag)
	}
}
