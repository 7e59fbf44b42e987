package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
)

// The round trip is well within the lease, but longer than a server usually keeps a request.
func TestNewClientIsServedThoughGrantsTakeOverASecond(t *testing.T) {
	t.Parallel()
	for name, lag := range map[string]time.Duration{"1.2 s": 1200 * ms, "2.5 s": 2500 * ms, "control": 800 * ms} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, withLease(lease.Max))
			s.Disturb(s.Members, s.Servers, Noise{Lag: lag, Only: func(m *msg.Message) bool { return m != nil && m.Grant != nil }})
			s.Run(20 * time.Second)
			for _, m := range s.Servers {
				s.expect(m.process.(*timestampServer).Ready(m.clock()) == nil, "%v has no lease, so the scenario has missed its point", m)
			}
			s.get(s.NewClient(), 2)
		})
	}
}

// No lease ever holds, since each has run out before its grants arrive. But each round confirms requests all the same.
func TestTenantIsServedThoughTheStoreIsFurtherAwayThanTheLease(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{240 * ms, 260 * ms, 400 * ms, 800 * ms} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			s := newScenario(t, withLease(adaptive))
			s.disturbBoth(s.Servers, s.Members, Noise{Lag: roundTrip / 2})
			s.Run(3 * time.Second)
			s.get(s.Clients[0], 2)
			s.get(s.NewClient(), 2)

			s.Run(5 * time.Second)
			s.Primary(2).PowerOff()
			s.get(s.Clients[0], 2)
		})
	}
}

func TestServersOverASecondFromTheStoreForwardForOneAnother(t *testing.T) {
	s := newStory(t, withLease(adaptive))
	s.disturbBoth(s.Servers, s.Members, Noise{Lag: 600 * ms})
	s.Run(20 * time.Second)
	standby := s.standby(2)
	s.Cut(s.Clients, where(s.Servers, func(m *Machine) bool { return m != standby }))
	for range 5 {
		s.expectServed(s.Clients[0], 2)
	}
}

// The longest round trip here outlasts a client's usual wait for a reply too.
func TestRequestsAreForwardedAtAnyRoundTripThatALeaseAllows(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{time.Second, 1800 * ms, 2600 * ms} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			s := newStory(t, withLease(adaptive))
			s.disturbBoth(s.Servers, s.Members, Noise{Lag: roundTrip / 2})
			s.Run(20 * time.Second)
			standby := s.standby(2)
			s.Cut(s.Clients, where(s.Servers, func(m *Machine) bool { return m != standby }))
			for range 5 {
				s.get(s.Clients[0], 2)
			}
		})
	}
}
