package routing

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// twoPrimaries is a client whose two tenants are led by the two servers of one zone. If both are slow, it sees an overload.
type twoPrimaries struct {
	scene.Scenario
	client, zone []*sim.Machine
	served       map[ids.TenantID]time.Duration // When the latest call began that has been served.
}

func newTwoPrimaries(t *testing.T, deadline time.Duration) twoPrimaries {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), func(s *sim.Setup) { s.Servers = 6 })
	s.Perform(catalog.Operation{Kind: catalog.Pause})
	p := twoPrimaries{s, []*sim.Machine{s.NewClient()}, []*sim.Machine{s.Servers[0], s.Servers[3]}, map[ids.TenantID]time.Duration{}}
	for i, m := range p.zone {
		tenant := ids.TenantID(2 + i)
		if s.Primary(tenant) != m {
			s.Perform(scene.Handover(s.Group(tenant).ID, m))
		}
		var ask func()
		ask = func() {
			p.client[0].Call(tenant, 1, deadline).Then = func(c *sim.Call) {
				if c.Outcome == history.Issued {
					p.served[tenant] = c.Due
				}
			}
			s.After(s.About(300*sim.Milli), ask)
		}
		ask()
	}
	s.Run(6 * time.Second)
	return p
}

func (p twoPrimaries) expectServedAgain() {
	began := p.Now()
	p.Await(4*sim.RecoveryLimit, func() bool { return min(p.served[2], p.served[3]) > began })
	p.T.Logf("served after %v", p.Now()-began)
	p.Expect(p.Now()-began < sim.RecoveryLimit, "not served in time")
}

func TestImpatientCallersAreServedThoughTwoPrimariesAreSlow(t *testing.T) {
	p := newTwoPrimaries(t, 250*sim.Milli)
	p.DisturbBoth(p.zone, p.Others(slices.Concat(p.zone, p.Members)...), sim.Noise{Lag: 200 * sim.Milli})
	p.expectServedAgain()
}

// One seed in two hundred is late, by up to 2 s. A longer wait is no part of that bug.
func TestClientLeavesTwoSlowPrimariesThatAreCutOffThoughOnlyStreamsReachTheRest(t *testing.T) {
	if knownbug.Expect(t, `served after 1[01]\.\d+s`) {
		return
	}
	p := newTwoPrimaries(t, sim.NoTimeout)
	p.DisturbBoth(p.client, p.zone, sim.Noise{Late: 1, Delay: 300 * sim.Milli, Lag: 50 * sim.Milli})
	p.Run(4 * time.Second)
	near := slices.Concat(p.zone, p.Members[:1])
	far := p.Others(slices.Concat(near, p.client)...)
	p.Cut(near, far)
	p.DisturbBoth(p.client, far, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return m == nil }})
	p.expectServedAgain()
}

func TestBusyClientLeavesSlowServersThatAreCutOffThoughOnlyStreamsReachTheRest(t *testing.T) {
	const tenants = 300
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), func(s *sim.Setup) { s.Servers, s.Groups, s.Tenants = 6, 30, tenants })
	client, slow := []*sim.Machine{s.NewClient()}, []*sim.Machine{s.Servers[0], s.Servers[3]}
	var calls []*sim.Call
	offer := func(d time.Duration) {
		for end := s.Now() + d; s.Now() < end; s.Run(s.About(4 * sim.Milli)) {
			calls = append(calls, client[0].Call(ids.TenantID(1+s.Rand.IntN(tenants)), 1, sim.RecoveryLimit))
		}
	}
	offer(4 * time.Second)
	s.Disturb(slow, client, sim.Noise{Late: 1, Delay: 500 * sim.Milli, Lag: 100 * sim.Milli})
	offer(4 * time.Second)
	rest := s.Others(slices.Concat(slow, s.Clients)...)
	s.Cut(slow, rest)
	s.DisturbBoth(client, rest, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return m == nil }})
	offer(15 * time.Second)
	late := sim.Where(calls, func(c *sim.Call) bool { return c.Ended && c.Outcome != history.Issued })
	s.Expect(len(late) == 0, "%d calls were not served in time", len(late))
}

// Under one seed in fifteen, one client is late. Some 25 once were under each, which is no part of that bug.
func TestEveryClientLeavesErraticServersThatAreCutOffThoughOnlyStreamsReachTheRest(t *testing.T) {
	if knownbug.ExpectSlow(t, `: [1-3] clients were not served in time`) {
		return
	}
	const tenants, clients, pause = 1200, 400, 500 * sim.Milli
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), func(s *sim.Setup) { s.Servers, s.Zones, s.Groups, s.Tenants = 6, 3, 60, tenants })
	late := map[*sim.Machine]bool{}
	for range clients {
		client := s.NewClient()
		var ask func()
		ask = func() {
			tenant := ids.TenantID(math.Pow(tenants, s.Rand.Float64()))
			client.Call(tenant, 1, sim.RecoveryLimit).Then = func(c *sim.Call) {
				if c.Outcome != history.Issued {
					late[client] = true
				}
			}
			s.After(s.About(pause), ask)
		}
		ask()
	}
	slow := []*sim.Machine{s.Servers[0], s.Servers[3]}
	s.Run(4 * time.Second)
	s.Disturb(slow, s.Clients, sim.Noise{Late: 1, Delay: 1200 * sim.Milli})
	s.Run(4 * time.Second)
	rest := s.Others(slices.Concat(slow, s.Clients)...)
	s.Cut(slow, rest)
	s.DisturbBoth(s.Clients, rest, sim.Noise{Loss: 1, Only: sim.ClientDatagrams})
	s.Run(15 * time.Second)
	s.Expect(len(late) == 0, "%d clients were not served in time", len(late))
}
