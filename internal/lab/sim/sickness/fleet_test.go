package sickness

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// What a sick machine may cost.
const (
	longestWait = 300 * sim.Milli
	// Waits are normal again this soon after a machine falls sick.
	settling = 2 * time.Second
	// Waits are normal if no second has a p99 over this, which is some three times that of a busy, healthy fleet.
	normalWait = 20 * sim.Milli
)

// How a scenario says that it has cost more.
const tooLong, notNormal = "a call waited too long", "waits are not normal"

const (
	capacity   = 1500            // Packets a second, of a healthy server.
	socketRoom = 500 * sim.Milli // The longest queue that its socket holds.

	// The shares of that capacity which clients ask for.
	busy, light = 0.55, 0.05

	clientsPerServer, tenantsPerClient = 50, 10
)

// fleet is a cluster with default settings, whose servers have a limited capacity. Its clients ask throughout, whether
// or not they are answered, and some tenants are far busier than the rest.
type fleet struct {
	scene.Scenario
	load  float64     // As a share of all servers' capacity.
	calls []*sim.Call // In the order in which they were made.

	firstDeadline time.Duration // If set, callers give up after this long, once; see callTwice.
}

func newFleet(t *testing.T, servers int, load float64, changes ...func(*sim.Setup)) *fleet {
	t.Parallel()
	setup := sim.Setup{
		Size: sim.Size{Servers: servers, Groups: 16 * servers, Tenants: 300 * servers, Clients: clientsPerServer * servers},
		Seed: *scene.ScenarioSeed, Members: 4, Zones: 3, Latency: sim.Milli / 2, Sync: sim.Milli, HangUps: true,
	}
	for _, change := range changes {
		change(&setup)
	}
	f := &fleet{Scenario: scene.Scenario{World: sim.NewWorld(setup), T: t}, load: load}
	t.Cleanup(func() {
		if err := f.Verdict(); err != nil {
			t.Error(err)
		}
	})
	f.Form()
	f.Run(20 * time.Second) // New groups are not moved at first.
	f.startAsking()
	f.Run(time.Second)
	for _, m := range f.Servers {
		f.leave(m, 1)
	}
	f.Run(2 * time.Second)
	f.expectNormal(f.Now()-time.Second, f.Now())
	return f
}

func (f *fleet) startAsking() {
	popular := rand.NewZipf(f.Rand, 1.01, 20, uint64(f.Setup.Tenants-1))
	tenants := make([][tenantsPerClient]ids.TenantID, len(f.Clients))
	for i, client := range f.Clients {
		for j := range tenants[i] {
			tenants[i][j] = ids.TenantID(1 + popular.Uint64())
			client.Call(tenants[i][j], 1, sim.RecoveryLimit)
		}
	}
	var ask func()
	ask = func() {
		i := f.Rand.IntN(len(tenants))
		tenant := sim.Pick(f.Rand, tenants[i][:]...)
		if f.firstDeadline > 0 {
			f.callTwice(f.Clients[i], tenant)
		} else {
			f.calls = append(f.calls, f.Clients[i].Call(tenant, 1, sim.RecoveryLimit))
		}
		rate := f.load * capacity * float64(len(f.Servers))
		f.After(time.Duration(f.Rand.ExpFloat64()*float64(time.Second)/rate), ask)
	}
	ask()
}

// waits returns, sorted, those of the calls that were made in a span of time. It lets them end first, and all must be served.
func (f *fleet) waits(from, until time.Duration) (waits []time.Duration) {
	f.T.Helper()
	for _, call := range f.calls {
		if call.Due < from || call.Due >= until {
			continue
		}
		for !call.Ended {
			f.Run(10 * sim.Milli)
		}
		if call.Outcome != history.Issued {
			f.T.Fatalf("not served: %v", call.Call)
		}
		waits = append(waits, call.Wait())
	}
	slices.Sort(waits)
	return waits
}

// expectNormal demands normal waits in every second of a span of time.
func (f *fleet) expectNormal(from, until time.Duration) {
	f.T.Helper()
	var worst, at time.Duration
	for second := from; second < until; second += time.Second {
		waits := f.waits(second, second+time.Second)
		if p99 := waits[len(waits)*99/100]; p99 > worst {
			worst, at = p99, second
		}
	}
	f.T.Logf("from %v to %v, the worst second's p99 is %v", from.Round(sim.Milli), until.Round(sim.Milli), worst.Round(sim.Milli))
	if worst > normalWait {
		f.T.Errorf(notNormal+": p99 is %v in the second from %v", worst.Round(sim.Milli), at.Round(sim.Milli))
	}
}

// expectNoneOver demands that no call of a span of time waited for longer than a limit.
func (f *fleet) expectNoneOver(limit, from, until time.Duration) {
	f.T.Helper()
	longest := slices.Max(f.waits(from, until))
	f.T.Logf("from %v to %v, the longest wait is %v", from.Round(sim.Milli), until.Round(sim.Milli), longest.Round(sim.Milli))
	if longest > limit {
		f.T.Errorf(tooLong+": %v", longest.Round(sim.Milli))
	}
}

// endure lets time pass after machines have fallen sick, and demands that it cost callers no more than it may.
func (f *fleet) endure(d time.Duration) {
	f.T.Helper()
	began := f.Now()
	f.Run(d)
	f.expectNoneOver(longestWait, began, began+d)
	f.expectNormal(began+settling, began+d)
}

// expectNoFailover demands that no server has ever been taken for dead while it led groups.
func (f *fleet) expectNoFailover() {
	f.T.Helper()
	if n := f.Catalog().History.Failovers; n > 0 {
		f.T.Errorf("healthy servers were dismissed: %d failovers", n)
	}
}

// inUse reports whether a server leads at least half of an even share of the groups.
func (f *fleet) inUse(m *sim.Machine) bool {
	return 2*f.Catalog().Leads(m.Address)*len(f.Servers) >= f.Setup.Groups
}

// expectInUse demands that some servers all be in use within a time.
func (f *fleet) expectInUse(within time.Duration, servers ...*sim.Machine) {
	f.T.Helper()
	idle := func(m *sim.Machine) bool { return !f.inUse(m) }
	began := f.Now()
	for slices.ContainsFunc(servers, idle) {
		f.Expect(f.Now() < began+within, "not used again after %v: %v", within, sim.Where(servers, idle))
		f.Run(100 * sim.Milli)
	}
	f.T.Logf("in use after %v", f.Now()-began)
}
