package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/lab/history"
)

// These scenarios are of the store's allowance of quick dismissals; see journal/bugs/dismissal-storm.md.

// newDozen has twelve servers. Each is asked so many times a second, and every call must be served within 10 s.
func newDozen(t *testing.T, length time.Duration, rate int) scenario {
	s := newScenario(t, withLease(length), withGroups(48), func(s *Setup) { s.Servers, s.Clients = 12, 12 })
	var ask func()
	ask = func() {
		pick(s.rand, s.Clients...).Call(ids.TenantID(1+s.rand.IntN(s.setup.Tenants)), 1, recoveryLimit).then = func(call *Call) {
			if call.Outcome != history.Issued {
				t.Errorf("not served within the promise: %v", call)
			}
		}
		s.After(s.about(time.Second/time.Duration(rate*len(s.Servers))), ask)
	}
	ask()
	s.Run(3 * time.Second)
	return s
}

// stallInTurn pauses each server for longer than an adaptive lease, as an overload does.
func (s scenario) stallInTurn(servers []*Machine) {
	for _, m := range servers {
		m.Pause()
		s.Run(400 * ms)
		m.Resume()
		s.Run(100 * ms)
	}
}

func TestServersThatStallLoseOnlyAFewOfTheirPlaces(t *testing.T) {
	for name, stall := range map[string]func(s scenario){
		"in turn": func(s scenario) {
			for range 3 {
				s.stallInTurn(s.Servers)
			}
		},
		"most at once": func(s scenario) {
			each(s.Servers[2:], (*Machine).Pause)
			s.Run(500 * ms)
			each(s.Servers[2:], (*Machine).Resume)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newDozen(t, adaptive, 20)
			stall(s)
			s.Run(2 * time.Second)
			lost := len(where(s.Servers, func(m *Machine) bool { return s.Catalog().Leads(m.Address) == 0 }))
			s.expect(lost <= ids.GroupSize, "%d servers have lost their groups", lost)
		})
	}
}

func TestFailoversAreQuickAgainOnceTheFleetIsCalm(t *testing.T) {
	s := newDozen(t, adaptive, 20)
	s.stallInTurn(s.Servers)
	s.Run(2 * recoveryLimit)
	for range 5 { // A server that was dead indeed uses up no allowance.
		dead := s.Primary(1)
		dead.PowerOff()
		s.expect(s.Await(500*ms, func() bool { return s.Primary(1) != dead }), "the failover is slow")
		s.Run(1500 * ms)
	}
}

func TestMostServersAndThenTwoSuccessorsDieWhenTheAllowanceIsSpent(t *testing.T) {
	for _, length := range []time.Duration{adaptive, lease.Min, lease.Max} {
		t.Run(fmt.Sprint("lease ", length), func(t *testing.T) {
			s := newDozen(t, length, 20)
			s.stallInTurn(s.Servers[:4])
			began := s.now
			others := where(s.Servers, func(m *Machine) bool { return m != s.Primary(2) })
			each(append(others[:7], s.Primary(2)), (*Machine).PowerOff)
			replaced := func() bool { return s.Primary(2) != nil && s.Primary(2).running() }
			for range 2 {
				s.until("the group has a live primary", replaced)
				s.Primary(2).PowerOff()
			}
			s.get(s.NewClient(), 2)
			t.Logf("served after %v", s.now-began)
			s.expect(s.now-began <= recoveryLimit*7/10, "service took %v, which leaves no room for a restart of the store", s.now-began)
			s.Run(recoveryLimit)
		})
	}
}

// A busy server's bad link is taken for an overload, so it may keep its groups for longer than its tenants can wait.
func TestBusyZoneOnABadLinkServesInTimeWhenTheAllowanceIsSpent(t *testing.T) {
	if testing.Short() {
		t.Skip("a long test")
	}
	for _, loss := range []float64{0.3, 0.5} {
		t.Run(fmt.Sprint("loss ", loss), func(t *testing.T) {
			s := newDozen(t, adaptive, 500)
			s.stallInTurn(s.Servers[:4])
			zone := where(s.Servers, func(m *Machine) bool { return m.index%s.setup.Zones == 0 })
			for _, m := range zone {
				s.disturb(m, Noise{Loss: loss})
			}
			s.Run(2 * recoveryLimit)
		})
	}
}
