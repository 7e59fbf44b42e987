package sickness

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// oneSickMember also demands that no server be blamed for it.
func oneSickMember(t *testing.T, choose func(*fleet) *sim.Machine, changes ...func(*sim.Setup)) {
	for name, sicken := range map[string]sickness{"throttled": throttled, "in bursts": bursts(0.1)} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t, 6, busy, changes...)
			sicken(f, choose(f))
			f.endure(6 * time.Second)
			f.expectNoFailover()
		})
	}
}

func TestSickFollowerCostsLittle(t *testing.T) { oneSickMember(t, (*fleet).Follower) }

func TestSickLeaderCostsLittle(t *testing.T) { oneSickMember(t, (*fleet).Leader) }

func TestSickGathererCostsLittle(t *testing.T) {
	oneSickMember(t, func(f *fleet) *sim.Machine { return f.GathererOf(f.Clients[0], 1) }, scene.WithGathering)
}

// Callers need the leader only when something must change.
func TestServerThatDiesUnderASickLeaderCostsLittle(t *testing.T) {
	f := newFleet(t, 6, busy)
	throttled(f, f.Leader())
	f.Run(3 * time.Second)
	sim.Pick(f.Rand, f.Servers...).PowerOff()
	f.endure(4 * time.Second)
}
