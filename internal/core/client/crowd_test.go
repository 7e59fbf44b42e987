package client

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

func (s *fixture) impatientCall(tenant ids.TenantID, spare int) *Call {
	return s.start(&Call{Tenant: tenant, Count: 1, Impatient: true, Spare: spare})
}

// orphan begins an impatient call for a tenant of group 2, whose primary is dead.
func (s *fixture) orphan(tenant ids.TenantID) *Call {
	route := routeTo(10, "dead", "standby")
	route.Group = 2
	s.core.Learn(s.at, &Call{Tenant: tenant}, route)
	return s.impatientCall(tenant, 0)
}

// noSuccessor is a network in which only group 1 is served.
func (s *fixture) noSuccessor(to ids.Address, r wire.Request) {
	switch {
	case to == "primary" && r.Tenant == 1:
		s.issue(r, 200)
	case to == "standby":
		s.park(r, wire.Forwarding)
	}
}

func TestThrottlingEndsOnlyTheCallsThatMakeTheCrowd(t *testing.T) {
	s := begin(t)
	patient, spared, excess := s.call(1), s.impatientCall(1, 2), s.impatientCall(1, 2)
	s.refuse(s.take()[0].Requests[0], wire.OverLimit)
	later := s.impatientCall(1, 2)
	if patient.Err != nil || spared.Err != nil || excess.Err != wire.OverLimit || later.Err != wire.OverLimit {
		t.Errorf("the calls have ended with %v, %v, %v and %v", patient.Err, spared.Err, excess.Err, later.Err)
	}
}

func TestGroupWithoutAPrimaryGivesUpItsPlacesAndIsServedAgainLater(t *testing.T) {
	for neighbour, limit := range map[bool]time.Duration{true: 3 * time.Second, false: 7 * time.Second} {
		s := begin(t)
		for tenant := range ids.TenantID(100) {
			s.orphan(100 + tenant)
		}
		for waited := time.Duration(0); waited < limit; waited += 100 * ms {
			if waited < 1500*ms && s.waiting != 100 {
				t.Fatalf("after %v, which a failover may take, only %d calls wait", waited, s.waiting)
			}
			if neighbour {
				s.impatientCall(1, 0)
			}
			s.live(100*ms, s.noSuccessor)
		}
		if fresh := s.orphan(7); s.waiting != 1 || fresh.Err == nil {
			t.Fatalf("after %v, %d calls wait, and a new tenant's has the error %v; want one to wait", limit, s.waiting, fresh.Err)
		}
		successor := func(to ids.Address, r wire.Request) {
			if to == "standby" {
				s.issue(r, 200)
			}
		}
		s.live(time.Second, successor)
		call := s.orphan(7)
		s.live(time.Second, successor)
		s.expect(call, 200)
		s.expectAllServed()
	}
}

func TestOutageOfTheWholeClusterEndsNoCall(t *testing.T) {
	for _, outage := range []time.Duration{1900 * ms, 3 * time.Second, 8 * time.Second} {
		for _, answers := range []bool{false, true} {
			s := begin(t)
			var calls []*Call
			for range 100 {
				calls = append(calls, s.impatientCall(1, 0), s.orphan(2))
			}
			s.live(outage, func(to ids.Address, r wire.Request) {
				if answers && to != "store" {
					s.park(r, wire.NoLease)
				}
			})
			s.live(time.Second, s.noSuccessor)
			s.live(5*time.Second, s.serveAll)
			for _, call := range calls {
				if call.First == 0 {
					t.Fatalf("after an outage of %v, a call of tenant %d has the error %v", outage, call.Tenant, call.Err)
				}
			}
		}
	}
}

func TestFloodOfUnknownTenantsHoldsUpNoOtherCallersFirstCall(t *testing.T) {
	expectToOvertakeAFlood(t, &Call{Tenant: 2, Count: 1})
}

func TestFloodOnManyConnectionsHoldsUpNoQuietConnectionsFirstCall(t *testing.T) {
	expectToOvertake(t, Call{Count: 1, Backlog: 499}, &Call{Tenant: 2, Count: 1, Backlog: 3})
}

func TestFloodThatFillsAnAgentHoldsUpNoQuietConnectionsFirstCall(t *testing.T) {
	expectToOvertake(t, Call{Count: 1, Backlog: 3000, Impatient: true}, &Call{Tenant: 2, Count: 1, Backlog: 1, Impatient: true})
}

func TestFloodOfUnknownTenantsLeavesTheLastPlacesToTenantsThatAreServed(t *testing.T) {
	for unknown, want := range map[ids.TenantID]error{50: nil, 1000: wire.Overloaded} {
		s := begin(t)
		for tenant := range unknown {
			s.call(1000 + tenant)
		}
		s.live(200*ms, func(_ ids.Address, r wire.Request) { s.reply(r, wire.Reply{Verdict: wire.UnknownTenant}) })
		served, spared, excess := s.impatientCall(1, 0), s.impatientCall(2, 1), s.impatientCall(1000, 0)
		s.pass(1100 * ms)
		if later := s.impatientCall(3, 0); served.Err != nil || spared.Err != nil || excess.Err != want || later.Err != nil {
			t.Errorf("after %d unknown tenants, the calls have ended with %v, %v, %v and %v", unknown, served.Err, spared.Err, excess.Err, later.Err)
		}
	}
}

