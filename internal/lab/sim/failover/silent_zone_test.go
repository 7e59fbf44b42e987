package failover

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// These scenarios are of a zone that falls silent with its members; see journal/decisions/silent-zone.md.

func twoFollowers(s scene.Scenario) []*sim.Machine {
	return sim.Shuffled(s.Rand, sim.Where(s.Members, func(m *sim.Machine) bool { return m != s.Leader() }))[:2]
}

func TestZoneThatFallsSilentWithItsMembersCostsUnderATenthOfASecond(t *testing.T) {
	for name, members := range map[string]func(scene.Scenario) []*sim.Machine{
		"with the leader": func(s scene.Scenario) []*sim.Machine { return []*sim.Machine{s.Leader(), s.Follower()} },
		"without":         twoFollowers,
	} {
		t.Run(name, func(t *testing.T) {
			s := newCalledFleet(t)
			expectWaitsUnder(s, 115*sim.Milli, (*sim.Machine).Pause, slices.Concat(firstZone(s), members(s))...)
		})
	}
}

func TestBriefStallOfAZoneAndItsMembersCostsNoFailover(t *testing.T) {
	s := newFleet(t)
	zone := slices.Concat(firstZone(s), twoFollowers(s))
	scene.Each(zone, (*sim.Machine).Pause)
	s.After(lease.Min*3/2, func() { scene.Each(zone, (*sim.Machine).Resume) })
	s.Undisturbed(time.Second, time.Second)
}

func TestMemberThatWasLostEarlierHastensNoFailoverOfAZone(t *testing.T) {
	s := newFleet(t)
	s.Follower().PowerOff()
	s.Run(time.Second)
	scene.Each(firstZone(s), (*sim.Machine).Pause)
	s.After(90*sim.Milli, func() { scene.Each(firstZone(s), (*sim.Machine).Resume) })
	s.Undisturbed(time.Second, time.Second)
}

// Machines that are short of CPU stall at the same moment now and then, in any zone.
func TestStallOfAMemberAndOfServersInSeveralZonesCostsNoFailover(t *testing.T) {
	s := newFleet(t)
	stalled := slices.Concat(s.Servers[:6], twoFollowers(s))
	scene.Each(stalled, (*sim.Machine).Pause)
	s.After(90*sim.Milli, func() { scene.Each(stalled, (*sim.Machine).Resume) })
	s.Undisturbed(time.Second, time.Second)
}
