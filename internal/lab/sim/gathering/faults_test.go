package gathering

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func gathered(m *msg.Message) bool { return m != nil && m.Gathered() }

// The lease is the longest, so routine rounds are 100 ms apart, and hide nothing.
func TestFailedGathererCostsOneCallAFewMilliseconds(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(scene.Scenario, *sim.Machine){
		"dead":   func(_ scene.Scenario, m *sim.Machine) { m.PowerOff() },
		"paused": func(_ scene.Scenario, m *sim.Machine) { m.Pause() },
		"its bundles are lost": func(s scene.Scenario, m *sim.Machine) {
			s.Disturb([]*sim.Machine{m}, s.Members, sim.Noise{Loss: 1, Only: gathered})
		},
		"its bundles are slow": func(s scene.Scenario, m *sim.Machine) {
			s.Disturb([]*sim.Machine{m}, s.Members, sim.Noise{Lag: 8 * sim.Milli, Only: gathered})
		},
		"no member's offers arrive": func(s scene.Scenario, _ *sim.Machine) {
			s.Disturb(s.Servers, s.Members, sim.Noise{Loss: 1, Only: gathered})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithGathering, scene.WithLease(lease.Max))
			client := s.NewClient()
			fail(s, s.GathererOf(client, 2))
			var lost time.Duration
			const length = 3 * time.Second
			for end := s.Now() + length; s.Now() < end; {
				call := client.Call(2, 1, sim.RecoveryLimit)
				s.Until("the call ends", func() bool { return call.Ended })
				s.Expect(call.Wait() < 20*sim.Milli, "a caller waited %v", call.Wait())
				if call.Wait() > 5*sim.Milli {
					lost += call.Wait()
				}
			}
			s.Expect(lost < length/10, "slow calls took %v of %v", lost, length)
		})
	}
}

func TestRoundsAreGatheredAgainAfterTheirGathererIsReplaced(t *testing.T) {
	s := scene.NewScenario(t, scene.WithGathering)
	client := s.NewClient()
	old := s.GathererOf(client, 2)
	s.Replace(old)
	s.Run(2 * time.Second)
	s.Expect(s.GathererOf(client, 2) != old, "offers still go to a former member")

	s.Disturb(s.Stores, s.Servers, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return m != nil && m.Grant != nil }})
	s.Get(client, 2) // Receipts alone confirm it.
}

// The primary and its gatherer are frozen together with their clocks, so both believe in the lease when they wake.
func TestFrozenPrimaryAndItsGathererSendNothingBack(t *testing.T) {
	s := scene.NewOrderScenario(t, scene.WithGathering)
	old, client := s.Primary(2), s.NewClient()
	frozen := []*sim.Machine{old, s.GathererOf(client, 2)}
	scene.Each(frozen, (*sim.Machine).Freeze)
	rest := s.Others(old, frozen[1], client)
	heal := s.Disturb(rest, append(frozen, client), sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return !gathered(m) }})
	s.FailOver(2, old)
	s.Get(s.Clients[0], 2)

	scene.Each(frozen, (*sim.Machine).Resume)
	s.After(time.Second, heal)
	s.Get(client, 2)
}

// No clock helps, and the values are more than the margin that every successor adds to its floor.
func TestSuccessorStartsAboveWhatOnlyAGatheredRoundConfirmed(t *testing.T) {
	s := scene.NewOrderScenario(t, scene.WithGathering)
	old, client := s.Primary(2), s.NewClient()
	s.GathererOf(client, 2)
	s.Disturb([]*sim.Machine{old}, s.Members, sim.Noise{Loss: 1, Only: func(m *msg.Message) bool { return !gathered(m) }})
	for range 20 {
		call := client.Call(2, 4096, sim.RecoveryLimit)
		s.Until("the call ends", func() bool { return call.Ended })
	}
	s.Expect(s.Primary(2) == old, "the primary was replaced first, so this test proves nothing")
	old.Kill()
	s.Get(client, 2)
}
