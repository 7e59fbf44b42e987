package placement

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/health"
	"github.com/ledgerline/tso/internal/core/view"
)

// The kinds of round.
const routine, eager = false, true

// fixture is a real catalog with a planner in charge of it, and servers that report and confirm at once.
type fixture struct {
	*catalog.Catalog
	t       testing.TB
	planner Planner
	config  Config
	now     stamp.Timestamp
	drawn   uint64
	urgent  bool
	verdict health.Verdict // The latest.

	unheard map[ids.Address]bool
	limits  map[ids.Address]float64        // The rates above which servers have a queue. If it is nil, no share changes.
	detours map[ids.Address]time.Duration  // By how much their paths to the store have become longer.
	script  map[ids.Address][]msg.Symptoms // What they report next, whatever their load.
	health  map[ids.Address]*health.Server
	rates   map[ids.TenantID]float64 // The true ones.
	noise   float64                  // The deviation of a report, as a share, on top of chance.
	rand    *rand.Rand

	done []catalog.Operation // By the planner.
}

// begin deals servers s1, s2 and so on into zones, and initialises the cluster.
func begin(t testing.TB, servers, zones int, groups, tenants uint64) *fixture {
	return beginAt(t, 0, servers, zones, groups, tenants)
}

// beginAt is begin, for a cluster that forms at a version.
func beginAt(t testing.TB, at version.Cluster, servers, zones int, groups, tenants uint64) *fixture {
	s := &fixture{
		Catalog: catalog.New(), t: t, config: Config{GroupSize: DefaultGroupSize, MergeAfter: DefaultMergeAfter},
		now: 1_800_000_000 * stamp.Second, rand: rand.New(rand.NewPCG(1, 2)),
		unheard: map[ids.Address]bool{}, rates: map[ids.TenantID]float64{}, health: map[ids.Address]*health.Server{},
	}
	s.commit(catalog.Command{Restart: &catalog.Restart{Cluster: 7, Version: at, Peers: []ids.Address{"m1", "m2", "m3"}}})
	for i := range servers {
		s.start(ids.Address(fmt.Sprint("s", i+1)), fmt.Sprint("z", i%zones+1))
	}
	s.do(catalog.Operation{Kind: catalog.Init, Initial: catalog.Initial{Groups: groups, Tenants: tenants}})
	return s
}

func (s *fixture) commit(cmd catalog.Command) {
	s.t.Helper()
	cmd.Time = s.now
	for _, outcome := range s.Apply(ids.Position{Term: 1, Revision: s.Applied.Revision + 1}, &cmd).Outcomes {
		if outcome.Err != nil {
			s.t.Fatal(outcome.Err)
		}
	}
}

func (s *fixture) start(address ids.Address, zone string) {
	s.drawn++
	s.commit(catalog.Command{Proposal: &catalog.Proposal{Server: address, Incarnation: ids.Incarnation(s.drawn),
		Register: &catalog.Register{Zone: zone, Seen: s.Changed, Lease: time.Second, Build: version.Named("test")}}})
}

func (s *fixture) kill(address ids.Address) {
	s.healthOf(address).NoteDismissed(s.instant())
	dead := &catalog.Dismissal{Incarnations: []ids.Incarnation{s.Servers[address].Incarnation}}
	s.commit(catalog.Command{Dismissing: dead})
	s.commit(catalog.Command{Dismissed: dead})
}

// do sees operations through.
func (s *fixture) do(ops ...catalog.Operation) {
	s.t.Helper()
	s.commit(catalog.Command{Submit: &catalog.Submit{Request: 1, Operations: ops}})
	for len(s.Transfers) > 0 {
		source := s.Servers[s.Groups[s.Transfers[0].Source].Primary]
		s.commit(catalog.Command{Proposal: &catalog.Proposal{Server: source.Address, Incarnation: source.Incarnation, Fenced: s.Changed.Revision}})
	}
}

func (s *fixture) plan(eager bool) []catalog.Operation {
	return s.planner.Plan(Input{Config: s.config, Catalog: s.Catalog, Now: s.now, Eager: eager, Urgent: s.urgent, Strained: s.verdict.Strained && !eager, Full: s.verdict.Full, ReadyFor: func(server *view.Server) time.Duration {
		if s.unheard[server.Address] {
			return 0
		}
		return time.Hour
	}, Share: func(server *view.Server) float64 { return s.healthOf(server.Address).Share() },
		Swamped: func(server *view.Server) bool { return s.healthOf(server.Address).Swamped() }})
}

// round returns the number of operations that it took.
func (s *fixture) round(eager bool) int {
	plan := s.plan(eager)
	s.do(plan...)
	s.done = append(s.done, plan...)
	return len(plan)
}

// pass lets seconds go by, and returns the number of operations in them.
func (s *fixture) pass(seconds int) (ops int) {
	for range seconds {
		ops += s.judgeFor(stamp.Second)
		s.report()
		ops += s.round(routine)
	}
	return ops
}

