package overload

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// halfBusy is a cluster with the shipped settings, in which every server has twice the capacity that its share of the load needs.
type halfBusy struct {
	scene.Scenario
	tenants []ids.TenantID // Each client's in turn.
	calls   []*sim.Call
	most    int // The most groups that one server has led.
}

const halfBusyCallsPerServer, halfBusyTenantsPerClient = 700, 40

func newHalfBusy(t *testing.T) *halfBusy {
	if testing.Short() {
		t.Skip("a long test")
	}
	t.Parallel()
	size := sim.Size{Servers: 18, Groups: 360, Tenants: 3600, Clients: 300}
	f := &halfBusy{Scenario: scene.Scenario{World: sim.NewWorld(sim.Setup{Size: size, Seed: *scene.ScenarioSeed, Members: 4, Zones: 3, Latency: sim.Milli / 2, Sync: sim.Milli}), T: t}}
	f.Form()
	for i := range size.Clients * halfBusyTenantsPerClient {
		f.tenants = append(f.tenants, ids.TenantID(1+f.Rand.IntN(size.Tenants)))
		f.Clients[i/halfBusyTenantsPerClient].Call(f.tenants[i], 1, sim.NoTimeout)
	}
	f.offer(3 * time.Second)

	messages := 0
	f.DisturbBoth(f.Servers, f.Others(f.Servers...), sim.Noise{Only: func(m *msg.Message) bool {
		if m == nil || m.Renew == nil && m.Grant == nil { // Those two use up no capacity.
			messages++
		}
		return false
	}})
	f.offer(time.Second)
	f.HealNetwork()
	for _, m := range f.Servers {
		m.Limit(sim.Capacity{Messages: 2 * messages / size.Servers, Queue: time.Second})
	}
	f.calls = nil
	f.offer(3 * time.Second)
	_, longest := f.lateSince(0)
	f.Expect(longest < 50*sim.Milli, "the fleet is not calm before any fault: a call waited %v", longest)
	return f
}

func (f *halfBusy) offer(d time.Duration) {
	gap := float64(time.Second) / float64(halfBusyCallsPerServer*len(f.Servers))
	for end := f.Now() + d; f.Now() < end; f.Run(time.Duration(f.Rand.ExpFloat64() * gap)) {
		i := f.Rand.IntN(len(f.tenants))
		f.calls = append(f.calls, f.Clients[i/halfBusyTenantsPerClient].Call(f.tenants[i], 1, sim.NoTimeout))
		f.most = max(f.most, f.Catalog().Leads(f.Servers[len(f.calls)%len(f.Servers)].Address))
	}
}

// lateSince counts the calls that have waited for over 10 s since a moment, and returns the longest such wait.
func (f *halfBusy) lateSince(moment time.Duration) (late int, longest time.Duration) {
	for _, call := range f.calls {
		end := f.Now()
		if call.Ended {
			end = call.Received
		}
		wait := end - max(call.Due, moment)
		if wait > sim.RecoveryLimit {
			late++
		}
		longest = max(longest, wait)
	}
	return late, longest
}

func (f *halfBusy) zone(n int) []*sim.Machine {
	return sim.Where(f.Servers, func(m *sim.Machine) bool { return m.Index%f.Setup.Zones == n })
}

// stall pauses some sets of servers for half a second, one set after another. Nothing fails afterwards.
func (f *halfBusy) stall(sets ...[]*sim.Machine) {
	for _, servers := range sets {
		scene.Each(servers, (*sim.Machine).Pause)
		f.offer(500 * sim.Milli)
		scene.Each(servers, (*sim.Machine).Resume)
		f.offer(2 * time.Second)
	}
	healed, failovers := f.Now(), f.Catalog().History.Failovers
	f.offer(sim.RecoveryLimit + 5*time.Second)
	late, longest := f.lateSince(healed)
	f.T.Logf("since the last fault: %d failovers, and a longest wait of %v; one server has led %d of %d groups",
		f.Catalog().History.Failovers-failovers, longest.Round(sim.Milli), f.most, f.Setup.Groups)
	f.Expect(f.Verdict() == nil, "%v", f.Verdict())
	f.Expect(f.most <= 3*f.Setup.Groups/len(f.Servers), "one server has led over three times its share of the groups")
	f.Expect(late == 0, "%d calls have waited for over 10 s since the last fault ended, and %d still wait",
		late, len(slices.DeleteFunc(f.calls, func(call *sim.Call) bool { return call.Ended })))
}

// The servers that take over are dismissed in turn, and their groups must not pile up on ever fewer successors.
func TestHalfBusyFleetRecoversFromABriefStallOfOneZone(t *testing.T) {
	f := newHalfBusy(t)
	f.stall(f.zone(0))
}

func TestHalfBusyFleetRecoversFromABriefStallOfEachZone(t *testing.T) {
	f := newHalfBusy(t)
	f.stall(f.zone(0), f.zone(1), f.zone(2))
}

func TestHalfBusyFleetRecoversFromABriefStallOfOneServer(t *testing.T) {
	f := newHalfBusy(t)
	f.stall(f.Servers[:1])
}
