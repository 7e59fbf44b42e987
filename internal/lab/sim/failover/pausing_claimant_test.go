package failover

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestOnlyServerInReachServesThoughItKeepsPausing(t *testing.T) {
	s := scene.NewStory(t)
	client, near := s.Clients[0], s.Primary(2)
	s.Get(client, 2)
	s.Cut([]*sim.Machine{client, near}, sim.Where(s.Servers, func(m *sim.Machine) bool { return m != near }))
	s.Stutter(300*sim.Milli, 500*sim.Milli, near)
	s.Run(2 * time.Second)
	s.ExpectServed(client, 2)
}

// Each pause costs it the group, and the longer ones also its lease and its incarnation.
func TestOnlyServerInReachServesAgainAndAgainHoweverLongItsPausesAre(t *testing.T) {
	for _, pause := range []time.Duration{300 * sim.Milli, 500 * sim.Milli, 800 * sim.Milli, time.Second, 1500 * sim.Milli} {
		t.Run(pause.String(), func(t *testing.T) {
			s := scene.NewStory(t)
			client, near := s.Clients[0], s.Primary(2)
			s.Get(client, 2)
			s.Cut([]*sim.Machine{client, near}, sim.Where(s.Servers, func(m *sim.Machine) bool { return m != near }))
			s.Stutter(pause, pause*6/5, near)
			for range 8 {
				s.Run(s.Between(sim.Milli, 3*time.Second))
				s.ExpectServed(client, 2)
			}
		})
	}
}

func TestOnlyServerInReachStaysInItsGroupThoughItKeepsFailing(t *testing.T) {
	s := scene.NewStory(t, func(setup *sim.Setup) { setup.Servers = 5 })
	client, near := s.Clients[0], s.Primary(2)
	s.Get(client, 2)
	s.Cut([]*sim.Machine{client, near}, sim.Where(s.Servers, func(m *sim.Machine) bool { return m != near }))
	s.Stutter(300*sim.Milli, 500*sim.Milli, near)
	for range 12 {
		s.Run(time.Second)
		s.Expect(slices.Contains(s.Group(2).Members, near.Address), "%v has left the group", near)
		s.ExpectServed(client, 2)
	}
}
