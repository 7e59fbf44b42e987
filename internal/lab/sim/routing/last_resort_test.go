package routing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// A tenant's wait once began again whenever its last call was cancelled, so such a caller never got as far as the store.
func TestCallerThatRetriesWithShortDeadlinesFindsItsGroupOnNewServers(t *testing.T) {
	for _, deadline := range []time.Duration{8 * sim.Milli, 100 * sim.Milli, 500 * sim.Milli, 990 * sim.Milli} {
		t.Run(fmt.Sprint(deadline), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), func(setup *sim.Setup) { setup.Servers = 6 })
			s.Perform(catalog.Operation{Kind: catalog.Resume})
			client := s.NewClient()
			s.Get(client, 2)
			for _, address := range slices.Clone(s.Group(2).Members) {
				s.At[address].Terminate()
				s.Run(15 * time.Second)
			}
			s.Get(s.NewClient(), 2)

			for began, served := s.Now(), false; !served; {
				s.Expect(s.Now()-began < sim.RecoveryLimit, "every call has timed out, in a healthy cluster")
				call := client.Call(2, 1, deadline)
				s.Until("the call ends", func() bool { return call.Ended })
				served = call.Outcome == history.Issued
			}
		})
	}
}

// The store cannot tell which servers a client reaches.
func TestClientIsServedThoughTheStoreHasDroppedTheOnlyStandbyThatItReaches(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), func(setup *sim.Setup) { setup.Servers = 6 })
	s.Perform(catalog.Operation{Kind: catalog.Resume})
	client, standby := s.NewClient(), s.Standby(2)
	s.Get(client, 2)
	standby.Terminate()
	s.Run(15 * time.Second)
	s.Perform(catalog.Operation{Kind: catalog.Pause})
	standby.Start()
	s.Run(time.Second)
	s.Expect(!slices.Contains(s.Group(2).Members, standby.Address), "the standby is still in the group")
	s.Get(client, 2) // So the client learns the new route.
	s.Cut([]*sim.Machine{client}, sim.Where(s.Servers, func(m *sim.Machine) bool { return m != standby }))
	s.Get(client, 2)
}

// A member that survives still gives routes, which clients once took for the end of the outage.
func TestClientsSendNoMoreInAnOutageThanBeforeIt(t *testing.T) {
	for name, membersDown := range map[string]int{"every member is down": 4, "a majority is down": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const callsASecond = 25
			size := sim.Size{Servers: 24, Groups: 120, Tenants: 120, Clients: 4}
			s := scene.Scenario{World: sim.NewWorld(sim.Setup{Size: size, Seed: *scene.ScenarioSeed, Members: 4, Zones: 3, Lease: 250 * sim.Milli, Latency: sim.Milli / 4, Sync: sim.Milli}), T: t}
			s.Form()
			for _, client := range s.Clients {
				for tenant := range size.Tenants {
					client.Call(ids.TenantID(1+tenant), 1, sim.RecoveryLimit)
				}
			}
			s.Run(time.Second)

			sent := 0
			s.Disturb(s.Clients, s.Others(s.Clients...), sim.Noise{Only: func(*msg.Message) bool { sent++; return false }})
			// ask returns the messages that a client sends in a second.
			ask := func(seconds int) int {
				sent = 0
				for range seconds * callsASecond {
					for _, client := range s.Clients {
						client.Call(ids.TenantID(1+s.Rand.IntN(size.Tenants)), 1, time.Minute)
					}
					s.Run(time.Second / callsASecond)
				}
				return sent / seconds / size.Clients
			}

			before := ask(4)
			scene.Each(s.Members[:membersDown], (*sim.Machine).PowerOff)
			ask(4)
			during := ask(12)
			s.Expect(during <= before, "a client sent %d messages a second before the outage, and %d in it", before, during)
		})
	}
}
