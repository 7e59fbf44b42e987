package server

import (
	"maps"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/core/wire"
)

// crowd is how many requests a batch has for each tenant. It is more than is prefetched at once.
const crowd = maxPrefetch + 36

// askCrowd makes one batch, as a reader does. Each request's ID is its tenant's.
func (s *fixture) askCrowd(tenants ...ids.TenantID) {
	var requests []wire.Request
	for range crowd {
		for _, tenant := range tenants {
			requests = append(requests, wire.Request{ID: wire.RequestID(tenant), Tenant: tenant, Count: 1, Mode: wire.Direct})
		}
	}
	s.BeginBatch()
	s.Prefetch(requests)
	for _, request := range requests {
		s.Ask(s.at, request, nil)
	}
	s.EndBatch(s.at)
}

// takeIssued empties the outbox of answers, and returns how many values each tenant of askCrowd has got.
func (s *fixture) takeIssued() map[ids.TenantID]int {
	s.Helper()
	issued, seen := map[ids.TenantID]int{}, map[stamp.Timestamp]bool{}
	for _, reply := range s.takeAnswers() {
		if reply.Verdict != wire.Issued {
			continue
		}
		if seen[reply.First] {
			s.Fatalf("%d was issued twice", reply.First)
		}
		seen[reply.First] = true
		issued[ids.TenantID(reply.ID)]++
	}
	return issued
}

func TestChangeStopsABatchWhoseTenantsHaveJustBeenServed(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*fixture)
		want   map[ids.TenantID]int
	}{
		"none": {func(*fixture) {}, map[ids.TenantID]int{1: crowd, 3: crowd}},
		"a seal": {func(s *fixture) {
			s.submit(catalog.Operation{Kind: catalog.Move, Tenants: []ids.TenantID{1}, Target: 2})
		}, map[ids.TenantID]int{3: crowd}},
		"a handover": {func(s *fixture) {
			s.submit(catalog.Operation{Kind: catalog.Handover, Groups: []ids.GroupID{1}, Server: "other"})
		}, nil},
		"a departure": {func(s *fixture) { s.Leave(s.at) }, nil},
		"a dismissal": {func(s *fixture) { s.dismiss("me") }, nil},
		"a member's word of a dismissal": {func(s *fixture) {
			s.Step(s.at, "a", &msg.Message{Grant: &msg.Grant{Incarnation: s.current.incarnation, Dismissing: true}})
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := beginAtRest(t)
			s.askCrowd(1, 3)
			s.confirm()
			s.expectIssued(2 * crowd)

			s.askCrowd(1, 3)
			c.change(s)
			s.confirm()
			if got := s.takeIssued(); !maps.Equal(got, c.want) {
				t.Errorf("of the batch that was waiting, issued %v; want %v", got, c.want)
			}
			s.askCrowd(1, 3)
			s.confirm()
			if got := s.takeIssued(); !maps.Equal(got, c.want) {
				t.Errorf("of the next batch, issued %v; want %v", got, c.want)
			}
		})
	}
}

func TestEachBatchLeavesOnlyOnItsOwnRound(t *testing.T) {
	const roundTrip = 2 * time.Millisecond
	s := beginOnPath(t, roundTrip)
	s.askCrowd(1)
	first := s.takeRenewals()
	s.at = s.at.Add(roundTrip / 2)
	s.askCrowd(3)
	second := s.takeRenewals()
	for i, round := range [][]msg.Addressed{first, second} {
		s.grantEach(round[:2])
		s.expectIssued(0)
		s.grantEach(round[2:])
		if got, want := s.takeIssued(), (map[ids.TenantID]int{ids.TenantID(1 + 2*i): crowd}); !maps.Equal(got, want) {
			t.Errorf("round %d issued %v; want %v", i+1, got, want)
		}
	}
}

// No delta says that the old incarnation's groups are lost: the server finds that out by itself.
func TestServerThatStartsAfreshLeadsNoTenantThatItHasServed(t *testing.T) {
	s := beginAtRest(t)
	s.askCrowd(1)
	s.confirm()
	s.expectIssued(crowd)
	s.Step(s.at, "a", &msg.Message{Grant: &msg.Grant{Incarnation: s.current.incarnation, Begun: s.current.holder.Next()}})
	s.ask(wire.Request{Tenant: 1, Mode: wire.Direct})
	s.pass(blockedLimit)
	if reply := s.expect(wire.Refused); reply.Reason != wire.NoPrimary {
		t.Errorf("refused because %v; want %v", reply.Reason, wire.NoPrimary)
	}
}

func TestNewLimitAndOffsetHoldForATenantThatHasJustBeenServed(t *testing.T) {
	s := beginAtRest(t)
	s.askCrowd(1, 3)
	s.confirm()
	s.expectIssued(2 * crowd)

	s.submit(catalog.Operation{Kind: catalog.Limit, Tenants: []ids.TenantID{1}, Rates: view.Rates{Requests: 10}})
	s.askCrowd(1, 3)
	s.confirm()
	if got := s.takeIssued(); got[1] != 10 || got[3] != crowd {
		t.Errorf("issued %v; want 10 to tenant 1, and %d to tenant 3", got, crowd)
	}

	const target = 5000 * stamp.Second
	position := ids.Position{Term: 1, Revision: s.view.Changed.Revision + 1}
	advance := view.Delta{Previous: s.view.Changed, Position: position, Offsets: map[ids.TenantID]view.Offset{3: {InUse: target}}}
	s.Step(s.at, "a", &msg.Message{Deltas: []view.Delta{advance}})
	s.ask(wire.Request{Tenant: 3})
	s.confirm()
	if reply := s.expect(wire.Issued); reply.First <= target {
		t.Errorf("issued %d; want more than %d", reply.First, target)
	}
}

