package sickness

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/store/stats"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// saving is ample time for a slowdown to reach the catalog.
const saving = 8 * time.Second

// slowdownsOf returns what the latest catalog has on a subject, which is no group.
func slowdownsOf(s scene.Scenario, of report.Subject) []report.Event {
	of.Group = s.Catalog().Owners.Of(of.Tenant)
	return stats.Slowdowns(s.Catalog().Slowdowns, stats.Trace{Subject: of}, []ids.TenantID{of.Tenant})
}

// askOften has a client call for a tenant every 20 ms for a time.
func askOften(s scene.Scenario, client *sim.Machine, tenant ids.TenantID, d time.Duration) {
	for at := time.Duration(0); at < d; at += 20 * sim.Milli {
		s.After(at, func() { client.Call(tenant, 1, sim.RecoveryLimit) })
	}
}

func TestEachSlowdownLeavesItsCauseAndNoOtherThroughARestart(t *testing.T) {
	const tenant = 2
	for kind, slowDown := range map[string]func(s scene.Scenario){
		"throttled": func(s scene.Scenario) {
			s.Perform(catalog.Operation{Kind: catalog.Limit, Tenants: []ids.TenantID{tenant}, Rates: view.Rates{Requests: 20}})
			s.Run(3 * time.Second)
			s.Perform(catalog.Operation{Kind: catalog.Limit, Tenants: []ids.TenantID{tenant}})
		},
		"network": func(s scene.Scenario) {
			heal := s.Cut(s.Clients, s.Servers)
			s.Run(400 * sim.Milli)
			heal()
		},
		"stall": func(s scene.Scenario) { // It ends with another leader.
			leader, follower := s.Leader(), s.Follower()
			follower.Pause()
			leader.PowerOff()
			s.Run(700 * sim.Milli)
			follower.Resume()
			s.After(saving, leader.Start)
		},
	} {
		t.Run(kind, func(t *testing.T) {
			s := scene.NewScenario(t, scene.WithLease(scene.Adaptive))
			askOften(s, s.Clients[0], tenant, saving+5*time.Second)
			s.Run(saving)
			began := sim.Origin.Add(s.Now())
			slowDown(s)
			s.Run(saving + time.Second)
			s.RestartStore()
			span := report.Span{Since: began.Add(-saving / 2), Until: began.Add(saving / 2)}
			found := span.Of(slowdownsOf(s, report.Subject{Tenant: tenant}))
			s.Expect(len(found) > 0 && len(report.OfKinds(found, kind)) == len(found), "the tenant's slowdowns are %+v", found)
			s.Expect(found[len(found)-1].Time.After(began.Add(-100*sim.Milli)), "it began at %v, and is recorded as %+v", began, found)
			others := span.Of(slowdownsOf(s, report.Subject{Tenant: tenant + 1}))
			s.Expect(kind != "throttled" || len(others) == 0, "another tenant's slowdowns are %+v", others)
		})
	}
}

func TestASickServerIsOnRecordWithItsEvidence(t *testing.T) {
	f := newFleet(t, 6, light)
	sick := f.Primary(1)
	cure := throttled(f, sick)
	f.Run(5 * time.Second)
	cure()
	f.Run(saving)
	found := report.OfKinds(slowdownsOf(f.Scenario, report.Subject{}), "sick")
	f.Expect(len(found) > 0 && slices.Equal(found[0].Servers, []ids.Address{sick.Address}) && strings.Contains(found[0].Reason, "stalling"), "the record has %+v", found)
}

func TestThrottledTenantsAddNoEntryToTheLog(t *testing.T) {
	const tenants, during = 300, 20 * time.Second
	s := scene.NewScenario(t, func(s *sim.Setup) { s.Tenants = tenants })
	s.Primary(1).BiasTime(0) // Just below its ceilings, it would ask for a raise whenever a large call came by chance.
	s.Run(5 * time.Second)
	entries := func() ids.Revision {
		before := s.Catalog().Applied.Revision
		s.Run(during)
		return s.Catalog().Applied.Revision - before
	}
	var all []ids.TenantID
	for id := range ids.TenantID(tenants - 6) {
		all = append(all, id+7)
	}
	s.Perform(catalog.Operation{Kind: catalog.Limit, Tenants: all, Rates: view.Rates{Requests: 1}})
	usual := entries()
	for at := time.Duration(0); at < during; at += 400 * sim.Milli {
		s.After(at, func() {
			for _, id := range all {
				s.Clients[0].Call(id, 1, sim.RecoveryLimit)
			}
		})
	}
	flooded := entries()
	found := slowdownsOf(s, report.Subject{Tenant: tenants})
	s.Expect(len(found) > 0 && found[0].Kind == "throttled" && found[0].Incomplete, "the record has %+v", found)
	s.Expect(flooded <= usual+ids.Revision(len(s.Servers)), "%d entries, against a usual %d", flooded, usual) // Each server's last raise may fall either side.
}
