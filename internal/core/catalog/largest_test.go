package catalog

import (
	"fmt"
	"maps"
	"math"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/view"
)

// The large catalog has the longest IDs and names. Its groups are numbered from firstGroup:
//
//	0           is full
//	1           has room for MaxCommandTenants, and no more
//	2           is empty
//	all others  have 196 or 197 tenants
const (
	firstGroup  ids.GroupID  = 1 << 62
	firstTenant ids.TenantID = 1 << 63
	newTenant                = firstTenant + MaxTenants // This ID and those above it are unused.

	fullGroup, roomyGroup, emptyGroup, plainGroup = firstGroup, firstGroup + 1, firstGroup + 2, firstGroup + 3

	// Only so many servers have groups, so that each has more than one command can drain.
	busyServers = 16
)

func longName(n int) ids.Address { return ids.Address(fmt.Sprintf("%0*d", ids.MaxNameBytes, n)) }

func span[ID ids.TenantID | ids.GroupID](first ID, count int) []ID {
	ids := make([]ID, count)
	for i := range ids {
		ids[i] = first + ID(i)
	}
	return ids
}

func skipIfSlow(t testing.TB) {
	build, _ := debug.ReadBuildInfo()
	if testing.Short() || slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("a long test, which takes minutes under the race detector; ./test.sh --long runs it without")
	}
}

// large returns a catalog with MaxServers, and with room for so many more groups and tenants.
func large(t testing.TB, spareGroups, spareTenants int) *fixture {
	skipIfSlow(t)
	s := formed(t)
	s.apply, s.drawn, s.Applied.Revision = s.Apply, 1<<63, 1<<62
	for n := range busyServers {
		s.register(longName(n), string(longName(n%3)))
	}
	groups, next := make([]SavedGroup, MaxGroups-spareGroups), firstTenant
	for i := range groups {
		size := (MaxTenants - spareTenants - int(next-firstTenant)) / (len(groups) - i)
		if i < 3 {
			size = []int{MaxGroupTenants, MaxGroupTenants - MaxCommandTenants, 0}[i]
		}
		groups[i] = SavedGroup{ID: firstGroup + ids.GroupID(i), Tenants: span(next, size), Pinned: true}
		next += ids.TenantID(size)
	}
	s.do(Operation{Kind: Restore, Backup: &Backup{
		Cluster: 1, Time: dawn, Limit: dawn, Groups: groups, LastGroup: firstGroup + MaxGroups, Initial: Initial{Groups: 1},
	}})
	for n := busyServers; n < ids.MaxServers; n++ {
		s.register(longName(n), string(longName(n%3)))
	}
	return s
}

// scattered returns up to count tenants, evenly from some groups.
func (s *fixture) scattered(groups []ids.GroupID, count int) (tenants []ids.TenantID) {
	for i := range count {
		if own := s.Tenants(groups[i%len(groups)]); i/len(groups) < len(own) {
			tenants = append(tenants, own[i/len(groups)])
		}
	}
	return tenants
}

// fillQueue queues as many transfers, with as many tenants, as commands and claims can.
func (s *fixture) fillQueue(first ids.GroupID) {
	for _, from := range []ids.GroupID{first, first + MaxCommandGroups} {
		s.ask(move(emptyGroup, s.scattered(span(from, MaxCommandGroups), MaxCommandTenants)...))
	}
	claims := map[ids.Address][]Claim{}
	for _, id := range span(first+maxTransfers, maxClaims+1) {
		g := s.Groups[id]
		claims[g.Members[1]] = append(claims[g.Members[1]], Claim{Group: id, Epoch: g.Epoch})
	}
	for _, standby := range slices.Sorted(maps.Keys(claims)) {
		s.from(standby, Proposal{Claim: claims[standby]})
	}
}

