package scene

import (
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/sim"
)

// WithGathering has even a small fleet's early rounds gathered.
func WithGathering(s *sim.Setup) { s.Lanes, s.GatherFrom = lease.MaxLanes, 1 }

// GathererOf returns the member that gets the next offer of a tenant's primary, which a client asks meanwhile.
func (s Scenario) GathererOf(client *sim.Machine, tenant ids.TenantID) (gatherer *sim.Machine) {
	s.T.Helper()
	for _, member := range s.Members {
		defer s.Disturb([]*sim.Machine{s.Primary(tenant)}, []*sim.Machine{member}, sim.Noise{Only: func(m *msg.Message) bool {
			if m != nil && m.Offer != nil {
				gatherer = member
			}
			return false
		}})()
	}
	for end := s.Now() + sim.RecoveryLimit; gatherer == nil && s.Now() < end; {
		s.Get(client, tenant)
	}
	s.Expect(gatherer != nil, "the primary of tenant %d makes no offers", tenant)
	return gatherer
}
