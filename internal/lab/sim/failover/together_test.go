package failover

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// These scenarios are of telling lost servers from overloaded ones; see journal/decisions/quick-failover.md.

// newFleet has 18 servers under the shortest lease, and six members.
func newFleet(t *testing.T) scene.Scenario {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), scene.WithGroups(36), func(s *sim.Setup) { s.Servers, s.Members = 18, 6 })
	s.UntilLeasesAreShortest()
	return s
}

func firstZone(s scene.Scenario) []*sim.Machine {
	return sim.Where(s.Servers, func(m *sim.Machine) bool { return m.Index%s.Setup.Zones == 0 })
}

// replacedWithin waits until some servers lead nothing, and the others know of all the groups.
func replacedWithin(s scene.Scenario, limit time.Duration, lost ...*sim.Machine) bool {
	return s.Await(limit, func() bool {
		led := 0
		for _, m := range s.Servers {
			if m.Running() && !slices.Contains(lost, m) {
				led += m.Process.(*sim.TimestampServer).Primaries()
			}
		}
		return led == s.Setup.Groups
	})
}

// hangUp closes a server's connections to the members.
func hangUp(s scene.Scenario, server *sim.Machine) {
	for _, m := range s.Members {
		m.Perform(func(now clock.Instant) { m.Member().NoteHangUp(now, server.Address) })
	}
}

func TestZoneThatIsLostWithTheLeaderIsReplacedQuickly(t *testing.T) {
	for name, fail := range map[string]func(*sim.Machine){"without power": (*sim.Machine).PowerOff, "paused": (*sim.Machine).Pause} {
		t.Run(name, func(t *testing.T) {
			s := newFleet(t)
			zone, before := firstZone(s), s.Catalog().History.Failovers
			scene.Each(slices.Concat(zone, []*sim.Machine{s.Leader(), s.Follower()}), fail)
			s.Expect(replacedWithin(s, 180*sim.Milli, zone...), "some groups have no successor yet")
			s.Run(2 * time.Second)
			failovers := int(s.Catalog().History.Failovers - before)
			s.Expect(failovers == len(zone), "%d servers were lost, and %d dismissed", len(zone), failovers)
			s.Served()
		})
	}
}

func TestServersThatStopOneJustAfterAnotherAreReplacedQuickly(t *testing.T) {
	s := newFleet(t)
	for _, m := range firstZone(s) {
		m.Pause()
		s.Run(15 * sim.Milli)
	}
	s.Expect(replacedWithin(s, 150*sim.Milli, firstZone(s)...), "some groups have no successor yet")
}

func TestBriefStallOfAZoneCostsNoFailover(t *testing.T) {
	s := newFleet(t)
	scene.Each(firstZone(s), (*sim.Machine).Pause)
	s.After(90*sim.Milli, func() { scene.Each(firstZone(s), (*sim.Machine).Resume) })
	s.Undisturbed(time.Second, time.Second)
}

func TestSilenceOfManyServersIsBorneAfterSignsOfAnOverload(t *testing.T) {
	for name, troubled := range map[string]func(scene.Scenario) []*sim.Machine{
		"they lost grants first": firstZone,
		"the others lose grants": func(s scene.Scenario) []*sim.Machine {
			return sim.Where(s.Servers, func(m *sim.Machine) bool { return !slices.Contains(firstZone(s), m) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFleet(t)
			s.Disturb(s.Members, troubled(s), sim.Noise{Loss: 0.5})
			s.Run(time.Second)
			before := s.Catalog().History.Failovers
			scene.Each(firstZone(s), (*sim.Machine).Pause)
			s.Run(600 * sim.Milli)
			s.Expect(s.Catalog().History.Failovers == before, "%d servers were dismissed", s.Catalog().History.Failovers-before)
		})
	}
}

// Patience would have kept none of these servers, so none is a reason for it.
func TestFailoversOfServersThatPauseForLongStayQuick(t *testing.T) {
	s := newFleet(t)
	for _, m := range s.Servers[:6] {
		m.Pause()
		s.Expect(replacedWithin(s, 50*sim.Milli, m), "%v has no successor yet", m)
		s.Run(time.Second)
		m.Resume()
		s.Run(500 * sim.Milli)
	}
}

func TestServerThatHangsUpIsReplacedBeforeItsLeaseHasRunOut(t *testing.T) {
	s := newFleet(t)
	dead := s.Primary(1)
	dead.Kill()
	hangUp(s, dead)
	s.Expect(replacedWithin(s, lease.Min*3/4, dead), "it has no successor yet")
	s.Served()
}

func TestServerThatHangsUpAndRenewsOnKeepsItsGroupsAndItsLease(t *testing.T) {
	s := newFleet(t)
	server := s.Primary(1)
	hangUp(s, server)
	s.After(lease.Min, server.Pause)
	s.After(lease.Min*3/2, server.Resume)
	s.Undisturbed(time.Second, time.Second)
}

// slowDown delays all that some servers receive by 50 ms. A sudden delay of their renewals would count as a silence.
func slowDown(s scene.Scenario, servers ...*sim.Machine) (heal func()) {
	return s.Disturb(s.Others(servers...), servers, sim.Noise{Lag: 50 * sim.Milli})
}

func TestPrimaryOnASteadilySlowLinkIsReplacedAndGivenNothingUntilItMends(t *testing.T) {
	for name, servers := range map[string]int{"three servers": 3, "twelve": 12} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), scene.WithGroups(36), func(s *sim.Setup) { s.Servers = servers })
			withBalancer(s)
			slow := s.Primary(1)
			leads := func() bool { return s.Catalog().Leads(slow.Address) > 0 }
			heal := slowDown(s, slow)
			s.Expect(replacedWithin(s, time.Second, slow), "it still leads groups")
			s.Expect(!s.Await(15*time.Second, leads), "it leads groups again")
			heal()
			s.Expect(s.Await(12*time.Second, leads), "it is still given nothing")
		})
	}
}

func TestSlowLinkCostsNoFailoverIfItIsBriefOrUsual(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
	s.UntilLeasesAreShortest()
	slowDown(s, s.Servers...)
	s.Undisturbed(3*time.Second, time.Second)
	s.After(300*sim.Milli, slowDown(s, s.Primary(1)))
	s.Undisturbed(3*time.Second, time.Second)
}
