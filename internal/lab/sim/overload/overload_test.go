package overload

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// peak is a cluster whose servers have a limited capacity, under a database's load. Each client asks each
// server about as often, and for about as many tenants, as at the real peak; there are just fewer of both.
type peak struct {
	scene.Scenario
	tenants [][]ids.TenantID // By client.
}

const (
	peakServers, peakClients, peakWorkingSet = 9, 400, 15
	peakRate                                 = 56 * peakClients
)

func atPeak(t *testing.T, busy float64, queue time.Duration) peak {
	t.Parallel()
	size := sim.Size{Servers: peakServers, Groups: 300, Tenants: 6000, Clients: peakClients}
	p := peak{Scenario: scene.Scenario{World: sim.NewWorld(sim.Setup{Size: size, Seed: *scene.ScenarioSeed, Members: 6, Zones: 3, Lease: 250 * sim.Milli, Latency: sim.Milli, Sync: sim.Milli}), T: t}}
	p.Form()
	p.Run(20 * time.Second) // New groups are not moved at first.
	for _, client := range p.Clients {
		var tenants []ids.TenantID
		for range peakWorkingSet {
			tenants = append(tenants, ids.TenantID(1+p.Rand.IntN(size.Tenants)))
			client.Call(tenants[len(tenants)-1], 1, sim.RecoveryLimit)
		}
		p.tenants = append(p.tenants, tenants)
	}
	p.offer(time.Second)
	for _, m := range p.Servers {
		m.Limit(sim.Capacity{Messages: int(2 * peakRate / peakServers / busy), Queue: queue})
	}
	return p
}

// offer runs transactions, each a start and then a commit, and returns the waits of the calls that ended, in order.
func (p peak) offer(d time.Duration) (waits []time.Duration) {
	began := len(p.Judge.Calls)
	for end := p.Now() + d; p.Now() < end; p.Run(time.Duration(p.Rand.ExpFloat64() * float64(2*time.Second/peakRate))) {
		i := p.Rand.IntN(peakClients)
		client, tenant := p.Clients[i], sim.Pick(p.Rand, p.tenants[i]...)
		client.Call(tenant, 1, sim.RecoveryLimit).Then = func(start *sim.Call) {
			p.After(max(start.Due+5*sim.Milli-p.Now(), 0), func() { client.Call(tenant, 1, sim.RecoveryLimit) })
		}
	}
	for _, call := range p.Judge.Calls[began:] {
		p.Expect(call.Outcome == history.Issued, "not served within the promise: %v", call)
		waits = append(waits, call.Wait())
	}
	slices.Sort(waits)
	p.T.Logf("until %v: median %v, p99 %v, longest %v", p.Now().Round(time.Second), waits[len(waits)/2], waits[len(waits)*99/100], waits[len(waits)-1])
	return waits
}

// Machines differ, and one that cannot carry an equal share must not be left with it.
func TestSlowServerIsGivenLess(t *testing.T) {
	p := atPeak(t, 0.5, time.Second)
	p.Servers[0].Limit(sim.Capacity{Messages: 2 * peakRate / peakServers * 3 / 4, Queue: time.Second})
	p.offer(20 * time.Second)
	waits := p.offer(2 * time.Second)
	p.Expect(waits[len(waits)*99/100] < 50*sim.Milli, "p99 is still %v", waits[len(waits)*99/100])
}

// The servers that remain are offered a twentieth more than they can carry. That once doubled the traffic, for good.
func TestOverloadAfterALostZoneIsBorneAndEndsWithItsCause(t *testing.T) {
	for name, queue := range map[string]time.Duration{"short queue": 20 * sim.Milli, "long queue": 100 * sim.Milli, "endless queue": time.Minute} {
		t.Run(name, func(t *testing.T) {
			p := atPeak(t, 0.7, queue)
			zone := sim.Where(p.Servers, func(m *sim.Machine) bool { return m.Index%p.Setup.Zones == 0 })
			scene.Each(zone, (*sim.Machine).PowerOff)
			p.offer(5 * time.Second)
			scene.Each(zone, (*sim.Machine).Start)
			p.offer(15 * time.Second)
			waits := p.offer(2 * time.Second)
			p.Expect(waits[len(waits)/2] < 10*sim.Milli, "the median wait is still %v", waits[len(waits)/2])
			p.Expect(p.Verdict() == nil, "%v", p.Verdict())
		})
	}
}
