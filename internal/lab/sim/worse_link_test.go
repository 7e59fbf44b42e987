package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/history"
)

// servedThroughout has a client ask for every tenant twice a second, and holds each call to the 10 s.
func (s scenario) servedThroughout(client *Machine, d time.Duration) {
	s.t.Helper()
	var calls []*Call
	for end := s.now + d; s.now < end; s.Run(500 * ms) {
		for tenant := range s.setup.Tenants {
			calls = append(calls, client.Call(ids.TenantID(1+tenant), 1, recoveryLimit))
		}
	}
	s.Await(2*recoveryLimit, func() bool { return !slices.ContainsFunc(calls, func(c *Call) bool { return !c.Ended }) })
	var longest time.Duration
	for _, call := range calls {
		s.expect(call.Outcome == history.Issued, "not served: %v", call.Call)
		longest = max(longest, call.Received-call.Sent)
	}
	s.t.Logf("the longest wait was %v", longest)
}

// hideAllButAPoorServer gives one server a poor link to the store. The others then reach only the store, which sees
// nothing wrong with them.
func hideAllButAPoorServer(t *testing.T, link Noise, d time.Duration) {
	s := newScenario(t, withLease(adaptive), func(s *Setup) { s.Servers = 3 })
	withBalancer(s)
	client := s.NewClient()
	s.disturbBoth(s.Servers[:1], s.Members, link)
	s.Run(3 * time.Second)
	s.Cut(s.Servers[1:], slices.Concat(s.Clients, s.Servers))
	s.servedThroughout(client, d)
}

// The cut outlasts several of the store's tries to give the groups back.
func TestOnlyServerInReachServesThoughItsLinkToTheStoreIsTheWorst(t *testing.T) {
	for _, link := range []Noise{{Lag: 75 * ms}, {Lag: 150 * ms}, {Lag: 250 * ms}, {Loss: 0.2}, {Loss: 0.3}} {
		t.Run(fmt.Sprintf("loss %v, lag %v", link.Loss, link.Lag), func(t *testing.T) { hideAllButAPoorServer(t, link, 40*time.Second) })
	}
}

func TestServerClaimsThoughEveryRoundTakesLongerThanAClaim(t *testing.T) {
	hideAllButAPoorServer(t, Noise{Lag: 400 * ms}, 5*time.Second)
}

func TestVeryFarServerRegistersAndClaimsAgainInTime(t *testing.T) {
	hideAllButAPoorServer(t, Noise{Lag: 400 * ms}, 10*time.Minute)
}

// Under TLS a server takes forwarded replies only while its view is current, which takes an incarnation that lasts.
func TestFarServerThatLeadsNothingIsNotDismissedAgain(t *testing.T) {
	s := newScenario(t, withLease(adaptive))
	far := s.Primary(1)
	s.disturbBoth([]*Machine{far}, s.Members, Noise{Lag: 400 * ms})
	s.failOver(1, far)
	s.Run(5 * time.Second)
	s.undisturbed(10*time.Second, time.Second)
}

func TestServerWithABadLinkKeepsTheGroupsThatItClaimedOnlyForAWhile(t *testing.T) {
	s := newScenario(t, withLease(adaptive), func(s *Setup) { s.Servers = 3 })
	far := s.standby(1)
	s.disturbBoth([]*Machine{far}, s.Members, Noise{Lag: 150 * ms})
	s.Run(3 * time.Second)
	heal := s.Cut(where(s.Servers, func(m *Machine) bool { return m != far }), slices.Concat(s.Clients, s.Servers))
	s.until("it has claimed the group", func() bool { return s.Primary(1) == far })
	heal()
	s.Run(5 * time.Second)
	s.failOver(1, far)
}
