package fleets

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// shape is the size of a fleet, of its load, and of its six members.
type shape struct {
	servers, callsPerSecond int
	cores                   float64
	lanes                   uint64
}

// fleet is a scenario whose callers keep to their rate however long they wait.
type fleet struct {
	scene.Scenario
	shape
	processors []*sim.Processor
	waiting    map[*sim.Call]bool
	waits      []time.Duration // Of the calls that have ended in this second.
}

// newFleet returns a fleet that has settled under its load.
func newFleet(t *testing.T, s shape) *fleet {
	if testing.Short() {
		t.Skip("hundreds of servers")
	}
	t.Parallel()
	w := sim.NewWorld(sim.Setup{
		Size: sim.Size{Servers: s.servers, Groups: 2 * s.servers, Tenants: 2 * s.servers, Clients: 20},
		Seed: *scene.ScenarioSeed, Members: 6, Zones: 3, Latency: sim.Milli / 4, Sync: 2 * sim.Milli,
		Lanes: s.lanes, Files: true, HangUps: true, Fallback: true,
	})
	f := &fleet{Scenario: scene.Scenario{World: w, T: t}, shape: s, waiting: map[*sim.Call]bool{}}
	t.Cleanup(func() {
		if err := f.Verdict(); err != nil {
			t.Error(err)
		}
	})
	f.Form()
	for _, m := range f.Members {
		f.processors = append(f.processors, m.GiveProcessor(100)) // Every link shakes hands anew.
	}
	f.keepCalling()
	f.Run(time.Second)
	for _, p := range f.processors {
		p.SetCores(s.cores)
	}
	f.second()
	f.second()
	return f
}

func (f *fleet) keepCalling() {
	call := sim.Pick(f.Rand, f.Clients...).Call(ids.TenantID(1+f.Rand.IntN(f.Setup.Tenants)), 1, sim.NoTimeout)
	f.waiting[call] = true
	call.Then = func(*sim.Call) {
		f.Expect(call.Outcome == history.Issued, "not served: %v", call.Call)
		delete(f.waiting, call)
		f.waits = append(f.waits, call.Wait())
	}
	f.After(time.Duration(f.Rand.ExpFloat64()*float64(time.Second))/time.Duration(f.callsPerSecond), f.keepCalling)
}

// second is what a fleet did in one.
type second struct {
	median, longest time.Duration      // Of the calls that ended.
	shares          map[string]float64 // Of the busiest member's time, for each kind of work.
}

func (f *fleet) second() (s second) {
	f.waits = nil
	for _, p := range f.processors {
		clear(p.Used)
	}
	f.Run(time.Second)
	if slices.Sort(f.waits); len(f.waits) > 0 {
		s.median, s.longest = f.waits[len(f.waits)/2], f.waits[len(f.waits)-1]
	}
	s.shares = map[string]float64{}
	for _, p := range f.processors {
		for kind, used := range p.Used {
			s.shares[kind] = max(s.shares[kind], used.Seconds()/f.cores)
		}
	}
	f.T.Logf("%d calls, %d live servers; %v", len(f.waits), f.live(), s)
	return s
}

func (s second) String() string {
	text := fmt.Sprintf("median %v, longest %v", s.median.Round(100*sim.Us), s.longest.Round(sim.Milli))
	for _, kind := range slices.SortedFunc(maps.Keys(s.shares), func(a, b string) int { return cmp.Compare(s.shares[b], s.shares[a]) }) {
		if s.shares[kind] >= 0.03 {
			text += fmt.Sprintf(", %s %.0f%%", kind, 100*s.shares[kind])
		}
	}
	return text
}

func (f *fleet) live() int {
	return len(f.Catalog().ServersWhere(func(s *view.Server) bool { return s.State == view.Live }))
}

// recoversFrom demands that within 10 s of a fault's end every server has registered, no caller still waits from before the last
// second, and the median wait is within twice what it was.
func (f *fleet) recoversFrom(fault func()) {
	usual := f.second()
	fault()
	for range sim.RecoveryLimit / time.Second {
		s := f.second()
		stale := slices.ContainsFunc(slices.Collect(maps.Keys(f.waiting)), func(c *sim.Call) bool { return c.Due < f.Now()-time.Second })
		if f.live() == f.servers && !stale && s.median <= 2*usual.median {
			return
		}
	}
	f.T.Errorf("the fleet has not recovered: %d servers are live, and %d calls wait", f.live(), len(f.waiting))
}

func (f *fleet) blackOut(machines []*sim.Machine) {
	scene.Each(machines, (*sim.Machine).Kill)
	f.Run(2 * time.Second)
	scene.Each(machines, (*sim.Machine).Start)
}
