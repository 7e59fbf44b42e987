package sickness

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// hosts describes the machines that a fleet shares with others.
type hosts struct {
	servers int
	load    float64       // As a share of the capacity that they have when nothing is stolen.
	jitter  time.Duration // Each packet meets two queues of up to this long.
	stall   time.Duration // The longest that a host keeps a machine from running.
	spell   time.Duration // The longest spell of that. Spells begin about so far apart, and at least 20 s.
}

// newSharedFleet has zones that are only names, clients that are told none, and hosts that keep stealing CPU.
func newSharedFleet(t *testing.T, h hosts) *fleet {
	t.Parallel()
	size := sim.Size{Servers: h.servers, Groups: 33 * h.servers, Tenants: 660 * h.servers, Clients: 10 * h.servers}
	setup := sim.Setup{Size: size, Seed: *scene.ScenarioSeed, Members: 6, Zones: 3, Latency: sim.Milli, Sync: sim.Milli, HangUps: true, Lanes: 4}
	f := &fleet{Scenario: scene.Scenario{World: sim.NewWorld(setup), T: t}, load: h.load}
	t.Cleanup(func() {
		if err := f.Verdict(); err != nil {
			t.Error(err)
		}
	})
	f.Form()
	for range 2 {
		f.Disturb(f.Machines, f.Machines, sim.Noise{Late: 0.9, Delay: h.jitter})
	}
	random := rand.New(rand.NewPCG(setup.Seed, 2)) // Apart from the world's, so that every build meets the same tenants and spells.
	f.askByZipf(random)
	for _, m := range slices.Concat(f.Servers, f.Members) {
		f.leave(m, 1)
		f.stealInSpells(m, h, rand.New(rand.NewPCG(random.Uint64(), 3)))
	}
	return f
}

// askByZipf gives each client a working set that is drawn by popularity.
func (f *fleet) askByZipf(random *rand.Rand) {
	const workingSet = 50
	first := float64(len(f.Servers)) / 5 // Busier tenants would have forwarders. This one has about half of a server's load.
	byRank := random.Perm(f.Setup.Tenants)
	tenants := make([][workingSet]ids.TenantID, len(f.Clients))
	for i := range tenants {
		for j := range tenants[i] {
			rank := first * math.Pow(float64(len(byRank))/first, random.Float64())
			tenants[i][j] = ids.TenantID(1 + byRank[int(rank)])
		}
	}
	var ask func()
	ask = func() {
		i := f.Rand.IntN(len(tenants))
		f.calls = append(f.calls, f.Clients[i].Call(sim.Pick(f.Rand, tenants[i][:]...), 1, sim.RecoveryLimit))
		f.After(time.Duration(f.Rand.ExpFloat64()*float64(time.Second)/(f.load*capacity*float64(len(f.Servers)))), ask)
	}
	ask()
}

// stealInSpells takes 20 to 60% of a machine's time for some seconds, again and again.
func (f *fleet) stealInSpells(m *sim.Machine, h hosts, random *rand.Rand) {
	f.After(time.Duration(random.ExpFloat64()*float64(max(h.spell, 20*time.Second))), func() {
		cure := f.starve(m, 0.4+0.4*random.Float64(), func() time.Duration { return f.Between(2*sim.Milli, h.stall) })
		f.After(time.Duration(float64(time.Second)*math.Pow(h.spell.Seconds(), random.Float64())), func() {
			cure()
			f.stealInSpells(m, h, random)
		})
	})
}

// operations lets time pass, and counts those that the balancer has carried out meanwhile.
func (f *fleet) operations(d time.Duration) (count int) {
	for end := f.Now() + d; f.Now() < end; {
		seen := f.Catalog().History.Count
		f.Run(20 * sim.Milli)
		if f.Catalog().History.Count == seen {
			continue
		}
		for _, e := range f.Catalog().History.Events() {
			if e.Number > seen && e.By == "balancer" {
				count++
			}
		}
	}
	return count
}

func TestBalancerSettlesOnSharedHosts(t *testing.T) {
	if testing.Short() {
		t.Skip("takes a minute or two")
	}
	for _, h := range []hosts{
		{servers: 12, load: 0.7, jitter: 20 * sim.Milli, stall: 18 * sim.Milli, spell: 8 * time.Second},
		{servers: 30, load: busy, jitter: 40 * sim.Milli, stall: 18 * sim.Milli, spell: 40 * time.Second},
	} {
		t.Run(fmt.Sprint(h.servers), func(t *testing.T) {
			const timed, mostPerSecond = 60, 5
			f := newSharedFleet(t, h)
			f.Run(20 * time.Second)
			began := f.Now()
			started := f.operations(timed * time.Second)
			t.Logf("%.1f operations a second", float64(started)/timed)
			f.Expect(started < mostPerSecond*timed, "the balancer does not settle")
			f.expectNoneOver(sim.RecoveryLimit, began, f.Now())
		})
	}
}
