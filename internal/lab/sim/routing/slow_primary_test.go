package routing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The story of seed 9151001175. The store hears the primary well, and the client reaches both standbys at once.
func TestCallerWithShortDeadlinesIsServedThoughThePrimaryIsSlow(t *testing.T) {
	for name, noise := range map[string]sim.Noise{"control: the primary is cut off": {Loss: 1}, "its round trips take 400 ms": {Lag: 200 * sim.Milli}} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
			client := s.Clients[0]
			s.DisturbBoth([]*sim.Machine{s.Primary(2)}, slices.Concat(s.Clients, s.Servers), noise)
			for end, call := s.Now()+sim.RecoveryLimit, new(sim.Call); !call.Ended || call.Outcome != history.Issued; {
				s.Expect(s.Now() < end, "not served")
				call = client.Call(2, 1, 250*sim.Milli)
				s.Until("the call ends", func() bool { return call.Ended })
			}
		})
	}
}

// askImpatiently has a client ask for a tenant at a steady pace, and give each call up after a deadline. It returns whether any was served in 10 s.
func askImpatiently(s scene.Scenario, client *sim.Machine, deadline, pace time.Duration) bool {
	var calls []*sim.Call
	served := func() bool {
		return slices.ContainsFunc(calls, func(c *sim.Call) bool { return c.Outcome == history.Issued })
	}
	for end := s.Now() + sim.RecoveryLimit; s.Now() < end && !served(); s.Run(pace) {
		calls = append(calls, client.Call(2, 1, deadline))
	}
	return served()
}

func TestImpatientCallersAreServedAtAnyPaceThoughThePrimaryIsSlow(t *testing.T) {
	for _, c := range []struct{ roundTrip, deadline, pace time.Duration }{
		{400 * sim.Milli, 250 * sim.Milli, 10 * sim.Milli}, {400 * sim.Milli, 250 * sim.Milli, time.Second}, {400 * sim.Milli, 20 * sim.Milli, 500 * sim.Milli}, {140 * sim.Milli, 106 * sim.Milli, 110 * sim.Milli}, {600 * sim.Milli, 500 * sim.Milli, 500 * sim.Milli},
		{400 * sim.Milli, 250 * sim.Milli, 2500 * sim.Milli}, {400 * sim.Milli, 250 * sim.Milli, 3 * time.Second},
	} {
		t.Run(fmt.Sprint(c.roundTrip, c.deadline, c.pace), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
			client := s.NewClient()
			s.Get(client, 2)
			s.DisturbBoth([]*sim.Machine{s.Primary(2)}, slices.Concat(s.Clients, s.Servers), sim.Noise{Lag: c.roundTrip / 2})
			s.Expect(askImpatiently(s, client, c.deadline, c.pace), "not served")
		})
	}
}

func TestImpatientCallerMovesNoGroupIfThatWouldNotHelp(t *testing.T) {
	for name, slow := range map[string]func(scene.Scenario, *sim.Machine){
		"its own link is slow": func(s scene.Scenario, client *sim.Machine) { s.AddNoise(client, sim.Noise{Lag: 100 * sim.Milli}) },
		"the store is far away": func(s scene.Scenario, _ *sim.Machine) {
			s.DisturbBoth(s.Servers, s.Members, sim.Noise{Lag: 100 * sim.Milli})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithLease(lease.Max))
			client := s.NewClient()
			s.Get(client, 2)
			slow(s, client)
			epoch := s.Group(2).Epoch
			s.Expect(!askImpatiently(s, client, 100*sim.Milli, 100*sim.Milli), "a call was served, so the scenario has missed its point")
			s.Expect(s.Group(2).Epoch == epoch, "the group has changed its primary")
		})
	}
}

func TestImpatientCallerThatSeldomAsksIsServedThoughThePrimaryIsSlow(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
	client := s.NewClient()
	s.Get(client, 2)
	s.DisturbBoth([]*sim.Machine{s.Primary(2)}, slices.Concat(s.Clients, s.Servers), sim.Noise{Lag: 200 * sim.Milli})
	s.Expect(askImpatiently(s, client, 250*sim.Milli, 6*time.Second), "not served")
}

func TestOneSlowAnswerLongAgoMovesNoGroup(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
	client := s.NewClient()
	s.Get(client, 2)
	epoch := s.Group(2).Epoch
	heal := s.DisturbBoth([]*sim.Machine{s.Primary(2)}, slices.Concat(s.Clients, s.Servers), sim.Noise{Lag: 200 * sim.Milli})
	s.After(500*sim.Milli, heal)
	s.Expect(askImpatiently(s, client, 250*sim.Milli, 6*time.Second), "not served")
	s.Expect(s.Group(2).Epoch == epoch, "the group has changed its primary")
}
