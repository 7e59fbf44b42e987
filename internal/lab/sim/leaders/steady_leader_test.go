package leaders

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// expectSteadyLeader demands that one member leads for a whole stretch of time.
func expectSteadyLeader(s scene.Scenario, stretch time.Duration) {
	s.T.Helper()
	leader := s.Leader()
	s.Expect(leader != nil, "the store has no leader")
	term := s.Catalog().Applied.Term
	lost := s.Await(stretch, func() bool { return s.Leader() != leader || s.Catalog().Applied.Term != term })
	s.Expect(!lost, "the leader was deposed")
}

func TestStoreKeepsItsLeaderOnSlowLinks(t *testing.T) {
	for name, noise := range map[string]sim.Noise{
		"round trips of 0.8 s": {Lag: 400 * sim.Milli},
		"round trips of 1 s":   {Lag: 500 * sim.Milli},
		"jitter of 0.3 s":      {Late: 1, Delay: 300 * sim.Milli},
		"jitter of 0.5 s":      {Late: 1, Delay: 500 * sim.Milli},
		"jitter of 1 s":        {Late: 1, Delay: time.Second},
		"TCP is 150 ms late":   {Lag: 150 * sim.Milli, Only: onALink},
		"TCP is 250 ms late":   {Lag: 250 * sim.Milli, Only: onALink},
		"TCP is 700 ms late":   {Lag: 700 * sim.Milli, Only: onALink},
		"TCP has jitter":       {Late: 1, Delay: time.Second, Only: onALink},
	} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithMembers(6), scene.WithLease(lease.Max))
			s.Disturb(s.Members, s.Members, noise)
			s.Run(10 * time.Second)
			s.Expect(s.Leader() != nil, "the store has no leader")
			s.Leader().PowerOff()
			s.Run(15 * time.Second)
			expectSteadyLeader(s, 20*time.Second)
			s.Primary(2).PowerOff()
			s.Get(s.Clients[0], 2)
		})
	}
}

func TestLargeCommandOnThinLinksCostsNoElection(t *testing.T) {
	s := scene.NewScenario(t, scene.WithMembers(6), scene.WithLease(scene.Adaptive), func(s *sim.Setup) { s.CompactBytes = 0 })
	narrowLinks(s, lossyRate/5)
	s.Run(2 * time.Second)
	create := createRandom(s, 20_000)
	s.Begin(create)
	expectSteadyLeader(s, 6*time.Second)
	s.Expect(s.Catalog().GroupOf(create.Tenants[0]) != nil, "the command has not taken effect")
}

// The store bears with a large entry only for a while, since another member's links may be better.
func TestFailoverIsInTimeThoughALargeCommandMeetsALeaderWithThinLinks(t *testing.T) {
	s := scene.NewScenario(t, scene.WithMembers(6), scene.WithLease(scene.Adaptive), func(s *sim.Setup) { s.CompactBytes = 0 })
	narrowLinksFrom(s, []*sim.Machine{s.Leader()}, lossyRate/16)
	s.Run(2 * time.Second)
	s.Begin(createRandom(s, 20_000))
	s.Run(100 * sim.Milli)
	s.Primary(2).PowerOff()
	s.Get(s.Clients[0], 2)
}

// stallFarLeader delays what the leader of a far-flung store sends on its connections.
func stallFarLeader(t *testing.T) (_ scene.Scenario, heal func()) {
	s := scene.NewScenario(t, scene.WithLease(lease.Max))
	s.Disturb(s.Members, s.Members, sim.Noise{Lag: 300 * sim.Milli})
	s.Run(10 * time.Second)
	s.Expect(s.Leader() != nil, "the store has no leader")
	return s, s.Disturb([]*sim.Machine{s.Leader()}, s.Members, sim.Noise{Lag: 1200 * sim.Milli, Only: onALink})
}

// Jitter reorders segments, so now and then TCP stalls on some connections.
func TestFarMembersKeepALeaderThatCommitsThoughItsConnectionsStall(t *testing.T) {
	s, heal := stallFarLeader(t)
	s.After(500*sim.Milli, heal)
	expectSteadyLeader(s, 10*time.Second)
}

func TestFarMembersReplaceALeaderWhoseConnectionsStayPoor(t *testing.T) {
	s, _ := stallFarLeader(t)
	poor := s.Leader()
	s.Run(10 * time.Second)
	s.Expect(s.Leader() != nil && s.Leader() != poor, "the leader is %v", s.Leader())
}
