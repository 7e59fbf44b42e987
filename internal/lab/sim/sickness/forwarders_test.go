package sickness

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestServerThatHasRecoveredForwardsAgainThoughItIsGivenNoGroup(t *testing.T) {
	t.Parallel()
	setup := sim.Setup{
		Size: sim.Size{Servers: 4, Groups: 4, Tenants: 4, Clients: 60}, Busy: server.Busy{Rate: 200, Clients: 20},
		Seed: *scene.ScenarioSeed, Members: 4, Zones: 1, Latency: sim.Milli / 2, Sync: sim.Milli,
	}
	f := &fleet{Scenario: scene.Scenario{World: sim.NewWorld(setup), T: t}}
	f.Form()
	f.Perform(catalog.Operation{Kind: catalog.Pause})
	m, datagrams := f.Standby(1), 0
	f.Disturb(f.Clients, []*sim.Machine{m}, sim.Noise{Only: func(*msg.Message) bool {
		datagrams++
		return false
	}})
	const calls = 1000 // In 2 s.
	forwards := func() bool {
		datagrams = 0
		for range calls {
			sim.Pick(f.Rand, f.Clients...).Call(1, 1, sim.RecoveryLimit)
			f.Run(2 * sim.Milli)
		}
		return datagrams > calls/10
	}
	f.Expect(forwards(), "the healthy server got only %d datagrams", datagrams)

	cure := throttled(f, m)
	forwards()
	for range 5 {
		f.Expect(f.Catalog().Leads(m.Address) == 0 && !forwards(), "the sick server is in use, and got %d datagrams", datagrams)
	}
	cure()
	for cured := f.Now(); !forwards(); {
		f.Expect(f.Now() < cured+time.Minute, "the server has recovered, and gets only %d datagrams", datagrams)
	}
	f.Expect(f.Catalog().Leads(m.Address) == 0, "the paused balancer has given it a group")
	f.Expect(f.Verdict() == nil, "%v", f.Verdict())
}
