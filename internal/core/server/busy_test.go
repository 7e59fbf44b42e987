package server

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
)

// beginBusy returns a server for which 1,000 requests a second from 20 clients make a tenant very busy.
func beginBusy(t *testing.T) *fixture {
	s := begin(t)
	s.config.Busy = Busy{Rate: 1000, Clients: 20}
	s.addServer("east1", "east")
	s.addServer("east2", "east")
	s.addServer("west1", "west")
	return s
}

// load has so many clients of a zone ask for a tenant at a rate, and counts the forwarders named in the last 100 ms.
func (s *fixture) load(d time.Duration, tenant ids.TenantID, rate, clients int, zone string) (named map[ids.Address]int) {
	client := 0
	for range d / (100 * time.Millisecond) {
		for range rate / 10 {
			client = (client + 1) % clients
			s.ask(wire.Request{Tenant: tenant, Mode: wire.Direct, Client: uint16(client), Zone: wire.ZoneTag(zone)})
		}
		s.confirm()
		named = map[ids.Address]int{}
		for _, reply := range s.takeAnswers() {
			if reply.Forwarder != "" {
				named[reply.Forwarder]++
			}
		}
		s.run(100*time.Millisecond, nil)
	}
	return named
}

func TestVeryBusyTenantsClientsAreSpreadOverTheOtherServersOfTheirZone(t *testing.T) {
	s := beginBusy(t)
	s.load(4*time.Second, 1, 2000, 200, "")
	everywhere := map[ids.Address]int{"other": 50, "east1": 50, "east2": 50, "west1": 50}
	for zone, want := range map[string]map[ids.Address]int{
		"east": {"east1": 100, "east2": 100}, "west": {"west1": 200}, "": everywhere, "no server's": everywhere,
	} {
		if got := s.load(100*time.Millisecond, 1, 2000, 200, zone); !maps.Equal(got, want) {
			t.Errorf("clients in zone %q were sent to %v; want %v", zone, got, want)
		}
	}
	if named := s.load(100*time.Millisecond, 3, 2000, 200, ""); len(named) > 0 {
		t.Errorf("the clients of a neighbour were sent to %v", named)
	}
}

func TestTenantIsVeryBusyOnlyWithManyRequestsFromManyClients(t *testing.T) {
	for name, c := range map[string]struct{ threshold, rate, clients int }{
		"few requests": {1000, 800, 200}, "few clients": {1000, 5000, 10}, "forwarding is off": {0, 5000, 200},
	} {
		s := beginBusy(t)
		s.config.Busy.Rate = c.threshold
		if named := s.load(5*time.Second, 1, c.rate, c.clients, ""); len(named) > 0 || s.BusyTenants() > 0 {
			t.Errorf("%s, but clients were sent to %v", name, named)
		}
	}
}

func TestTenantKeepsItsForwardersWhileTheyCarryItsLoadAndThenLosesThem(t *testing.T) {
	s := beginBusy(t)
	s.load(4*time.Second, 1, 2000, 200, "")
	for range 50 { // Ten requests a second now carry 2,000 calls.
		s.Step(s.at, "east1", &msg.Message{Requests: []wire.Request{{Tenant: 1, Count: 200, Combined: 200, Mode: wire.Direct}}})
		s.run(100*time.Millisecond, nil)
	}
	if len(s.load(100*time.Millisecond, 1, 10, 1, "")) == 0 {
		t.Fatal("the tenant lost its forwarders because they worked")
	}
	if named := s.load(3*time.Second, 1, 400, 200, ""); len(named) > 0 || s.BusyTenants() > 0 {
		t.Errorf("the load has fallen, but clients are still sent to %v", named)
	}
}

func TestDismissedServerIsNamedAsAForwarderNoLonger(t *testing.T) {
	s := beginBusy(t)
	s.load(4*time.Second, 1, 2000, 200, "")
	s.dismiss("east1")
	named := s.load(1200*time.Millisecond, 1, 2000, 200, "east")
	if got := slices.Collect(maps.Keys(named)); !slices.Equal(got, []ids.Address{"east2"}) {
		t.Errorf("clients were sent to %v", got)
	}
}