func expectToOvertakeAFlood(t *testing.T, honest *Call) {
	expectToOvertake(t, Call{Count: 1, Impatient: true}, honest)
}

func expectToOvertake(t *testing.T, madeUp Call, honest *Call) {
	const flood = 10_000
	s := begin(t)
	for tenant := range ids.TenantID(flood) {
		madeUp.Tenant = 1000 + tenant
		s.start(new(madeUp))
	}
	call, before := s.start(honest), 0
	s.live(time.Second, func(to ids.Address, r wire.Request) {
		switch {
		case r.Tenant == honest.Tenant:
			s.issue(r, 200)
		case to == "primary":
			if call.First == 0 {
				before++
			}
			s.reply(r, wire.Reply{Verdict: wire.UnknownTenant})
		}
	})
	s.expect(call, 200)
	if before > 200 {
		t.Errorf("%d made-up tenants went first", before)
	}
}

// Nobody gives the route of a group without a primary, so a client that is new to its tenants never learns their group.
func TestTenantsThatCanGetNoRouteGiveUpTheirPlacesAndAreServedLater(t *testing.T) {
	s := begin(t)
	for tenant := range ids.TenantID(100) {
		s.impatientCall(100+tenant, 0)
	}
	noPrimary := func(to ids.Address, r wire.Request) {
		switch {
		case to == "store":
			s.refuse(r, wire.NoPrimary)
		case r.Tenant == 1:
			s.issue(r, 200)
		default:
			s.park(r, wire.NoPrimary)
		}
	}
	for range 30 {
		s.impatientCall(1, 0)
		s.live(100*ms, noPrimary)
	}
	fresh := s.impatientCall(7, 0)
	s.live(300*ms, noPrimary)
	if s.waiting != 1 || fresh.Err != wire.NoPrimary {
		t.Fatalf("%d calls wait, and a new tenant's has the error %v; want one to wait", s.waiting, fresh.Err)
	}
	s.live(time.Second, s.serveAll)
	call := s.impatientCall(7, 0)
	s.live(time.Second, s.serveAll)
	if call.First == 0 {
		t.Errorf("once there is a primary, a call has the error %v", call.Err)
	}
}

// The neighbours' calls cannot get in, so only the search shows that the cluster runs.
func TestGroupWhoseServersAreAllSilentGivesUpItsPlaces(t *testing.T) {
	s := begin(t)
	for range 100 {
		s.orphan(2)
	}
	s.live(8*time.Second, func(to ids.Address, r wire.Request) {
		if to == "primary" {
			s.park(r, wire.Forwarding)
		}
	})
	if s.waiting != 1 {
		t.Errorf("%d calls wait; want one", s.waiting)
	}
}

// A lease comes back a moment before the next ceiling is saved.
func TestStallCountsOnlyFromTheEndOfAnOutage(t *testing.T) {
	for _, stalledBefore := range []time.Duration{0, 300 * ms} {
		s := begin(t)
		parkFor := func(d time.Duration, reason wire.Reason) {
			s.live(d, func(to ids.Address, r wire.Request) {
				if to != "store" {
					s.park(r, reason)
				}
			})
		}
		call := s.impatientCall(1, 0)
		parkFor(stalledBefore, wire.CeilingReached)
		parkFor(11*time.Second, wire.NoLease)
		if parkFor(900*ms, wire.CeilingReached); call.Err != nil {
			t.Fatalf("a brief stall has ended the call: %v", call.Err)
		}
		if parkFor(2*time.Second, wire.CeilingReached); call.Err != wire.CeilingReached {
			t.Errorf("after a long stall, the call has the error %v", call.Err)
		}
	}
}

func TestFloodOfUnknownTenantsHoldsUpNoFirstCallOnItsOwnConnection(t *testing.T) {
	if knownbug.Expect(t, `made-up tenants went first`) {
		return
	}
	expectToOvertakeAFlood(t, &Call{Tenant: 2, Count: 1, Impatient: true})
}

// Each call of a flood by HTTP has a connection of its own, so the flood's calls look like the quiet caller's.
func TestFloodOfUnknownTenantsByHTTPHoldsUpNoOtherFirstCallByHTTP(t *testing.T) {
	if knownbug.Expect(t, `made-up tenants went first`) {
		return
	}
	expectToOvertake(t, Call{Count: 1}, &Call{Tenant: 2, Count: 1})
}

func TestFloodOfUnknownTenantsGetsNoQuietConnectionsFirstCallRefused(t *testing.T) {
	s := begin(t)
	for tenant := range ids.TenantID(1000) {
		s.start(&Call{Tenant: 1000 + tenant, Count: 1, Impatient: true, Backlog: 1})
	}
	s.live(200*ms, func(_ ids.Address, r wire.Request) { s.reply(r, wire.Reply{Verdict: wire.UnknownTenant}) })
	crowded := s.start(&Call{Tenant: 2, Count: 1, Impatient: true, Backlog: 1000})
	quiet := s.start(&Call{Tenant: 3, Count: 1, Impatient: true, Backlog: 1})
	if crowded.Err != wire.Overloaded || quiet.Err != nil {
		t.Errorf("the crowded connection's call has the error %v, and the quiet one's %v", crowded.Err, quiet.Err)
	}
}