// Largest returns a catalog that has reached every limit at once. On the way it checks that each limit holds.
func Largest(t testing.TB) *Catalog {
	s := large(t, 0, 0)
	for i, sources := range slices.Collect(slices.Chunk(span(plainGroup+1, maxMerges), maxMerges/4)) { // No one group has room for all.
		s.do(merge(plainGroup+ids.GroupID(i)*3*maxMerges, sources...))
	}
	var splits []Operation
	for _, id := range span(plainGroup+1+maxMerges, maxMerges) {
		splits = append(splits, split(id, s.Tenants(id)[0]))
	}
	s.ask(splits...)
	s.settle()
	for range maxAccepted + 1 {
		s.ask(Operation{Kind: Pause, ID: s.drawn, Tenants: span(firstTenant, maxAcceptedNames/maxAccepted), Target: fullGroup, Server: longName(0)})
	}
	advanced := forced(Operation{Kind: Advance, Tenants: span(firstTenant, MaxOffsets), To: stamp.Max / 2})
	s.do(advanced)
	s.do(Operation{Kind: Limit, Tenants: span(firstTenant, MaxLimits), Rates: view.Rates{Requests: math.MaxUint32, Values: math.MaxUint32}})

	s.refuses(create(0, newTenant), "20000000 tenants at most")
	s.refuses(split(fullGroup, firstTenant), "100000 groups at most")
	s.refuses(move(fullGroup, s.Tenants(plainGroup)[0]), "over 250000 tenants")
	s.refuses(forced(advance(firstTenant+MaxOffsets, dawn+hour)), "100000 different tenants at most")
	s.refuses(limit(view.Rates{Values: 1}, firstTenant+MaxLimits), "limit 100000 tenants at most")
	s.refuses(remove(span(firstTenant, MaxCommandTenants+1)...), "100000 tenants or 4096 groups at most")
	s.refuses(Operation{Kind: Unpin, Groups: span(firstGroup, MaxCommandGroups+1)}, "100000 tenants or 4096 groups at most")
	s.refuses(remove(s.scattered(span(firstGroup+20_000, MaxCommandGroups+1), MaxCommandTenants)...), "would change 4097 groups")
	s.register(longName(ids.MaxServers), "")

	advanced.To = stamp.Max
	s.Version = version.CarriedCommands - 1 // There the advance takes no place in the queue.
	s.ask(advanced)                         // An announcement makes an offset's record longer.
	s.Version = version.Newest
	for _, tenant := range span(firstTenant+MaxOffsets, MaxOffsetRecords-MaxOffsets) { // As if they had been created again.
		s.Offsets[tenant], s.announced[tenant] = s.Offsets[firstTenant], true
	}
	s.fillQueue(firstGroup + 20_000)
	s.refuses(remove(s.Tenants(plainGroup)[0]), "queued already")

	queued := 0
	for _, transfer := range s.Transfers {
		queued += len(transfer.Tenants)
	}
	got := []int{len(s.Groups), s.Owners.Len(), len(s.announced), len(s.Servers), len(s.Transfers), queued, len(s.Merges), len(s.Accepted)}
	want := []int{MaxGroups, MaxTenants, MaxOffsetRecords, ids.MaxServers, maxTransfers + maxClaims, maxTransferTenants, maxMerges, maxAccepted}
	if !slices.Equal(got, want) {
		t.Fatalf("the catalog's tables have %v entries; want %v", got, want)
	}
	for _, g := range s.Groups {
		g.Epoch, g.SplitFrom = math.MaxUint64, math.MaxUint64 // No test can run for long enough to make these so long.
	}
	s.fillArchive(MaxArchived, stamp.Max)
	s.keepPast(span(newTenant, maxDeletions), dawn)
	for i := range s.Accepted {
		s.Accepted[i].Unchanged = s.Accepted[i].Tenants
	}
	text := string(longName(0)) + string(longName(0))
	for kind := range eventKinds {
		for i := range MaxEvents + maxChurn {
			s.record(Event{
				Churn: i >= MaxEvents && (kind == CommandEvent || kind == MoveEvent),
				Kind:  kind, What: text, Reason: text, By: text, From: text, Result: Refused, ID: math.MaxUint64,
				Tenants: span(firstTenant, maxEventIDs), Groups: span(firstGroup, maxEventIDs), Servers: slices.Repeat([]ids.Address{longName(0)}, 2*ids.GroupSize),
			})
		}
	}
	return s.Catalog
}

// Restored returns the catalog of a new cluster that was restored from b.
func Restored(t testing.TB, b *Backup) *Catalog {
	s := formed(t, "", "", "")
	s.apply = s.Apply
	s.do(Operation{Kind: Restore, Backup: b})
	return s.Catalog
}

// clone returns a fixture that shares nothing that Apply changes. It is faster than loading a snapshot.
func (s *fixture) clone(t testing.TB) *fixture {
	c, copied := s.Clone(), *s
	copied.Catalog, copied.apply, copied.t, copied.outcomes = c, c.Apply, t, map[RequestID][]Outcome{}
	return &copied
}
