package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
)

// A tenant's wait once began again whenever its last call was cancelled, so such a caller never got as far as the store.
func TestCallerThatRetriesWithShortDeadlinesFindsItsGroupOnNewServers(t *testing.T) {
	for _, deadline := range []time.Duration{8 * ms, 100 * ms, 500 * ms, 990 * ms} {
		t.Run(fmt.Sprint(deadline), func(t *testing.T) {
			s := newScenario(t, withLease(adaptive), func(setup *Setup) { setup.Servers = 6 })
			s.do(catalog.Operation{Kind: catalog.Resume})
			client := s.NewClient()
			s.get(client, 2)
			for _, address := range slices.Clone(s.group(2).Members) {
				s.at[address].Terminate()
				s.Run(15 * time.Second)
			}
			s.get(s.NewClient(), 2)

			for began, served := s.now, false; !served; {
				s.expect(s.now-began < recoveryLimit, "every call has timed out, in a healthy cluster")
				call := client.Call(2, 1, deadline)
				s.until("the call ends", func() bool { return call.Ended })
				served = call.Outcome == history.Issued
			}
		})
	}
}

// The store cannot tell which servers a client reaches.
func TestClientIsServedThoughTheStoreHasDroppedTheOnlyStandbyThatItReaches(t *testing.T) {
	s := newScenario(t, withLease(adaptive), func(setup *Setup) { setup.Servers = 6 })
	s.do(catalog.Operation{Kind: catalog.Resume})
	client, standby := s.NewClient(), s.standby(2)
	s.get(client, 2)
	standby.Terminate()
	s.Run(15 * time.Second)
	s.do(catalog.Operation{Kind: catalog.Pause})
	standby.Start()
	s.Run(time.Second)
	s.expect(!slices.Contains(s.group(2).Members, standby.Address), "the standby is still in the group")
	s.get(client, 2) // So the client learns the new route.
	s.Cut([]*Machine{client}, where(s.Servers, func(m *Machine) bool { return m != standby }))
	s.get(client, 2)
}

// A member that survives still gives routes, which clients once took for the end of the outage.
func TestClientsSendNoMoreInAnOutageThanBeforeIt(t *testing.T) {
	for name, membersDown := range map[string]int{"every member is down": 4, "a majority is down": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const callsASecond = 25
			size := Size{Servers: 24, Groups: 120, Tenants: 120, Clients: 4}
			s := scenario{NewWorld(Setup{Size: size, Seed: *scenarioSeed, Members: 4, Zones: 3, Lease: 250 * ms, Latency: ms / 4, Sync: ms}), t}
			s.Form()
			for _, client := range s.Clients {
				for tenant := range size.Tenants {
					client.Call(ids.TenantID(1+tenant), 1, recoveryLimit)
				}
			}
			s.Run(time.Second)

			sent := 0
			s.Disturb(s.Clients, s.Others(s.Clients...), Noise{Only: func(*msg.Message) bool { sent++; return false }})
			// ask returns the messages that a client sends in a second.
			ask := func(seconds int) int {
				sent = 0
				for range seconds * callsASecond {
					for _, client := range s.Clients {
						client.Call(ids.TenantID(1+s.rand.IntN(size.Tenants)), 1, time.Minute)
					}
					s.Run(time.Second / callsASecond)
				}
				return sent / seconds / size.Clients
			}

			before := ask(4)
			each(s.Members[:membersDown], (*Machine).PowerOff)
			ask(4)
			during := ask(12)
			s.expect(during <= before, "a client sent %d messages a second before the outage, and %d in it", before, during)
		})
	}
}
