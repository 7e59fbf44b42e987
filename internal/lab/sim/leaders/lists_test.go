package leaders

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The list takes 18 s to cross. The judge holds every timestamp meanwhile to the promised lag.
func TestFailoverPassesALongListOnThinLinks(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), func(s *sim.Setup) { s.CompactBytes = 0 })
	narrowLinks(s, lossyRate/5)
	s.Run(time.Second)
	leader, before := s.Leader(), s.Catalog().Owners.Len()
	s.Begin(createRandom(s, 100_000))
	s.Run(2 * time.Second)
	s.Primary(2).PowerOff()
	s.Get(s.Clients[0], 2)
	s.ExpectRealTime()
	s.Expect(s.Leader() == leader && s.Catalog().Owners.Len() == before, "the failover needed an election, or the command's end")
}

func TestRaisesAndAFailoverPassALongListOnThinLinks(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), func(s *sim.Setup) { s.CompactBytes = 0 })
	narrowLinks(s, lossyRate/5)
	s.Run(time.Second)
	before := s.Catalog().Owners.Len()
	s.Begin(createRandom(s, 100_000))
	expectSteadyLeader(s, 8*time.Second)
	s.ExpectRealTime()
	s.Expect(len(s.Catalog().List.Tenants) > 0 && s.Catalog().Owners.Len() == before, "the list is not on its way")
	s.Primary(2).PowerOff()
	s.Get(s.Clients[0], 2)
}

func TestLongListTakesEffectWholeThroughTheStoresFailures(t *testing.T) {
	for name, fail := range map[string]func(scene.Scenario){
		"the leader dies":    func(s scene.Scenario) { s.Leader().PowerOff() },
		"the store restarts": scene.Scenario.RestartStore,
	} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t, func(s *sim.Setup) { s.CompactBytes = 0 })
			before, create := s.Catalog().Owners.Len(), s.Named(createRandom(s, 30_000))
			s.Begin(create)
			s.Until("a part of the list", func() bool { return len(s.Catalog().List.Tenants) > 0 })
			fail(s)
			s.Run(3 * time.Second)
			s.Expect(s.Catalog().Owners.Len() == before, "a part of the command has taken effect")
			s.Perform(create)
			s.Expect(s.Catalog().Owners.Len() == before+len(create.Tenants), "the repeat has made %d tenants", s.Catalog().Owners.Len()-before)
		})
	}
}
