package overload

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// changesOfPrimary plays a scenario for each way in which the limited tenant can get another primary.
func changesOfPrimary(t *testing.T, play func(k *taker, change func())) {
	restartStranger := func(s scene.Scenario) *sim.Machine {
		members := s.Catalog().GroupOf(limitedTenant).Members
		stranger := sim.Where(s.Servers, func(m *sim.Machine) bool { return !slices.Contains(members, m.Address) })[0]
		stranger.Kill()
		stranger.Start()
		s.Run(3 * time.Second)
		return stranger
	}
	for name, change := range map[string]func(scene.Scenario){
		"failover": func(s scene.Scenario) { s.Primary(limitedTenant).Kill() },
		"handover to a restarted server": func(s scene.Scenario) {
			s.Perform(scene.Handover(s.Catalog().GroupOf(limitedTenant).ID, restartStranger(s)))
		},
		"move to a restarted server's group": func(s scene.Scenario) {
			other := s.Catalog().GroupOf(1).ID
			if other == s.Catalog().GroupOf(limitedTenant).ID {
				other = s.Catalog().GroupOf(2).ID
			}
			s.Perform(scene.Handover(other, restartStranger(s)))
			s.Perform(scene.Move(other, limitedTenant))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t, func(s *sim.Setup) { s.Servers = 5 })
			createLimited(s, 100)
			play(&taker{Scenario: s}, func() {
				before := s.Primary(limitedTenant)
				change(s)
				s.Until("the tenant has another primary", func() bool { now := s.Primary(limitedTenant); return now != nil && now != before })
			})
		})
	}
}

// takeAll has some callers ask for ten values again and again.
func (k *taker) takeAll() {
	for range 50 {
		var again func()
		again = func() { k.call(k.Clients[0], 10, sim.RecoveryLimit, false, again) }
		again()
	}
}

func TestLimitHoldsWhenItsTenantGetsAnotherPrimary(t *testing.T) {
	changesOfPrimary(t, func(k *taker, change func()) {
		began := k.Now()
		k.Run(time.Second) // The primary hears of the limit.
		k.takeAll()
		k.Run(20 * time.Second)
		change()
		k.Run(5 * time.Second)
		allowed := int(100 * (k.Now() - began).Seconds())
		k.Expect(k.values < allowed+400, "the tenant got %d values, and its limit allowed %d", k.values, allowed)
	})
}

func TestSavingsFollowATenantToItsNextPrimary(t *testing.T) {
	changesOfPrimary(t, func(k *taker, change func()) {
		began := k.Now()
		k.Run(30 * time.Second)
		change()
		k.takeAll()
		k.Run(3 * time.Second)
		allowed := int(100 * (k.Now() - began).Seconds())
		k.Expect(k.values > allowed-400 && k.values < allowed+400, "the tenant got %d values, and its limit allowed %d", k.values, allowed)
	})
}

func TestLimitHoldsThoughTheStorePausesOrAnIdleTenantReturnsToItsRestartedPrimary(t *testing.T) {
	for name, fault := range map[string]func(scene.Scenario){
		"store": func(s scene.Scenario) {
			scene.Each(s.Members, (*sim.Machine).Pause)
			s.Run(2 * time.Second)
			scene.Each(s.Members, (*sim.Machine).Resume)
		},
		"primary": func(s scene.Scenario) {
			primary := s.Primary(limitedTenant)
			primary.Kill()
			s.Run(3 * time.Second)
			primary.Start()
			s.Run(3 * time.Second)
			s.Perform(scene.Handover(s.Catalog().GroupOf(limitedTenant).ID, primary))
		},
	} {
		t.Run(name, func(t *testing.T) {
			k := &taker{Scenario: scene.NewScenario(t)}
			createLimited(k.Scenario, 100)
			began := k.Now()
			k.Run(time.Second) // The primary hears of the limit.
			if name == "store" {
				k.takeAll()
			}
			k.Run(3 * time.Second)
			fault(k.Scenario)
			k.takeAll()
			k.Run(8 * time.Second)
			allowed := int(100 * (k.Now() - began).Seconds())
			k.Expect(k.values < allowed+400, "the tenant got %d values, and its limit allowed %d", k.values, allowed)
		})
	}
}
