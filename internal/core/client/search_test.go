package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// These tests are about the last resort: other servers, and streams.

func server(i int) ids.Address { return ids.Address(fmt.Sprint("server", i)) }

// callFleet begins a call for a tenant of each of so many servers. The next two servers are its standbys.
func (s *fixture) callFleet(servers int) {
	for i := range servers {
		s.know(ids.TenantID(100+i), server(i), server((i+1)%servers), server((i+2)%servers))
		s.call(ids.TenantID(100 + i))
	}
}

// streamed returns where some sends went on streams.
func streamed(sends []Send) (to []ids.Address) {
	for _, send := range sends {
		if send.Stream {
			to = append(to, send.To)
		}
	}
	return to
}

// A cut-off client once dialled ten times a second for as long as the cut lasted, and that kept its machine too busy to recover.
func TestCutOffClientDialsOnlyTwiceASecondAndOnlySilentProcesses(t *testing.T) {
	s, near := newFixture(t, Config{}), []ids.Address{server(0), server(1), server(2), server(3)}
	s.callFleet(24)
	cut := func(to ids.Address, r wire.Request) {
		if slices.Contains(near, to) {
			s.refuse(r, wire.NoLease)
		}
	}
	for _, most := range []int{24, 20, 20, 20, 20, 20} {
		dialled := streamed(s.record(10*time.Second, cut))
		if len(dialled) > most || slices.ContainsFunc(dialled, func(a ids.Address) bool { return slices.Contains(near, a) }) {
			t.Fatalf("dialled %v in 10 s", dialled)
		}
	}
}

// The first server stands for a dead primary, which is always asked before its standbys.
func TestSearchDialsEachOfTheRoutesServersAndThenTheStore(t *testing.T) {
	s := newFixture(t, Config{})
	s.know(1, "a", "b", "c")
	s.call(1)
	dialled := streamed(s.record(3*time.Second, silence))
	if len(dialled) < 4 || !slices.Equal(slices.Sorted(slices.Values(dialled[:4])), []ids.Address{"a", "b", "c", "store"}) {
		t.Errorf("dialled %v", dialled)
	}
}

func TestClientDialsNobodyInAShortSilenceOrWhileAStandbyAnswers(t *testing.T) {
	s := begin(t)
	s.call(1)
	if dialled := streamed(s.record(999*ms, silence)); len(dialled) > 0 {
		t.Errorf("dialled %v within a second, though datagrams have worked", dialled)
	}

	s = begin(t)
	s.call(1)
	sent := s.record(4900*ms, func(to ids.Address, r wire.Request) {
		if to == "standby" {
			s.park(r, wire.Forwarding)
		}
	})
	if dialled := streamed(sent); len(dialled) > 0 {
		t.Errorf("dialled %v, though the standby forwards", dialled)
	}
}

// forwardOnStreams is a network in which every server serves every tenant, if it is asked to forward or is asked as the primary.
func (s *fixture) forwardOnStreams(dead ids.Address, used map[ids.Address]bool) func(ids.Address, wire.Request) wire.Reply {
	return func(to ids.Address, r wire.Request) wire.Reply {
		used[to] = true
		if to == "store" || to == dead {
			return wire.Reply{}
		}
		return wire.Reply{Verdict: wire.Issued, First: 200, Forwarded: true}
	}
}

func TestWhereUDPIsBlockedOneStreamServesEveryTenantUntilItFails(t *testing.T) {
	s, used := newFixture(t, Config{}), map[ids.Address]bool{}
	s.callFleet(60)
	s.liveWithoutUDP(3*time.Second, "", s.forwardOnStreams("", used))
	s.expectAllServed()
	if len(used) > 2 {
		t.Errorf("opened streams to %v", used)
	}

	clear(used)
	s.callFleet(60)
	s.liveWithoutUDP(5*ms, "", s.forwardOnStreams("", used))
	s.expectAllServed()
	if len(used) != 1 {
		t.Fatalf("used streams to %v", used)
	}

	for relay := range used {
		s.callFleet(60)
		s.liveWithoutUDP(3*time.Second, "", s.forwardOnStreams(relay, map[ids.Address]bool{}))
		s.expectAllServed()
	}

	for range 3 { // UDP works again.
		s.callFleet(60)
		s.live(3*time.Second, s.serveAll)
	}
	s.callFleet(60)
	if dialled := streamed(s.take()); len(dialled) > 0 {
		t.Errorf("still uses streams to %v", dialled)
	}
}

func TestOnlyAFreshDatagramShowsThatUDPWorks(t *testing.T) {
	s := newFixture(t, Config{})
	s.know(1, "primary")
	s.call(1)
	old := s.sentTo("primary")
	s.liveWithoutUDP(1500*ms, "", s.forwardOnStreams("", map[ids.Address]bool{}))
	s.expectAllServed()
	s.issue(old, 100)
	s.call(1)
	if len(streamed(s.take())) == 0 {
		t.Error("a datagram that was 1.5 s on its way has ended the use of the stream")
	}
}

// The store cannot tell which servers a client reaches, and has replaced the only one.
func TestTenantIsServedThroughAFormerMemberOfItsRoute(t *testing.T) {
	s := newFixture(t, Config{})
	s.callFleet(60)
	s.live(10*ms, s.serveAll)
	s.know(1, "a", "b", "dropped")
	s.core.Learn(s.at, &Call{Tenant: 1}, routeTo(11, "a", "b", "c"))
	network := func(to ids.Address, r wire.Request) {
		if to == "dropped" && r.Mode == wire.Forward {
			s.forward(r, 200)
		}
	}
	for _, limit := range []time.Duration{2 * time.Second, 100 * ms} { // The second call needs no search.
		call := s.call(1)
		s.live(limit, network)
		s.expect(call, 200)
	}
}

func TestTenantIsServedThroughAServerThatAnsweredLately(t *testing.T) {
	s := newFixture(t, Config{})
	s.callFleet(60)
	s.live(10*ms, s.serveAll)
	s.pass(time.Minute)
	s.know(1, "a", "b", "c")
	s.know(2, server(17))
	s.call(2)
	call := s.call(1)
	s.live(2*time.Second, func(to ids.Address, r wire.Request) {
		if to == server(17) && (r.Tenant == 2 || r.Mode == wire.Forward) {
			s.forward(r, 200)
		}
	})
	s.expect(call, 200)
}

// The first relay keeps serving two tenants, and parks the others' requests for good. Later a better one comes within reach.
func TestRelayThatServesOnlySomeTenantsIsReplaced(t *testing.T) {
	s := newFixture(t, Config{})
	s.know(1000, "poor")
	s.know(1001, "good")
	var calls []*Call
	for tenant := range ids.TenantID(200) {
		s.know(1+tenant, "a", "b", "c")
		calls = append(calls, s.call(1+tenant))
	}
	for step := range 140 {
		s.call(1000)
		s.live(100*ms, func(to ids.Address, r wire.Request) {
			switch {
			case to == "poor" && r.Tenant == 1000:
				s.issue(r, 200)
			case to == "poor" && r.Tenant == 1, to == "good" && step >= 60:
				s.forward(r, 200)
			case to == "poor":
				s.park(r, wire.Forwarding)
			}
		})
	}
	for _, call := range calls {
		s.expect(call, 200)
	}
}
