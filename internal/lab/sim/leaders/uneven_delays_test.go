package leaders

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func datagram(m *msg.Message) bool { return m != nil && m.Urgent() }

func onALink(m *msg.Message) bool { return !datagram(m) }

// serveThrough demands service while the paths between processes have some noise, and a failover too.
func serveThrough(t *testing.T, noise sim.Noise) {
	s := scene.NewScenario(t, scene.WithMembers(6), scene.WithLease(scene.Adaptive), func(s *sim.Setup) { s.Fallback = true })
	processes := s.Others(s.Clients...)
	s.Disturb(processes, processes, noise)
	for _, m := range s.Servers {
		s.Run(sim.RecoveryLimit)
		m.PowerOff()
		s.Served()
		m.Start()
	}
}

func TestFailoversAreInTimeThoughUDPIsLateBesidePromptTCP(t *testing.T) {
	serveThrough(t, sim.Noise{Lag: 1500 * sim.Milli, Only: datagram})
}

func TestFailoversAreInTimeThoughTCPIsLateBesidePromptUDP(t *testing.T) {
	serveThrough(t, sim.Noise{Lag: 1500 * sim.Milli, Only: onALink})
}

// A restart's votes go by the connections alone, so its elections must allow for their delay.
func TestRestartEndsThoughTCPIsLateBesidePromptUDP(t *testing.T) {
	for _, lag := range []time.Duration{280 * sim.Milli, 400 * sim.Milli, 700 * sim.Milli} {
		t.Run(lag.String(), func(t *testing.T) {
			s := scene.NewStory(t)
			s.Disturb(s.Members, s.Members, sim.Noise{Lag: lag, Only: onALink})
			s.Blackout()
			s.PowerOn(s.Members...)
			s.ExpectServed(s.Clients[0], 2)
		})
	}
}
