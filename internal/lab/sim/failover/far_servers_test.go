package failover

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// Nothing fails here, and no server is worse than another. Commands change the catalog, which each hears of late.
func TestServersThatAreAllFarFromTheStoreAreNotDismissedInTurn(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), func(s *sim.Setup) { s.Servers = 3 })
	withBalancer(s)
	s.DisturbBoth(s.Servers, s.Members, sim.Noise{Lag: 1200 * sim.Milli})
	s.Run(20 * time.Second)
	before := s.Catalog().History.Count
	for range 10 {
		s.Begin(s.Advance(1, time.Second))
		s.Run(6100 * sim.Milli)
	}
	dismissed := 0
	for _, event := range s.Catalog().History.Events() {
		if event.Number > before && event.Failover != nil && strings.Contains(event.Reason, "far worse than the others") {
			dismissed++
		}
	}
	s.Expect(dismissed == 0, "equally far servers were dismissed as worse than the others %d times", dismissed)
	servedThroughout(s, s.NewClient(), time.Minute)
}

// farServers makes a scenario whose three servers have all been at one round trip from the store for a while.
func farServers(t *testing.T, roundTrip time.Duration) scene.Scenario {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), func(s *sim.Setup) { s.Servers = 3 })
	withBalancer(s)
	s.DisturbBoth(s.Servers, s.Members, sim.Noise{Lag: roundTrip / 2})
	s.Run(20 * time.Second)
	return s
}

// Its successor is slow to serve, its new incarnation has no bad renewals yet, and the balancer would like to give it a group.
func TestRestartOfOneFarServerCostsOneFailover(t *testing.T) {
	for _, roundTrip := range []time.Duration{300 * sim.Milli, 900 * sim.Milli, 1800 * sim.Milli, 2400 * sim.Milli} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			s := farServers(t, roundTrip)
			before, primary := s.Catalog().History.Failovers, s.Primary(2)
			s.After(time.Second, func() { primary.Kill(); primary.Start() })
			servedThroughout(s, s.NewClient(), 40*time.Second)
			failovers := s.Catalog().History.Failovers - before
			s.Expect(failovers == 1, "there were %d failovers", failovers)
		})
	}
}

func TestOperatorsHandoverBetweenVeryFarServersIsInTime(t *testing.T) {
	if knownbug.Expect(t, `not served`) {
		return
	}
	s := farServers(t, 2600*sim.Milli)
	s.After(5*time.Second, func() { s.Begin(scene.Handover(s.Group(2).ID, s.Standby(2))) })
	servedThroughout(s, s.NewClient(), 20*time.Second)
}

// The primary's renewals still arrive, and nearly all renewals of the other servers are bad too, since their grants are late.
func TestFarPrimaryThatStopsHearingTheStoreIsReplaced(t *testing.T) {
	for _, roundTrip := range []time.Duration{160 * sim.Milli, 300 * sim.Milli, 600 * sim.Milli, 1200 * sim.Milli} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			s := farServers(t, roundTrip)
			before, primary := s.Catalog().History.Failovers, s.Primary(2)
			s.After(5*time.Second, func() { s.Disturb(s.Members, []*sim.Machine{primary}, sim.Noise{Loss: 1}) })
			servedThroughout(s, s.NewClient(), 30*time.Second)
			failovers := s.Catalog().History.Failovers - before
			s.Expect(failovers == 1, "there were %d failovers", failovers)
		})
	}
}

// The primary hears every member, but a queue grows until each grant comes too late to be of use.
func TestFarPrimaryWhoseGrantsComeTooLateIsReplaced(t *testing.T) {
	for _, roundTrip := range []time.Duration{160 * sim.Milli, 600 * sim.Milli} {
		for _, queue := range []time.Duration{2500 * sim.Milli, 3000 * sim.Milli, 3400 * sim.Milli} {
			t.Run(fmt.Sprint(roundTrip, "+", queue), func(t *testing.T) {
				s := farServers(t, roundTrip)
				primary := s.Primary(2)
				for step := range queue / (100 * sim.Milli) {
					s.After(5*time.Second+step*150*sim.Milli, func() { s.Disturb(s.Members, []*sim.Machine{primary}, sim.Noise{Lag: 100 * sim.Milli}) })
				}
				servedThroughout(s, s.NewClient(), 40*time.Second)
			})
		}
	}
}
