package failover

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The round trip is well within the lease, but longer than a server usually keeps a request.
func TestNewClientIsServedThoughGrantsTakeOverASecond(t *testing.T) {
	t.Parallel()
	for name, lag := range map[string]time.Duration{"1.2 s": 1200 * sim.Milli, "2.5 s": 2500 * sim.Milli, "control": 800 * sim.Milli} {
		t.Run(name, func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithLease(lease.Max))
			s.Disturb(s.Members, s.Servers, sim.Noise{Lag: lag, Only: func(m *msg.Message) bool { return m != nil && m.Grant != nil }})
			s.Run(20 * time.Second)
			for _, m := range s.Servers {
				s.Expect(m.Process.(*sim.TimestampServer).Ready(m.Clock()) == nil, "%v has no lease, so the scenario has missed its point", m)
			}
			s.Get(s.NewClient(), 2)
		})
	}
}

// No lease ever holds, since each has run out before its grants arrive. But each round confirms requests all the same.
func TestTenantIsServedThoughTheStoreIsFurtherAwayThanTheLease(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{240 * sim.Milli, 260 * sim.Milli, 400 * sim.Milli, 800 * sim.Milli} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
			s.DisturbBoth(s.Servers, s.Members, sim.Noise{Lag: roundTrip / 2})
			s.Run(3 * time.Second)
			s.Get(s.Clients[0], 2)
			s.Get(s.NewClient(), 2)

			s.Run(5 * time.Second)
			s.Primary(2).PowerOff()
			s.Get(s.Clients[0], 2)
		})
	}
}

func TestServersOverASecondFromTheStoreForwardForOneAnother(t *testing.T) {
	s := scene.NewStory(t, scene.WithLease(scene.Adaptive))
	s.DisturbBoth(s.Servers, s.Members, sim.Noise{Lag: 600 * sim.Milli})
	s.Run(20 * time.Second)
	standby := s.Standby(2)
	s.Cut(s.Clients, sim.Where(s.Servers, func(m *sim.Machine) bool { return m != standby }))
	for range 5 {
		s.ExpectServed(s.Clients[0], 2)
	}
}

// The longest round trip here outlasts a client's usual wait for a reply too.
func TestRequestsAreForwardedAtAnyRoundTripThatALeaseAllows(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{time.Second, 1800 * sim.Milli, 2600 * sim.Milli} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			s := scene.NewStory(t, scene.WithLease(scene.Adaptive))
			s.DisturbBoth(s.Servers, s.Members, sim.Noise{Lag: roundTrip / 2})
			s.Run(20 * time.Second)
			standby := s.Standby(2)
			s.Cut(s.Clients, sim.Where(s.Servers, func(m *sim.Machine) bool { return m != standby }))
			for range 5 {
				s.Get(s.Clients[0], 2)
			}
		})
	}
}
