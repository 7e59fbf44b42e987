package failover

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// servedThroughout has a client ask for every tenant twice a second, and holds each call to the 10 s.
func servedThroughout(s scene.Scenario, client *sim.Machine, d time.Duration) {
	s.T.Helper()
	var calls []*sim.Call
	for end := s.Now() + d; s.Now() < end; s.Run(500 * sim.Milli) {
		for tenant := range s.Setup.Tenants {
			calls = append(calls, client.Call(ids.TenantID(1+tenant), 1, sim.RecoveryLimit))
		}
	}
	s.Await(2*sim.RecoveryLimit, func() bool { return !slices.ContainsFunc(calls, func(c *sim.Call) bool { return !c.Ended }) })
	var longest time.Duration
	for _, call := range calls {
		s.Expect(call.Outcome == history.Issued, "not served: %v", call.Call)
		longest = max(longest, call.Received-call.Sent)
	}
	s.T.Logf("the longest wait was %v", longest)
}

// hideAllButAPoorServer gives one server a poor link to the store. The others then reach only the store, which sees
// nothing wrong with them.
func hideAllButAPoorServer(t *testing.T, link sim.Noise, d time.Duration) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), func(s *sim.Setup) { s.Servers = 3 })
	withBalancer(s)
	client := s.NewClient()
	s.DisturbBoth(s.Servers[:1], s.Members, link)
	s.Run(3 * time.Second)
	s.Cut(s.Servers[1:], slices.Concat(s.Clients, s.Servers))
	servedThroughout(s, client, d)
}

// The cut outlasts several of the store's tries to give the groups back.
func TestOnlyServerInReachServesThoughItsLinkToTheStoreIsTheWorst(t *testing.T) {
	for _, link := range []sim.Noise{{Lag: 75 * sim.Milli}, {Lag: 150 * sim.Milli}, {Lag: 250 * sim.Milli}, {Loss: 0.2}, {Loss: 0.3}} {
		t.Run(fmt.Sprintf("loss %v, lag %v", link.Loss, link.Lag), func(t *testing.T) { hideAllButAPoorServer(t, link, 40*time.Second) })
	}
}

func TestServerClaimsThoughEveryRoundTakesLongerThanAClaim(t *testing.T) {
	hideAllButAPoorServer(t, sim.Noise{Lag: 400 * sim.Milli}, 5*time.Second)
}

func TestVeryFarServerRegistersAndClaimsAgainInTime(t *testing.T) {
	hideAllButAPoorServer(t, sim.Noise{Lag: 400 * sim.Milli}, 10*time.Minute)
}

// Under TLS a server takes forwarded replies only while its view is current, which takes an incarnation that lasts.
func TestFarServerThatLeadsNothingIsNotDismissedAgain(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
	far := s.Primary(1)
	s.DisturbBoth([]*sim.Machine{far}, s.Members, sim.Noise{Lag: 400 * sim.Milli})
	s.FailOver(1, far)
	s.Run(5 * time.Second)
	s.Undisturbed(10*time.Second, time.Second)
}

func TestServerWithABadLinkKeepsTheGroupsThatItClaimedOnlyForAWhile(t *testing.T) {
	s := scene.NewScenario(t, scene.WithLease(scene.Adaptive), func(s *sim.Setup) { s.Servers = 3 })
	far := s.Standby(1)
	s.DisturbBoth([]*sim.Machine{far}, s.Members, sim.Noise{Lag: 150 * sim.Milli})
	s.Run(3 * time.Second)
	heal := s.Cut(sim.Where(s.Servers, func(m *sim.Machine) bool { return m != far }), slices.Concat(s.Clients, s.Servers))
	s.Until("it has claimed the group", func() bool { return s.Primary(1) == far })
	heal()
	s.Run(5 * time.Second)
	s.FailOver(1, far)
}
