package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/homes"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/core/wire"
)

var zoneNames = []string{"z1", "z2", "z3"}

// region is a fixture whose clients are in three zones, and whose servers track their tenants' homes.
type region struct {
	*fixture
	homes    map[ids.TenantID]string // Any other tenant has clients in every zone.
	trackers map[ids.Address]*homes.Tracker
	clock    clock.Instant
}

func beginRegion(t testing.TB, servers int, groups, tenants uint64, rate float64) *region {
	s := &region{fixture: beginAt(t, version.Homes, servers, len(zoneNames), groups, tenants), homes: map[ids.TenantID]string{}, trackers: map[ids.Address]*homes.Tracker{}}
	s.zipf(rate)
	return s
}

// deal gives the tenants homes, the busiest first, so that each zone that is named has about the same load. "" is no home.
func (s *region) deal(zones ...string) {
	loads := make([]float64, len(zones))
	for _, tenant := range slices.SortedFunc(maps.Keys(s.rates), func(a, b ids.TenantID) int { return cmp.Or(cmp.Compare(s.rates[b], s.rates[a]), cmp.Compare(a, b)) }) {
		least := slices.Index(loads, slices.Min(loads))
		s.homes[tenant] = zones[least]
		loads[least] += s.rates[tenant]
	}
}

// draw returns how many requests come in a second, at a rate.
func (s *region) draw(rate float64) (n uint32) {
	if rate > 30 {
		return uint32(max(rate+s.rand.NormFloat64()*(s.noise*rate+math.Sqrt(rate)), 0))
	}
	for at := s.rand.ExpFloat64(); at < rate; at += s.rand.ExpFloat64() {
		n++
	}
	return n
}

// serve adds a second of a group's requests to its primary's report.
func (s *region) serve(g *view.Group, report *msg.Load, tracker *homes.Tracker) {
	usage, hottest, byZone := msg.Usage{Group: g.ID}, msg.Usage{Group: g.ID}, make([]msg.ZoneRate, len(zoneNames))
	for i, zone := range zoneNames {
		byZone[i] = msg.ZoneRate{Group: g.ID, Zone: wire.ZoneTag(zone)}
	}
	for _, tenant := range s.Tenants(g.ID) {
		var vote homes.Vote
		before, home, rate := usage.Rate, s.homes[tenant], s.rates[tenant]
		for i, zone := range zoneNames {
			var requests uint32
			switch home {
			case zone:
				requests = s.draw(rate)
			case "":
				requests = s.draw(rate / float64(len(zoneNames)))
			}
			vote.Add(byZone[i].Zone, requests)
			usage.Rate, byZone[i].Rate = usage.Rate+requests, byZone[i].Rate+requests
		}
		tracker.Note(s.clock, time.Second, tenant, vote)
		if usage.Rate-before > hottest.Rate {
			hottest.Tenant, hottest.Rate = tenant, usage.Rate-before
		}
	}
	report.Groups, report.Tenants, report.Total.Rate = append(report.Groups, usage), append(report.Tenants, hottest), report.Total.Rate+usage.Rate
	report.Zones.Groups = append(report.Zones.Groups, byZone...)
}

func (s *region) report() {
	s.now, s.clock = s.now+stamp.Second, s.clock.Add(time.Second)
	for _, server := range s.ServersWhere(nil) {
		tracker, report := cmp.Or(s.trackers[server.Address], &homes.Tracker{Zone: wire.ZoneTag(server.Zone)}), &msg.Load{Server: server.Address}
		s.trackers[server.Address] = tracker
		for _, g := range s.GroupsWhere(func(g *view.Group) bool { return g.Primary == server.Address }) {
			s.serve(g, report, tracker)
		}
		report.Zones.Strays = tracker.TakeStrays(s.clock, &s.View, server.Address)
		s.planner.Report(s.Catalog, report)
	}
}

// pass lets seconds go by, and returns the operations in them.
func (s *region) pass(seconds int) []catalog.Operation {
	s.done = nil
	for range seconds {
		s.report()
		s.round(routine)
	}
	return s.done
}

// atHome returns the share of requests that are served in their tenant's home, of the tenants that have one.
func (s *region) atHome() float64 {
	var served, all float64
	for tenant, home := range s.homes {
		if home == "" {
			continue
		}
		all += s.rates[tenant]
		if s.Servers[s.GroupOf(tenant).Primary].Zone == home {
			served += s.rates[tenant]
		}
	}
	return served / all
}

// moved returns the requests a second of the tenants that some operations have moved, as a share of all.
func (s *region) moved(ops []catalog.Operation) float64 {
	var moved, all float64
	for _, rate := range s.rates {
		all += rate
	}
	for _, op := range ops {
		if op.Kind == catalog.Handover {
			op.Tenants = s.Tenants(op.Groups[0])
		}
		for _, tenant := range op.Tenants {
			moved += s.rates[tenant]
		}
	}
	return moved / all
}
