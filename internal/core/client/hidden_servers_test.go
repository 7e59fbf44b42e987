package client

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// UDP is blocked and all servers are down. One returns, and the store names it as the primary of every tenant.
func TestClientWithoutUDPSoonDialsTheOneServerOfManyThatHasReturned(t *testing.T) {
	const servers = 60
	for outage := 5 * time.Second; outage <= 30*time.Second; outage += 5 * time.Second {
		s := newFixture(t, Config{})
		s.callFleet(servers)
		s.liveWithoutUDP(outage, "", func(to ids.Address, _ wire.Request) wire.Reply {
			if to != "store" {
				return wire.Reply{}
			}
			return wire.Reply{Verdict: wire.Refused, Reason: wire.NoPrimary}
		})
		s.liveWithoutUDP(10*time.Second, "", func(to ids.Address, r wire.Request) wire.Reply {
			switch standby := 1 + int(r.Tenant)%(servers-2); to {
			case "store":
				return wire.Reply{Verdict: wire.Redirected, Route: routeTo(11, server(0), server(standby), server(standby+1))}
			case server(0):
				return s.values(200)
			}
			return wire.Reply{}
		})
		s.expectAllServed()
	}
}

// servedByDatagrams returns a client that has called the tenants of 60 servers, and has been answered in datagrams.
func servedByDatagrams(t *testing.T) *fixture {
	s := newFixture(t, Config{})
	s.callFleet(60)
	s.live(10*ms, s.serveAll)
	s.expectAllServed()
	return s
}

// serveOnStreams blocks UDP, and calls the tenants of 60 servers once in every 2 s.
func (s *fixture) serveOnStreams(times int) {
	for range times {
		s.callFleet(60)
		s.liveWithoutUDP(2*time.Second, "", s.forwardOnStreams("", map[ids.Address]bool{}))
		s.expectAllServed()
	}
}

// onlyInReach is a network in which one server serves every tenant, and at most one other answers, to say that it has no lease.
func (s *fixture) onlyInReach(serving, leaseless ids.Address) func(ids.Address, wire.Request) wire.Reply {
	return func(to ids.Address, _ wire.Request) wire.Reply {
		switch to {
		case serving:
			return wire.Reply{Verdict: wire.Issued, First: 200, Forwarded: true}
		case leaseless:
			return wire.Reply{Verdict: wire.Refused, Reason: wire.NoLease}
		}
		return wire.Reply{}
	}
}

// A partition drops the client's connects, so some stream is always expected.
func TestClientWithoutUDPSoonFindsTheOneServerOfManyInReach(t *testing.T) {
	for i := range 60 {
		for _, s := range []*fixture{newFixture(t, Config{}), servedByDatagrams(t)} {
			s.serveOnStreams(4)
			s.core.ExpectStream(s.at.Add(time.Minute))
			s.callFleet(60)
			s.liveWithoutUDP(7*time.Second, "", s.onlyInReach(server(i), ""))
			s.expectAllServed()
		}
	}
}

func TestClientThatDialsManyHiddenServersStillDialsTheStore(t *testing.T) {
	s := newFixture(t, Config{})
	s.serveOnStreams(1)
	s.core.ExpectStream(s.at.Add(time.Minute))
	s.callFleet(60)
	for _, to := range streamed(s.record(6*time.Second, silence)) {
		if to == "store" {
			return
		}
	}
	t.Error("the client did not dial the store in 6 s")
}

// Every client of the fleet sees the same outage, and their handshakes would slow its end.
func TestClientWhoseDatagramsHaveWorkedDialsSlowlyInAnOutage(t *testing.T) {
	for name, before := range map[string]func(*fixture){
		"always":                   func(*fixture) {},
		"but for a moment":         func(s *fixture) { s.serveOnStreams(1) },
		"again after a long block": func(s *fixture) { s.serveOnStreams(4); s.callFleet(60); s.live(time.Second, s.serveAll) },
	} {
		s := servedByDatagrams(t)
		before(s)
		s.callFleet(60)
		dialled := map[ids.Address]bool{}
		for _, to := range streamed(s.record(10*time.Second, silence)) {
			dialled[to] = true
		}
		if len(dialled) > 24 {
			t.Errorf("datagrams worked %s, and the client dialled %d processes in 10 s", name, len(dialled))
		}
	}
}

// The store is down, and the servers say so. Each dial would cost a handshake.
func TestClientWithoutUDPDialsSlowlyWhileServersAnswer(t *testing.T) {
	s, dialled := newFixture(t, Config{}), map[ids.Address]bool{}
	s.serveOnStreams(4)
	s.callFleet(60)
	s.liveWithoutUDP(10*time.Second, "", func(to ids.Address, _ wire.Request) wire.Reply {
		if to == "store" {
			return wire.Reply{}
		}
		dialled[to] = true
		return wire.Reply{Verdict: wire.Refused, Reason: wire.NoLease}
	})
	if len(dialled) > 24 {
		t.Errorf("dialled %d servers in 10 s", len(dialled))
	}
}

func TestClientSoonFindsTheOneServerOfManyInReachThoughUDPEndsAtTheSameMoment(t *testing.T) {
	if knownbug.Expect(t, `calls still wait`) {
		return
	}
	for i := range 60 {
		s := servedByDatagrams(t)
		s.callFleet(60)
		s.liveWithoutUDP(10*time.Second, "", s.onlyInReach(server(i), ""))
		s.expectAllServed()
	}
}

func TestClientWithoutUDPSoonFindsTheOneServerOfManyInReachThoughAnotherHasNoLease(t *testing.T) {
	for i := range 59 {
		s := newFixture(t, Config{})
		s.serveOnStreams(4)
		s.callFleet(60)
		s.liveWithoutUDP(10*time.Second, "", s.onlyInReach(server(1+i), server(0)))
		s.expectAllServed()
	}
}

// Paused servers accept connects, so each holds up the search for seconds, and even one tenant's servers take it too long.
func TestClientWithoutUDPSoonFindsOneTenantsServerAmongManyThatArePaused(t *testing.T) {
	s := newFixture(t, Config{})
	s.serveOnStreams(1)
	s.core.ExpectStream(s.at.Add(time.Minute))
	s.know(1, "a", "b", "c")
	call := s.call(1)
	s.liveWithoutUDP(7*time.Second, "", s.onlyInReach("c", ""))
	s.expect(call, 200)
}

func TestClientUnderTLSDialsSlowlyThoughItHasNoUDP(t *testing.T) {
	s, dialled := newFixture(t, Config{Handshakes: true}), map[ids.Address]bool{}
	s.serveOnStreams(4)
	s.callFleet(60)
	for _, to := range streamed(s.record(10*time.Second, silence)) {
		dialled[to] = true
	}
	if len(dialled) > 24 {
		t.Errorf("dialled %d processes in 10 s", len(dialled))
	}
}

func TestClientUnderTLSWithoutUDPSoonFindsTheOneServerOfManyInReach(t *testing.T) {
	if knownbug.Expect(t, `calls still wait`) {
		return
	}
	for i := range 60 {
		s := newFixture(t, Config{Handshakes: true})
		s.serveOnStreams(4)
		s.callFleet(60)
		s.liveWithoutUDP(10*time.Second, "", s.onlyInReach(server(i), ""))
		s.expectAllServed()
	}
}
