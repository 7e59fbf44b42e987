package commands

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestACrowdOfCreationsSharesEntriesAndEachHasItsOwnOutcome(t *testing.T) {
	const first, tenants = 1000, 250
	s, made, refused := scene.NewScenario(t), 0, 0
	before := s.Catalog().Applied.Revision
	for i := range ids.TenantID(2 * tenants) { // Two operators want each ID.
		create := scene.Create(first + i/2)
		create.MustChange = true
		s.Submit(create, func(o catalog.Outcome) {
			if o.Err == nil {
				made++
			} else {
				refused++
			}
		})
	}
	s.Until("every command has ended", func() bool { return made+refused == 2*tenants })
	s.Expect(made == tenants, "%d commands made %d tenants", made, tenants)
	entries := s.Catalog().Applied.Revision - before
	s.Expect(entries < tenants/5, "%d commands took %d entries", 2*tenants, entries)
	s.Served()
}

func TestTheBalancerWorksWhileTenantsComeAndGoInEveryGroup(t *testing.T) {
	s := scene.NewScenario(t, scene.WithGroups(40))
	s.Perform(catalog.Operation{Kind: catalog.Resume})
	returned := s.Servers[0]
	returned.Kill()
	s.Run(21 * time.Second) // The balancer spares new groups for 20 s.
	for caller := range ids.TenantID(8) {
		var next func(catalog.Outcome)
		count := ids.TenantID(0)
		next = func(catalog.Outcome) {
			op := scene.Create(1000 + caller)
			op.Target = ids.GroupID(1 + (5*caller+count/2)%40)
			if count%2 == 1 {
				op = scene.Remove(1000 + caller)
			}
			count++
			s.Submit(op, next)
		}
		next(catalog.Outcome{})
	}
	s.Run(500 * sim.Milli)
	returned.Start()
	s.Until("the server has been given groups", func() bool { return s.Catalog().Leads(returned.Address) > 0 })
}
