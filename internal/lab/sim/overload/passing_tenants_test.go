package overload

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// The busiest tenants come and go, among many quiet ones that stay.
func TestNewServerGetsGroupsThoughBusyTenantsKeepBeingDeleted(t *testing.T) {
	scene.WithAndWithout(t, func(t *testing.T, deletes bool) {
		const groups = 12
		s := scene.NewStory(t, func(s *sim.Setup) { s.Servers, s.Groups, s.Tenants = 3, groups, 120 })
		s.Perform(catalog.Operation{Kind: catalog.Resume})
		newcomer, passing := s.AddMachine("newcomer", sim.StartServer), ids.TenantID(1000)
		s.After(sim.RecoveryLimit, newcomer.Start)
		for range 30 {
			var busy []ids.TenantID
			for group := range ids.GroupID(groups) {
				create := scene.Create(passing)
				create.Target = group + 1
				s.Perform(create)
				busy, passing = append(busy, passing), passing+1
			}
			for range 200 {
				for _, tenant := range busy {
					s.Clients[0].Call(tenant, 1, time.Second)
				}
				s.Run(10 * sim.Milli)
			}
			if deletes {
				s.Perform(scene.Remove(busy...))
			}
		}
		led := 0
		for _, group := range s.Catalog().Groups {
			if group.Primary == newcomer.Address {
				led++
			}
		}
		s.Expect(led > 0, "the new server leads no group")
	})
}
