package client

import (
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// datagramsUntilServed plays a primary that knows only some tenants, and counts its datagrams until a call has a value.
func (s *fixture) datagramsUntilServed(call *Call, exists func(ids.TenantID) bool) (datagrams int) {
	for ; call.First == 0; s.sent = s.sent[1:] {
		if len(s.sent) == 0 {
			s.Fatal("the call was never sent")
		}
		if s.sent[0].To != "primary" {
			continue
		}
		datagrams++
		for _, request := range s.sent[0].Requests {
			if exists(request.Tenant) {
				s.issue(request, 200)
			} else {
				s.reply(request, wire.Reply{Verdict: wire.Redirected})
			}
		}
	}
	return datagrams
}

func TestCallDoesNotStandBehindAFloodOfMadeUpTenants(t *testing.T) {
	s := begin(t)
	for tenant := range ids.TenantID(20_000) {
		s.call(2 + tenant)
	}
	inFlight := len(s.sent)
	if n := s.datagramsUntilServed(s.call(1), func(tenant ids.TenantID) bool { return tenant == 1 }); n > inFlight+1 {
		t.Errorf("the call left in datagram %d, though only %d were in flight", n, inFlight)
	}
}

func TestTenantsFirstCallDoesNotStandBehindAFloodOfKnownTenants(t *testing.T) {
	s := begin(t)
	s.neighbours(20_000)
	inFlight := len(s.sent)
	if n := s.datagramsUntilServed(s.call(1<<40), func(ids.TenantID) bool { return true }); n > inFlight+1 {
		t.Errorf("the call left in datagram %d, though only %d were in flight", n, inFlight)
	}
}

func TestMadeUpTenantsCostNoOtherItsRoute(t *testing.T) {
	s := begin(t)
	s.know(2, "other", "standby")
	for tenant := range ids.TenantID(300_000) {
		s.cancel(s.call(3 + tenant))
	}
	if n := len(s.core.tenants); n > 1<<17 {
		t.Errorf("the client remembers %d tenants", n)
	}
	s.call(2)
	s.sentTo("other")
}
