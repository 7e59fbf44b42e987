package sim

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/history"
)

func TestBacklogForADeletedTenantEndsInTime(t *testing.T) {
	s := newScenario(t)
	client := s.NewClient()
	s.do(catalog.Operation{Kind: catalog.Delete, Tenants: []ids.TenantID{1}})
	heal := s.Cut([]*Machine{client}, s.Others(client))
	var last *Call
	for range 100 {
		last = client.Call(1, stamp.MaxCount, time.Minute) // Each needs a request of its own.
	}
	s.Run(5 * time.Second)
	heal()
	s.until("the last call has ended", func() bool { return last.Ended })
}

// Seeds 9407027968 and 9407012461. A standby that had just answered again was spared the calls that had waited for it.
func TestStandbyThatReturnsIsSoonAskedForAHiddenPrimary(t *testing.T) {
	s := newScenario(t, func(s *Setup) { s.StreamsOnly = true })
	asker, standby := s.NewClient(), s.standby(1)
	s.do(handover(s.group(2).ID, standby))
	s.get(asker, 1)
	s.get(asker, 2)
	s.Cut([]*Machine{asker}, where(s.Servers, func(m *Machine) bool { return m != standby }))
	heal := s.Disturb([]*Machine{standby}, []*Machine{asker}, Noise{Stall: true})
	asker.Call(2, 1, recoveryLimit)
	s.Run(1200 * ms)
	call := asker.Call(1, 1, recoveryLimit)
	heal()
	for ; !call.Ended; s.Run(50 * ms) {
		s.expect(s.now-call.Due < 1800*ms, "the standby serves another tenant, and has not been asked for this one")
		asker.Call(2, 1, recoveryLimit)
	}
}

// Seed 9412009246. Each redirect made a server without a lease seem sound, so the client waited 5 s before it dialled another.
func TestClientDialsThePrimaryThoughAStandbyWithoutALeaseRedirectsOtherCalls(t *testing.T) {
	s := newScenario(t, func(s *Setup) { s.Servers = 2 })
	asker, primary, standby := s.NewClient(), s.Primary(1), s.standby(1)
	s.do(handover(s.group(2).ID, standby))
	s.get(asker, 1)
	s.get(asker, 2) // So the client takes tenants that it does not know to the standby.
	s.disturbBoth([]*Machine{asker}, []*Machine{primary}, Noise{Loss: 1, Only: clientDatagrams})
	s.Cut([]*Machine{standby}, s.Others(s.Clients...))
	s.Run(time.Second)
	call := asker.Call(1, 1, recoveryLimit)
	for began := s.now; !call.Ended; s.Run(20 * ms) {
		s.expect(s.now-began < 3*time.Second, "the client has not dialled the primary")
		asker.Call(ids.TenantID(100+s.rand.IntN(100)), 1, recoveryLimit)
	}
}

// Seed 63170004002924 at 32babac. The primary's first reply was late, so its timeout was a second, and the standby
// was asked only that often. Each time the route had changed, so the standby redirected the client to the same primary.
func TestStandbyIsAskedAgainWhenItRedirectsToTheSameHiddenPrimary(t *testing.T) {
	s := newScenario(t, func(s *Setup) { s.Servers = 2 })
	asker, primary, standby := s.NewClient(), s.Primary(2), s.standby(2)
	s.After(1700*ms, s.Disturb([]*Machine{primary}, []*Machine{asker}, Noise{Stall: true}))
	s.get(asker, 2)
	s.Run(1800 * ms)
	s.Cut([]*Machine{asker}, []*Machine{primary})
	call := asker.Call(2, 1, recoveryLimit)
	for !call.Ended {
		s.do(handover(s.group(2).ID, standby)) // There and back, so the route is new and the primary is not.
		s.do(handover(s.group(2).ID, primary))
		s.Run(400 * ms)
	}
	s.expect(call.Outcome == history.Issued, "not served: %v", call.Call)
}