// judgeFor lets package health judge the servers for a time, with a round after each cut, and returns the number of operations.
func (s *fixture) judgeFor(d stamp.Timestamp) (ops int) {
	if s.limits == nil {
		s.now += d
		return 0
	}
	const step = 100 * stamp.Millisecond
	for range d / step {
		s.now += step
		rates := map[ids.Address]float64{}
		for tenant, rate := range s.rates {
			rates[s.GroupOf(tenant).Primary] += rate
		}
		var machines []*health.Server
		for _, server := range s.ServersWhere((*view.Server).Available) {
			machine := s.healthOf(server.Address)
			machine.Queue, machine.Busy = 0, rates[server.Address] > 3*QuietRate
			machine.Rate = uint64(rates[server.Address])
			if limit, ok := s.limits[server.Address]; ok && rates[server.Address] > limit {
				machine.Queue, machine.Rate = 100*time.Millisecond, uint64(limit)
			}
			machine.Zone, machine.RoundTrip = server.Zone, s.detours[server.Address]
			machine.Queue += machine.RoundTrip
			machine.Stalled = 0
			if script := s.script[server.Address]; len(script) > 0 {
				machine.Symptoms, s.script[server.Address] = script[0], script[1:]
			}
			machines = append(machines, machine)
		}
		s.verdict = health.Judge(s.instant(), machines, nil)
		if s.verdict.Cut {
			s.urgent = true
			ops += s.round(routine)
			s.urgent = false
		}
	}
	return ops
}

func (s *fixture) instant() clock.Instant { return clock.Instant(s.now.Time().UnixNano()) }

func (s *fixture) healthOf(address ids.Address) *health.Server {
	if s.health[address] == nil {
		s.health[address] = new(health.Server)
	}
	return s.health[address]
}

func (s *fixture) report() {
	reports := map[ids.Address]*msg.Load{}
	for _, g := range s.GroupsWhere(nil) {
		var rate, most float64
		load, hottest := msg.Usage{Group: g.ID}, msg.Usage{Group: g.ID}
		for _, tenant := range s.Tenants(g.ID) {
			rate += s.rates[tenant]
			if s.rates[tenant] > most {
				hottest.Tenant, most = tenant, s.rates[tenant]
			}
		}
		if rate > 0 {
			off := max(0, 1+s.rand.NormFloat64()*(s.noise+1/math.Sqrt(rate)))
			load.Rate, hottest.Rate = uint32(math.Round(rate*off)), uint32(most*off)
		}
		r := cmp.Or(reports[g.Primary], &msg.Load{Server: g.Primary})
		r.Groups, r.Tenants, r.Total.Rate = append(r.Groups, load), append(r.Tenants, hottest), r.Total.Rate+load.Rate
		reports[g.Primary] = r
	}
	for _, r := range reports {
		s.planner.Report(s.Catalog, r)
	}
}

// zipf spreads a rate over the tenants in a random order, with exponent 1.
func (s *fixture) zipf(total float64) {
	var sum float64
	for rank := range s.Owners.Len() {
		sum += 1 / float64(rank+1)
	}
	for i, rank := range s.rand.Perm(s.Owners.Len()) {
		s.rates[ids.TenantID(i+1)] = total / sum / float64(rank+1)
	}
}

// skew is the busiest server's true load over the mean. It leaves out, but counts
// in the mean, any server that has nine tenths of its load from one tenant.
func (s *fixture) skew() (skew float64) {
	loads, hottest, total := map[ids.Address]float64{}, map[ids.Address]float64{}, 0.0
	for tenant, rate := range s.rates {
		at := s.GroupOf(tenant).Primary
		loads[at], hottest[at], total = loads[at]+rate, max(hottest[at], rate), total+rate
	}
	for at, load := range loads {
		if hottest[at] < 0.9*load {
			skew = max(skew, load*float64(len(s.Servers))/total)
		}
	}
	return skew
}

func (s *fixture) memberships(address ids.Address) int {
	return len(s.GroupsWhere(func(g *view.Group) bool { return slices.Contains(g.Members, address) }))
}

// wantWhole demands three live members of every group, in so many zones.
func (s *fixture) wantWhole(zones int) {
	s.t.Helper()
	for _, g := range s.GroupsWhere(nil) {
		live, in := 0, map[string]bool{}
		for _, member := range g.Members {
			if server := s.Servers[member]; server.Available() {
				live, in[server.Zone] = live+1, true
			}
		}
		if live != ids.GroupSize || len(in) != zones {
			s.t.Fatalf("group %d has members %v: %d available, in %d zones; want 3 in %d", g.ID, g.Members, live, len(in), zones)
		}
	}
}

func (s *fixture) wantStill(seconds int, why string) {
	s.t.Helper()
	if ops := s.pass(seconds); ops > 0 {
		s.t.Fatalf("%s, but the planner started %d operations, the last %+v", why, ops, s.done[len(s.done)-1])
	}
}

func (s *fixture) wantPrimaries(address ids.Address, least, most int) {
	s.t.Helper()
	if got := s.Leads(address); got < least || got > most {
		s.t.Fatalf("%s has %d primaries; want %d to %d", address, got, least, most)
	}
}
