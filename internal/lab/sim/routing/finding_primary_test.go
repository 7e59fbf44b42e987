package routing

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/history"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestBacklogForADeletedTenantEndsInTime(t *testing.T) {
	s := scene.NewScenario(t)
	client := s.NewClient()
	s.Perform(catalog.Operation{Kind: catalog.Delete, Tenants: []ids.TenantID{1}})
	heal := s.Cut([]*sim.Machine{client}, s.Others(client))
	var last *sim.Call
	for range 100 {
		last = client.Call(1, stamp.MaxCount, time.Minute) // Each needs a request of its own.
	}
	s.Run(5 * time.Second)
	heal()
	s.Until("the last call has ended", func() bool { return last.Ended })
}

// Seeds 9407027968 and 9407012461. A standby that had just answered again was spared the calls that had waited for it.
func TestStandbyThatReturnsIsSoonAskedForAHiddenPrimary(t *testing.T) {
	s := scene.NewScenario(t, func(s *sim.Setup) { s.StreamsOnly = true })
	asker, standby := s.NewClient(), s.Standby(1)
	s.Perform(scene.Handover(s.Group(2).ID, standby))
	s.Get(asker, 1)
	s.Get(asker, 2)
	s.Cut([]*sim.Machine{asker}, sim.Where(s.Servers, func(m *sim.Machine) bool { return m != standby }))
	heal := s.Disturb([]*sim.Machine{standby}, []*sim.Machine{asker}, sim.Noise{Stall: true})
	asker.Call(2, 1, sim.RecoveryLimit)
	s.Run(1200 * sim.Milli)
	call := asker.Call(1, 1, sim.RecoveryLimit)
	heal()
	for ; !call.Ended; s.Run(50 * sim.Milli) {
		s.Expect(s.Now()-call.Due < 1800*sim.Milli, "the standby serves another tenant, and has not been asked for this one")
		asker.Call(2, 1, sim.RecoveryLimit)
	}
}

// Seed 9412009246. Each redirect made a server without a lease seem sound, so the client waited 5 s before it dialled another.
func TestClientDialsThePrimaryThoughAStandbyWithoutALeaseRedirectsOtherCalls(t *testing.T) {
	s := scene.NewScenario(t, func(s *sim.Setup) { s.Servers = 2 })
	asker, primary, standby := s.NewClient(), s.Primary(1), s.Standby(1)
	s.Perform(scene.Handover(s.Group(2).ID, standby))
	s.Get(asker, 1)
	s.Get(asker, 2) // So the client takes tenants that it does not know to the standby.
	s.DisturbBoth([]*sim.Machine{asker}, []*sim.Machine{primary}, sim.Noise{Loss: 1, Only: sim.ClientDatagrams})
	s.Cut([]*sim.Machine{standby}, s.Others(s.Clients...))
	s.Run(time.Second)
	call := asker.Call(1, 1, sim.RecoveryLimit)
	for began := s.Now(); !call.Ended; s.Run(20 * sim.Milli) {
		s.Expect(s.Now()-began < 3*time.Second, "the client has not dialled the primary")
		asker.Call(ids.TenantID(100+s.Rand.IntN(100)), 1, sim.RecoveryLimit)
	}
}

// Seed 63170004002924 at 32babac. The primary's first reply was late, so its timeout was a second, and the standby
// was asked only that often. Each time the route had changed, so the standby redirected the client to the same primary.
func TestStandbyIsAskedAgainWhenItRedirectsToTheSameHiddenPrimary(t *testing.T) {
	s := scene.NewScenario(t, func(s *sim.Setup) { s.Servers = 2 })
	asker, primary, standby := s.NewClient(), s.Primary(2), s.Standby(2)
	s.After(1700*sim.Milli, s.Disturb([]*sim.Machine{primary}, []*sim.Machine{asker}, sim.Noise{Stall: true}))
	s.Get(asker, 2)
	s.Run(1800 * sim.Milli)
	s.Cut([]*sim.Machine{asker}, []*sim.Machine{primary})
	call := asker.Call(2, 1, sim.RecoveryLimit)
	for !call.Ended {
		s.Perform(scene.Handover(s.Group(2).ID, standby)) // There and back, so the route is new and the primary is not.
		s.Perform(scene.Handover(s.Group(2).ID, primary))
		s.Run(400 * sim.Milli)
	}
	s.Expect(call.Outcome == history.Issued, "not served: %v", call.Call)
}
