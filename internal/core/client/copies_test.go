package client

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// expectAllServedWithin plays a network until no call waits.
func (s *fixture) expectAllServedWithin(limit time.Duration, network func(ids.Address, wire.Request)) {
	s.Helper()
	began := s.at
	for s.waiting > 0 && s.at.Sub(began) < time.Minute {
		s.live(50*ms, network)
	}
	if took := s.at.Sub(began); took > limit {
		s.Errorf("service took %v, and %d calls still wait", took, s.waiting)
	} else {
		s.Logf("service took %v", took)
	}
}

// After an outage some servers serve again, but the backlog keeps the others from renewing their leases.
func TestPrimariesThatAnswerWithoutALeaseCostFewCopies(t *testing.T) {
	s, copies := afterOutage(t), 0
	for range 50 {
		s.call(100) // At the one server that serves.
		s.live(100*ms, func(to ids.Address, r wire.Request) {
			switch {
			case to == "store":
			case r.Mode != wire.Direct:
				copies++
				s.park(r, wire.Forwarding)
			case to == server(0):
				s.issue(r, 200)
			default:
				s.refuse(r, wire.NoLease)
			}
		})
	}
	if copies > backlog/10 {
		t.Errorf("%d tenants sent %d copies in 5 s", backlog, copies)
	}
}

// After an outage, a third of the servers stay cut off from the store with the client, and go on saying that they have no lease.
func TestPrimariesThatWereReplacedUnawaresAreLeftInTime(t *testing.T) {
	s, cut := afterOutage(t), map[ids.Address]bool{}
	for i := range fleet / 3 {
		cut[server(i)] = true
	}
	s.expectAllServedWithin(7*time.Second, func(to ids.Address, r wire.Request) {
		switch {
		case to == "store":
		case cut[to]:
			s.refuse(r, wire.NoLease)
		case r.Mode == wire.Direct:
			s.issue(r, 200)
		default:
			s.redirect(r, 20, server(fleet/3+int(r.Tenant)%(fleet/3)), server(fleet-1))
		}
	})
}

// The same, but every primary is cut off, and of each tenant's standbys only one is within reach.
func TestReplacedPrimariesAreLeftInTimeThoughNobodyHasServed(t *testing.T) {
	s, primaries, reached := begin(t), map[ids.Address]bool{}, map[ids.Address]bool{}
	for i := 2; i < 42; i++ {
		primaries[server(100+i)], reached[server(i)] = true, true
		s.know(ids.TenantID(i), server(100+i), server(i), server(200+i))
		s.call(ids.TenantID(i))
	}
	s.live(20*time.Second, func(_ ids.Address, r wire.Request) { s.park(r, wire.NoLease) })
	s.expectAllServedWithin(7*time.Second, func(to ids.Address, r wire.Request) {
		switch own := server(int(r.Tenant)); {
		case primaries[to]:
			s.park(r, wire.NoLease)
		case to == own && r.Mode == wire.Direct:
			s.issue(r, 200)
		case reached[to]:
			s.redirect(r, 20, own, server(200+int(r.Tenant)))
		}
	})
}

// After an outage the primaries cannot be reached any more, and of each tenant's standbys only one can.
func TestPrimariesThatFallSilentInAnOutageAreLeftInTime(t *testing.T) {
	s := begin(t)
	for i := 2; i < 42; i++ {
		s.know(ids.TenantID(i), server(100+i), server(i), server(200+i))
		s.call(ids.TenantID(i))
	}
	s.live(20*time.Second, func(_ ids.Address, r wire.Request) { s.park(r, wire.NoLease) })
	s.expectAllServedWithin(7*time.Second, func(to ids.Address, r wire.Request) {
		if to == server(int(r.Tenant)) {
			s.forward(r, 200)
		}
	})
}
