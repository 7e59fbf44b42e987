package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/knownbug"
)

// Nothing fails here, and no server is worse than another. Commands change the catalog, which each hears of late.
func TestServersThatAreAllFarFromTheStoreAreNotDismissedInTurn(t *testing.T) {
	s := newScenario(t, withLease(adaptive), func(s *Setup) { s.Servers = 3 })
	withBalancer(s)
	s.disturbBoth(s.Servers, s.Members, Noise{Lag: 1200 * ms})
	s.Run(20 * time.Second)
	before := s.Catalog().History.Count
	for range 10 {
		s.begin(s.advance(1, time.Second))
		s.Run(6100 * ms)
	}
	dismissed := 0
	for _, event := range s.Catalog().History.Events() {
		if event.Number > before && event.Failover != nil && strings.Contains(event.Reason, "far worse than the others") {
			dismissed++
		}
	}
	s.expect(dismissed == 0, "equally far servers were dismissed as worse than the others %d times", dismissed)
	s.servedThroughout(s.NewClient(), time.Minute)
}

// farServers makes a scenario whose three servers have all been at one round trip from the store for a while.
func farServers(t *testing.T, roundTrip time.Duration) scenario {
	s := newScenario(t, withLease(adaptive), func(s *Setup) { s.Servers = 3 })
	withBalancer(s)
	s.disturbBoth(s.Servers, s.Members, Noise{Lag: roundTrip / 2})
	s.Run(20 * time.Second)
	return s
}

// Its successor is slow to serve, its new incarnation has no bad renewals yet, and the balancer would like to give it a group.
func TestRestartOfOneFarServerCostsOneFailover(t *testing.T) {
	for _, roundTrip := range []time.Duration{300 * ms, 900 * ms, 1800 * ms, 2400 * ms} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			s := farServers(t, roundTrip)
			before, primary := s.Catalog().History.Failovers, s.Primary(2)
			s.After(time.Second, func() { primary.Kill(); primary.Start() })
			s.servedThroughout(s.NewClient(), 40*time.Second)
			failovers := s.Catalog().History.Failovers - before
			s.expect(failovers == 1, "there were %d failovers", failovers)
		})
	}
}

func TestOperatorsHandoverBetweenVeryFarServersIsInTime(t *testing.T) {
	if knownbug.Expect(t, `not served`) {
		return
	}
	s := farServers(t, 2600*ms)
	s.After(5*time.Second, func() { s.begin(handover(s.group(2).ID, s.standby(2))) })
	s.servedThroughout(s.NewClient(), 20*time.Second)
}

// The primary's renewals still arrive, and nearly all renewals of the other servers are bad too, since their grants are late.
func TestFarPrimaryThatStopsHearingTheStoreIsReplaced(t *testing.T) {
	for _, roundTrip := range []time.Duration{160 * ms, 300 * ms, 600 * ms, 1200 * ms} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			s := farServers(t, roundTrip)
			before, primary := s.Catalog().History.Failovers, s.Primary(2)
			s.After(5*time.Second, func() { s.Disturb(s.Members, []*Machine{primary}, Noise{Loss: 1}) })
			s.servedThroughout(s.NewClient(), 30*time.Second)
			failovers := s.Catalog().History.Failovers - before
			s.expect(failovers == 1, "there were %d failovers", failovers)
		})
	}
}

// The primary hears every member, but a queue grows until each grant comes too late to be of use.
func TestFarPrimaryWhoseGrantsComeTooLateIsReplaced(t *testing.T) {
	for _, roundTrip := range []time.Duration{160 * ms, 600 * ms} {
		for _, queue := range []time.Duration{2500 * ms, 3000 * ms, 3400 * ms} {
			t.Run(fmt.Sprint(roundTrip, "+", queue), func(t *testing.T) {
				s := farServers(t, roundTrip)
				primary := s.Primary(2)
				for step := range queue / (100 * ms) {
					s.After(5*time.Second+step*150*ms, func() { s.Disturb(s.Members, []*Machine{primary}, Noise{Lag: 100 * ms}) })
				}
				s.servedThroughout(s.NewClient(), 40*time.Second)
			})
		}
	}
}
