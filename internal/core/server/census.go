package server

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/wire"
)

const (
	// The census has 1<<censusBits buckets of censusWays tallies: 64 KiB, and three times the tenants of a usual server.
	censusBits = 9
	censusWays = 4

	// watchTime is how long a tenant is reported after an operator last looked at it.
	watchTime = time.Minute
	// watchedRank is above the count of any tenant in one interval, so a tally that starts there is never replaced.
	watchedRank = 1 << 31
)

// census counts each tenant's requests between two load reports, for operators. It takes constant memory and constant
// time whatever the number of tenants.
//
// A tenant hashes to one bucket, and each bucket runs the Space-Saving algorithm (Metwally et al., 2005): a tenant that
// finds the bucket full replaces the tally of the lowest rank, and inherits that rank. So a tenant with over a quarter
// of its bucket's requests is always present. A tally holds only what was counted for its own tenant, and so is never
// too high.
type census struct {
	since   clock.Instant
	buckets [1 << censusBits][censusWays]tally
	watched map[ids.TenantID]clock.Instant // When a member last asked for each tenant.
}

type tally struct {
	tenant   ids.TenantID // Zero in an unused tally.
	rank     uint32       // The tenant's requests, plus the rank that the tally began with.
	requests uint32
	values   uint64
	waits    msg.Waits
}

// exact reports whether the tally has counted all of its tenant's requests in this interval.
func (t *tally) exact() bool { return t.rank == t.requests || t.rank >= watchedRank }

func (t *tally) addRequests(n uint32) { t.rank, t.requests = t.rank+n, t.requests+n }

// claim returns a tenant's tally, and makes one if there is none.
func (c *census) claim(tenant ids.TenantID) *tally {
	const golden = 0x9e3779b97f4a7c15 // Fibonacci hashing spreads IDs that differ by a constant, as a group's do.
	bucket := &c.buckets[uint64(tenant)*golden>>(64-censusBits)]
	lowest := &bucket[0]
	for i := range bucket {
		t := &bucket[i]
		if t.tenant == tenant {
			return t
		}
		if t.tenant == 0 { // A bucket fills from its start, so the tenant is not further on.
			t.tenant = tenant
			return t
		}
		if t.rank < lowest.rank {
			lowest = t
		}
	}
	*lowest = tally{tenant: tenant, rank: lowest.rank}
	return lowest
}

// count notes a request that has been served.
func (c *census) count(tenant ids.TenantID, values uint32) *tally {
	t := c.claim(tenant)
	t.addRequests(1)
	t.values += uint64(values)
	return t
}

// watch makes the next reports include some tenants, however quiet they are.
func (c *census) watch(tenants []ids.TenantID, now clock.Instant) {
	if c.watched == nil {
		c.watched = map[ids.TenantID]clock.Instant{}
	}
	for _, tenant := range tenants[:min(len(tenants), msg.MaxWatched)] {
		c.watched[tenant] = now
	}
	if extra := len(c.watched) - msg.MaxWatched; extra > 0 {
		oldestFirst := slices.SortedFunc(maps.Keys(c.watched), func(a, b ids.TenantID) int {
			return cmp.Or(cmp.Compare(c.watched[a], c.watched[b]), cmp.Compare(a, b))
		})
		for _, tenant := range oldestFirst[:extra] {
			delete(c.watched, tenant)
		}
	}
}

// busiest returns the tallies with the most requests, served or refused.
func (c *census) busiest() []tally {
	asked := func(t *tally) uint32 { return t.requests + t.waits.Refused }
	top := make([]tally, 0, msg.BusiestTenants+1)
	for b := range c.buckets {
		for i := range c.buckets[b] {
			t, at := &c.buckets[b][i], len(top)
			for at > 0 && asked(&top[at-1]) < asked(t) {
				at--
			}
			if asked(t) > 0 && at < msg.BusiestTenants {
				top = slices.Insert(top, at, *t)[:min(len(top)+1, msg.BusiestTenants)]
			}
		}
	}
	return top
}

// endInterval returns the tallies of the busiest tenants and of the watched ones, and begins a new interval. A tenant
// that has only just come to be watched is left out if its tally is not exact.
func (c *census) endInterval(now clock.Instant) []tally {
	maps.DeleteFunc(c.watched, func(_ ids.TenantID, asked clock.Instant) bool { return !asked.Within(watchTime, now) })
	tallies, watched := c.busiest(), slices.Sorted(maps.Keys(c.watched))
	busiest := tallies
	for _, tenant := range watched {
		t := c.claim(tenant)
		if t.exact() && !slices.ContainsFunc(busiest, func(busy tally) bool { return busy.tenant == tenant }) {
			tallies = append(tallies, *t)
		}
	}
	clear(c.buckets[:])
	c.since = now
	for _, tenant := range watched {
		c.claim(tenant).rank = watchedRank
	}
	return tallies
}

// reportTenants ends the census's interval, and returns the load of those of its tenants that this server leads.
func (s *Server) reportTenants() (loads []msg.TenantLoad) {
	since := s.census.since
	for _, t := range s.census.endInterval(s.now) {
		g := s.view.GroupOf(t.tenant)
		if g == nil || s.current.primaries[g.ID] == nil || since.Within(reportInterval/2, s.now) {
			continue
		}
		seconds := float32(s.now.Sub(since).Seconds())
		loads = append(loads, msg.TenantLoad{
			Tenant: t.tenant, Group: g.ID, Rate: float32(t.requests) / seconds, Values: float32(t.values) / seconds, Waits: t.waits,
		})
	}
	return loads
}

// countWait charges the wait of a request that has just been answered to its tenant and its group, if this server
// leads them. A request that a standby kept through a failover counts too, since the standby is the primary by then.
func (s *Server) countWait(p *pending, verdict wire.Verdict) {
	primary := s.current.primaries[s.view.Owners[p.Tenant]]
	if primary == nil || p.Patient {
		return
	}
	for _, waits := range []*msg.Waits{&primary.meter.waits, &s.census.claim(p.Tenant).waits} {
		waits.LongestMicros = max(waits.LongestMicros, uint32(s.now.Sub(p.arrived).Microseconds()))
		if verdict == wire.Refused {
			waits.Refused++
		}
	}
}
