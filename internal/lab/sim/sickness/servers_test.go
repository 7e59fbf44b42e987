package sickness

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// oneSickServer lasts long enough for a server that is given groups again to show.
func oneSickServer(t *testing.T, load float64, sicken sickness) {
	f := newFleet(t, 6, load)
	sicken(f, sim.Pick(f.Rand, f.Servers...))
	if load == light {
		f.endure(45 * time.Second)
	} else {
		f.endure(12 * time.Second)
	}
}

func TestBusyServerThatIsThrottledCostsLittle(t *testing.T) { oneSickServer(t, busy, throttled) }

func TestBusyServerThatLosesHalfItsTimeInBurstsCostsLittle(t *testing.T) {
	oneSickServer(t, busy, bursts(0.5))
}

func TestBusyServerThatLosesMostOfItsTimeInBurstsCostsLittle(t *testing.T) {
	oneSickServer(t, busy, bursts(0.1))
}

func TestBusyServerThatIsStarvedEvenlyCostsLittle(t *testing.T) {
	oneSickServer(t, busy, evenly(0.33))
}

func TestBusyServerBehindANarrowLinkCostsLittle(t *testing.T) {
	if knownbug.Expect(t, tooLong+"|"+notNormal) {
		return
	}
	oneSickServer(t, busy, narrowLink)
}

func TestQuietServerThatIsThrottledCostsLittle(t *testing.T) { oneSickServer(t, light, throttled) }

func TestQuietServerThatLosesHalfItsTimeInBurstsCostsLittle(t *testing.T) {
	oneSickServer(t, light, bursts(0.5))
}

// The four others are left at three quarters of their capacity.
func TestTwoSickServersCostLittle(t *testing.T) {
	if knownbug.Expect(t, tooLong) {
		return
	}
	f := newFleet(t, 6, 0.5)
	sick := sim.Shuffled(f.Rand, f.Servers)
	bursts(0.5)(f, sick[0])
	bursts(0.25)(f, sick[1])
	f.endure(12 * time.Second)
}

func TestSixthOfTheFleetFallingSickAtOnceCostsLittle(t *testing.T) {
	if knownbug.Expect(t, tooLong) {
		return
	}
	f := newFleet(t, 18, busy)
	sick := sim.Shuffled(f.Rand, f.Servers)
	for i, sicken := range []sickness{throttled, bursts(0.5), bursts(0.1)} {
		sicken(f, sick[i])
	}
	f.endure(5 * time.Second)
}

// The five healthy survivors are left at under three quarters of their capacity.
func TestZoneLostBesideASickSurvivorCostsLittle(t *testing.T) {
	if knownbug.Expect(t, tooLong+"|"+notNormal) {
		return
	}
	f := newFleet(t, 9, 0.4)
	inLostZone := func(m *sim.Machine) bool { return m.Index%f.Setup.Zones == 1 }
	throttled(f, sim.Pick(f.Rand, sim.Where(f.Servers, func(m *sim.Machine) bool { return !inLostZone(m) })...))
	scene.Each(sim.Where(f.Servers, inLostZone), (*sim.Machine).PowerOff)
	scene.Each(sim.Where(f.Members, inLostZone), (*sim.Machine).PowerOff)
	f.endure(8 * time.Second)
}

func TestServerThatHasRecoveredIsUsedAgain(t *testing.T) {
	for name, sicken := range map[string]sickness{"throttled": throttled, "starved evenly": evenly(0.2)} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 4, 0.4)
			m := sim.Pick(f.Rand, f.Servers...)
			cure := sicken(f, m)
			f.Run(5 * time.Second)
			f.Expect(!f.inUse(m), "it still leads %d groups", f.Catalog().Leads(m.Address))
			cure()
			cured := f.Now()
			f.expectInUse(time.Minute, m)
			f.Run(2 * time.Second)
			f.expectNoneOver(longestWait, cured, f.Now())
		})
	}
}

// A busy neighbour moves on within seconds. If each of its victims stayed idle, the rest would soon be overloaded.
func TestSicknessThatMovesFromServerToServerLeavesNoneIdle(t *testing.T) {
	const stay = 8 * time.Second
	f := newFleet(t, 6, 0.5)
	servers := sim.Shuffled(f.Rand, f.Servers)
	for _, m := range servers[:3] {
		cure := evenly(0.2)(f, m)
		f.Run(stay)
		cure()
		f.expectNormal(f.Now()-time.Second, f.Now())
	}
	f.expectInUse(0, servers[0])
}
