package sickness

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// These scenarios are of the store's budget of dismissals; see journal/decisions/one-budget.md.

// stallBriefly makes a server stall often enough to be sick, and never for long enough to be silent. The least stall that counts may
// outlast the shortest lease, if a renewal was nearly due. So a briefer one comes first, which makes the server ask for a longer lease.
func (f *fleet) stallBriefly(m *sim.Machine) (cure func()) {
	next := 18 * sim.Milli
	return f.starve(m, 0.5, func() (length time.Duration) {
		length, next = next, 21*sim.Milli
		return length
	})
}

// Servers that share their hosts all have work at once when the store wakes, so some of them stall.
func TestPauseOfTheWholeStoreDismissesNoServer(t *testing.T) {
	for _, pause := range []time.Duration{300 * sim.Milli, 2 * time.Second, 5 * time.Second} {
		t.Run(pause.String(), func(t *testing.T) {
			f := newFleet(t, 12, light)
			scene.Each(f.Members, (*sim.Machine).Pause)
			f.Run(pause)
			scene.Each(f.Members, (*sim.Machine).Resume)
			for _, m := range sim.Shuffled(f.Rand, f.Servers)[:3] {
				f.After(600*sim.Milli, f.starve(m, 0.5, func() time.Duration { return 21 * sim.Milli }))
			}
			f.Run(5 * time.Second)
			f.expectNoFailover()
		})
	}
}

func TestQuietServersThatFallSickBeyondTheBudgetHandTheirGroupsOver(t *testing.T) {
	f := newFleet(t, 12, light)
	sick := sim.Shuffled(f.Rand, f.Servers)[:5]
	before := map[*sim.Machine]ids.Incarnation{}
	for _, m := range f.Servers {
		before[m] = f.Catalog().Servers[m.Address].Incarnation
	}
	for _, m := range sick {
		f.stallBriefly(m)
		f.Run(time.Second)
	}
	dismissed := func(m *sim.Machine) bool { return f.Catalog().Servers[m.Address].Incarnation != before[m] }
	f.Run(time.Second) // The fourth has not used up its time for that.
	f.Expect(len(sim.Where(f.Servers, dismissed)) == ids.GroupSize, "%v were dismissed", sim.Where(f.Servers, dismissed))
	f.Expect(!f.inUse(sick[3]), "the fourth has not handed its groups over")
	f.Run(time.Second)
	f.Expect(len(sim.Where(f.Servers, dismissed)) == len(sim.Where(sick[:4], dismissed)), "%v were dismissed", sim.Where(f.Servers, dismissed))
	f.Expect(len(sim.Where(sick, f.inUse)) == 0, "%v are sick, and still in use", sim.Where(sick, f.inUse))
}

// A paused balancer hands nothing over, and stops no failover.
func TestSickServersBeyondTheBudgetLoseTheirGroupsThoughTheBalancerIsPaused(t *testing.T) {
	for name, c := range map[string]struct {
		sicken func(*fleet, []*sim.Machine)
		within time.Duration
	}{
		"stalls": {func(f *fleet, sick []*sim.Machine) {
			scene.Each(sick, func(m *sim.Machine) { f.stallBriefly(m) })
		}, 6 * time.Second},
		"a slow path": {func(f *fleet, sick []*sim.Machine) {
			f.DisturbBoth(sick, f.Members, sim.Noise{Lag: 28 * sim.Milli})
		}, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 12, light)
			f.Perform(catalog.Operation{Kind: catalog.Pause})
			sick := sim.Shuffled(f.Rand, f.Servers)[:5]
			c.sicken(f, sick)
			f.Run(c.within)
			f.Expect(len(sim.Where(sick, f.inUse)) == 0, "%v are sick, and still in use", sim.Where(sick, f.inUse))
		})
	}
}
