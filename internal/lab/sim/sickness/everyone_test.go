package sickness

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
)

// No server is better than another then, so callers must wait for the stalls. A call needs its server and a majority of the
// members to run in turn, which takes a few of them. The CPU that is left is enough for the load.
func TestAllMachinesStarvedAtOnceCostOnlyTheirStalls(t *testing.T) {
	if knownbug.Expect(t, tooLong) {
		return
	}
	f := newFleet(t, 6, 0.3)
	var cures []func()
	for _, m := range slices.Concat(f.Servers, f.Members) {
		cures = append(cures, bursts(0.5)(f, m))
	}
	began := f.Now()
	f.Run(8 * time.Second)
	for _, cure := range cures {
		cure()
	}
	cured := f.Now()
	f.Run(settling + 2*time.Second)
	f.expectNoneOver(time.Second, began, f.Now())
	f.expectNormal(cured+settling, cured+settling+2*time.Second)
}

// overload asks healthy servers for 130% of their capacity for 5 s, and then for the usual load for 4 s.
func overload(t *testing.T) (f *fleet, began, ended time.Duration) {
	f = newFleet(t, 6, busy)
	began = f.Now()
	f.load = 1.3
	f.Run(5 * time.Second)
	f.load = busy
	ended = f.Now()
	f.Run(4 * time.Second)
	return f, began, ended
}

func TestOverloadOfHealthyServersDismissesNoneAndEndsWithItsCause(t *testing.T) {
	f, _, ended := overload(t)
	f.expectNoFailover()
	f.expectNormal(ended+time.Second, ended+4*time.Second)
}

func TestOverloadOfHealthyServersKeepsWaitsShort(t *testing.T) {
	if knownbug.Expect(t, tooLong) {
		return
	}
	f, began, _ := overload(t)
	f.expectNoneOver(600*time.Millisecond, began, f.Now())
}

// Under a CPU quota, an overload makes a server stall, and the first to do so is no worse than the rest. One has room, as is
// usual under uneven load.
func TestServerThatAnOverloadMakesStallIsNotDismissed(t *testing.T) {
	for name, stalls := range map[string]struct {
		count  int
		length time.Duration
	}{"often": {20, 24 * time.Millisecond}, "once for long": {1, 150 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 6, busy)
			servers := sim.Shuffled(f.Rand, f.Servers)
			f.leave(servers[0], 3)
			f.load = 1.3
			f.Run(time.Second)
			for range stalls.count {
				servers[1].Pause()
				f.Run(stalls.length)
				servers[1].Resume()
				f.Run(stalls.length)
			}
			f.load = busy
			f.Run(4 * time.Second)
			f.expectNoFailover()
		})
	}
}

// Healthy machines stall too, though seldom and briefly.
func TestLongCalmHasNoFailover(t *testing.T) {
	f := newFleet(t, 4, 0.25)
	began := f.Now()
	machines := slices.Concat(f.Servers, f.Members)
	for f.Now() < began+time.Minute {
		m := machines[f.Rand.IntN(len(machines))]
		m.Pause()
		f.Run(f.Between(time.Millisecond, 8*time.Millisecond))
		m.Resume()
		f.Run(f.About(100 * time.Millisecond))
	}
	f.expectNoFailover()
	f.expectNoneOver(100*time.Millisecond, began, f.Now())
	f.expectInUse(0, f.Servers...)
}