// There are more tenants than the table has slots at first, so they displace each other, and the table grows.
func TestTenantsThatShareASlotKeepTheirOwnGroupsAndCounts(t *testing.T) {
	s, want := beginAtRest(t), map[ids.TenantID]int{}
	var all []ids.TenantID
	for tenant := ids.TenantID(10); len(all) < 2*minStandings; tenant++ {
		group := ids.GroupID(1 + tenant%2)
		s.submit(catalog.Operation{Kind: catalog.Create, Tenants: []ids.TenantID{tenant}, Target: group})
		all = append(all, tenant)
		if group == 1 {
			want[tenant] = crowd
		}
	}
	observed := 0
	s.config.ObserveWait = func(time.Duration) { observed++ }
	for interval := range 2 {
		s.census.endInterval(s.at)
		s.askCrowd(all[interval:]...) // Without the first tenant, every other one's tally has a new place.
		s.at = s.at.Add(5 * time.Millisecond)
		s.confirm()
		if got := s.takeIssued(); !maps.Equal(got, want) || observed != len(want)*crowd {
			t.Fatalf("issued %v, and observed %d waits; want %v, and a wait for each", got, observed, want)
		}
		var waits msg.Waits
		for range crowd {
			waits.Add(5*time.Millisecond, false)
		}
		for tenant := range want {
			if got := s.census.tallyOf(tenant); got.requests != crowd || got.waits != waits {
				t.Fatalf("tenant %d has the tally %+v; want %d requests, and the waits %+v", tenant, got, crowd, waits)
			}
		}
		delete(want, all[0])
		observed = 0
	}
}

func TestAuditFindsAStandingThatHasOutlivedAChange(t *testing.T) {
	s := beginAtRest(t)
	s.askCrowd(1)
	s.view.LeastOffset++
	defer func() {
		if recover() == nil {
			t.Error("the server went on")
		}
	}()
	s.run(minStandings*s.interval()+time.Second, nil)
}

// next returns a delta that follows the server's view, and changes nothing.
func (s *fixture) next() view.Delta {
	position := s.view.Changed
	position.Revision++
	return view.Delta{Cluster: s.view.Cluster, Version: s.view.Version, Previous: s.view.Changed, Position: position, LeastOffset: s.view.LeastOffset}
}

func TestDeltaVoidsTheStandingsThatItChanges(t *testing.T) {
	const served, elsewhere = ids.TenantID(1), ids.TenantID(2)
	for name, c := range map[string]struct {
		change func(*fixture, *view.Delta)
		kept   bool // The standing of the tenant that is served.
	}{
		"a creation in another group": {func(s *fixture, d *view.Delta) {
			d.Groups, d.Owners = []view.Group{*s.view.Groups[2]}, []view.Owned{{Group: 2, Tenants: []ids.TenantID{9}}}
		}, true},
		"a tenant's arrival": {func(s *fixture, d *view.Delta) {
			d.Owners = []view.Owned{{Group: 1, Tenants: []ids.TenantID{elsewhere}}}
		}, true},
		"its deletion":       {func(s *fixture, d *view.Delta) { d.Owners = []view.Owned{{Tenants: []ids.TenantID{served}}} }, false},
		"its group's record": {func(s *fixture, d *view.Delta) { d.Groups = []view.Group{*s.view.Groups[1]} }, false},
		"the least offset":   {func(s *fixture, d *view.Delta) { d.LeastOffset++ }, false},
		"a restart":          {func(s *fixture, d *view.Delta) { d.RestartFloor = s.view.Groups[1].Ceiling }, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := beginAtRest(t)
			s.standingOf(elsewhere)
			s.standingOf(served).tallyAt = 7 // Only an entry that is kept has this afterwards.
			d := s.next()
			c.change(s, &d)
			s.Step(s.at, "a", &msg.Message{Deltas: []view.Delta{d}})
			if kept := s.standingOf(served).tallyAt == 7; kept != c.kept {
				t.Errorf("the standing was kept: %v; want %v", kept, c.kept)
			}
			if got, want := *s.standingOf(elsewhere), s.findStanding(elsewhere); got != want {
				t.Errorf("another server's tenant has the standing %+v; want %+v", got, want)
			}
		})
	}
}

// BenchmarkStandingsBesideDeltas looks up a few thousand of a million tenants, with a delta for other groups after each batch.
func BenchmarkStandingsBesideDeltas(b *testing.B) {
	const tenants, asked, batch = 1_000_000, 4096, 256
	s := beginWithLease(b, time.Hour)
	d, all := s.next(), make([]ids.TenantID, tenants)
	for i := range all {
		all[i] = ids.TenantID(10 + i)
	}
	d.Owners = []view.Owned{{Group: 1, Tenants: all}}
	s.Step(s.at, "a", &msg.Message{Deltas: []view.Delta{d}})
	for i := 0; b.Loop(); i++ {
		s.tallyFor(s.standingOf(all[i*2654435761%asked*(tenants/asked)]))
		if i%batch == 0 {
			s.Step(s.at, "a", &msg.Message{Deltas: []view.Delta{s.next()}})
		}
	}
}
