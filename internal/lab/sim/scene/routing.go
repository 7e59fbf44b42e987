package scene

import (
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/sim"
)

// Each of these scenarios needs a coincidence that the seeds seldom draw. Each catches a bug in package planted.

// ClientBehind returns a new client that knows some tenants' routes, and from then on can reach only one server.
func (s Scenario) ClientBehind(server *sim.Machine, tenants ...ids.TenantID) *sim.Machine {
	client := s.NewClient()
	for _, tenant := range tenants {
		s.Get(client, tenant)
	}
	s.Cut([]*sim.Machine{client}, s.Others(client, server))
	return client
}
