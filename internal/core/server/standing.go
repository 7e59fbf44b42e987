package server

import (
	"math/bits"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/prefetch"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/core/wire"
)

// A request needs to know its tenant's group, allocator, offset, seal and limit each time that it is tried. To find those
// takes a tree and four maps, whose memory the kernel's work for a batch has pushed out of the processor's cache. So the
// server keeps what it has found in a flat table, which it can prefetch for a whole batch.
//
// A stale entry could issue for a sealed tenant, or from an allocator that has been given up. So Server.views rises,
// and voids every entry, before a change of the view or of the groups that the server leads. Only a delta that names nothing but
// groups and tenants spares the server's other tenants, since creations bring hundreds a second. spec/standing.pml models this.

const (
	// The table has slotsPerTenant for each tenant that the census has seen in one interval, within these powers of two.
	minStandings, maxStandings = 1 << 6, 1 << 17
	slotsPerTenant             = 4

	// A shorter batch than minPrefetch has too few misses to overlap. A longer one than maxPrefetch would push its own
	// memory out of the cache, and is fetched in parts.
	minPrefetch, maxPrefetch = 4, 64
)

// standing is what the view and the incarnation say of one tenant.
type standing struct {
	tenant  ids.TenantID
	views   uint64      // The server's, when the entry was made.
	deltas  uint64      // Likewise: see deltasFor.
	group   *view.Group // Nil if the view lacks the tenant.
	primary *primary    // Nil unless this server leads the group. Only then are the next three set.

	offset  stamp.Timestamp
	held    wire.Reason // Why the tenant must not be served, or zero.
	limited bool

	tallyAt int32 // Where the census last had the tenant. See tallyFor.
}

// standings is a direct-mapped cache.
type standings []standing

// slot uses Fibonacci hashing, which spreads IDs that follow a pattern.
func (c standings) slot(tenant ids.TenantID) *standing {
	at, _ := bits.Mul64(uint64(tenant)*0x9e3779b97f4a7c15, uint64(len(c)))
	return &c[at]
}

// standingOf returns a tenant's standing, which is valid until the next call for another tenant.
func (s *Server) standingOf(tenant ids.TenantID) *standing {
	t := s.standings.slot(tenant)
	//plant:neighbours-standing drop term1
	if t.tenant == tenant && s.isCurrent(t) {
		return t
	}
	if len(s.standings) < min(slotsPerTenant*len(s.census.tallies), maxStandings) {
		s.standings = make(standings, 2*len(s.standings))
		t = s.standings.slot(tenant)
	}
	*t = s.findStanding(tenant)
	return t
}

func (s *Server) isCurrent(t *standing) bool {
	return t.views == s.views && t.deltas == s.deltasFor(t.primary)
}

// deltasFor counts the deltas that have named a group which this server leads, or all deltas if p is nil.
func (s *Server) deltasFor(p *primary) uint64 {
	if p == nil {
		return s.deltas
	}
	return p.deltas
}

// voidStandings voids those that a delta could change. It must come before the view follows the delta.
func (s *Server) voidStandings(d *view.Delta) {
	s.deltas++
	if d.Whole || !d.HasOnlyGroupsAndOwners() || d.RestartFloor != 0 || d.LeastOffset != s.view.LeastOffset {
		s.views++
		return
	}
	for _, id := range d.ChangedGroups() {
		if p := s.current.primaries[id]; p != nil {
			//plant:standing-outlives-record drop
			p.deltas++
		}
	}
	for _, owned := range d.Owners {
		for _, tenant := range owned.Tenants {
			//plant:standing-outlives-owner drop
			*s.standings.slot(tenant) = standing{}
		}
	}
}

func (s *Server) findStanding(tenant ids.TenantID) standing {
	t := standing{tenant: tenant, views: s.views, group: s.view.GroupOf(tenant)}
	if t.group != nil {
		t.primary = s.current.primaries[t.group.ID]
	}
	t.deltas = s.deltasFor(t.primary)
	if t.primary == nil {
		return t
	}
	var suspended bool
	t.offset, suspended = s.view.OffsetOf(tenant)
	_, t.limited = s.view.Limits[tenant]
	switch {
	case suspended:
		t.held = wire.Suspended
	//plant:ignored-seal cond = false
	case t.group.Seal.Covers(tenant):
		t.held = wire.Sealed
	}
	return t
}

// auditStanding checks one entry of the table at each routine tick, in case some change has failed to void them.
func (s *Server) auditStanding() {
	s.audited = (s.audited + 1) % len(s.standings)
	kept := s.standings[s.audited]
	kept.tallyAt = 0
	assert.That(!s.isCurrent(&kept) || kept == s.findStanding(kept.tenant), "a tenant's standing has outlived a change")
}

// tallyFor is the census's tallyOf, which it needs only once in each interval.
func (s *Server) tallyFor(t *standing) *tally {
	c := &s.census
	if int(t.tallyAt) >= len(c.tallies) || c.tallies[t.tallyAt].tenant != t.tenant {
		t.tallyAt = int32(c.placeOf(t.tenant))
	}
	return &c.tallies[t.tallyAt]
}

// Prefetch says that some requests are about to be given to Ask. It changes nothing but the time that they take.
func (s *Server) Prefetch(requests []wire.Request) {
	if len(requests) < minPrefetch {
		return
	}
	slots := make([]*standing, 0, maxPrefetch)
	for i := range min(len(requests), maxPrefetch) {
		slots = append(slots, s.standings.slot(requests[i].Tenant))
	}
	s.prefetchStandings(slots, false)
	s.Prefetch(requests[len(slots):])
}

// prefetchParked fetches what the answers to the first maxPrefetch of some parked requests need.
func (s *Server) prefetchParked(parked []*pending) {
	if len(parked) < minPrefetch {
		return
	}
	parked = parked[:min(len(parked), maxPrefetch)]
	for _, p := range parked {
		prefetch.Of(p)
	}
	slots := make([]*standing, 0, maxPrefetch)
	for _, p := range parked {
		slots = append(slots, s.standings.slot(p.Tenant))
	}
	s.prefetchStandings(slots, true)
}

// prefetchStandings follows one pointer in each loop, so that the loop's misses overlap. A slot may be void or another tenant's.
func (s *Server) prefetchStandings(slots []*standing, toAnswer bool) {
	for _, t := range slots {
		prefetch.Of(t)
	}
	for _, t := range slots {
		if t.primary != nil {
			prefetch.Of(t.group)
			prefetch.Of(t.primary)
		}
		if toAnswer && int(t.tallyAt) < len(s.census.tallies) {
			prefetch.Of(&s.census.tallies[t.tallyAt])
		}
	}
	for _, t := range slots {
		if t.primary != nil && !toAnswer {
			prefetch.Of(t.primary.Allocator)
		}
	}
}
