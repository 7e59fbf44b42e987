package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/owners"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/lab/history"
)

// This file judges how far a group jumps ahead when it gets a new primary or new tenants (promise 11). A jump is a rise of the
// group's floor, so every jump is judged, whether or not a client asks just then. The limits are those of the table in
// docs/guarantees.md. greed.go holds the values to the floors.

const (
	// MaxStep is how far a planned change may shift a tenant's time, or a failover in which a majority knows what the server took.
	MaxStep = 50 * time.Millisecond
	// maxJump is the same for any other failover, and for an advance. maxJumps is how far any number of those put a group ahead.
	maxJump, maxJumps = 3 * time.Second, 5 * time.Second
	// greedyLead is how far tenants that take all they can may move their group ahead.
	greedyLead = 300 * time.Millisecond
	// fewRenewals is how many renewals a member needs to know what a server takes.
	fewRenewals = 4
)

// steps is what the judge remembers of the last catalog that it has judged. Values are given as times since Origin.
type steps struct {
	groups  map[ids.GroupID]*groupRecord // Those that have been merged away stay.
	owners  owners.Table
	merges  []catalog.Merged
	moves   []catalog.Transfer // Those that were sealed.
	era     ids.Era
	servers map[ids.Incarnation]*serverRecord
}

type groupRecord struct {
	reached  time.Duration // The highest floor, closing ceiling or value that the group has had.
	epoch    ids.Epoch
	promoted time.Duration   // When that epoch began.
	floor    stamp.Timestamp // Its floor then. No value up to that is of this epoch.
	primary  *serverRecord   // Nil while the group has none.

	frozenFor time.Duration // That of the primary's machine, when the epoch began.
}

// serverRecord is of one incarnation.
type serverRecord struct {
	machine     *Machine
	incarnation ids.Incarnation
	led         map[ids.GroupID]bool
	dismissing  time.Duration // When the store began to dismiss it, or zero.
}

// renewalCount counts the renewals of one incarnation that a member's process has granted, under one membership.
type renewalCount struct {
	membership       ids.Position
	count            int
	counted, arrived lease.Round // The last round that counted, and the last whose grant has reached the server.
	remembers        bool        // The process was serving when the incarnation registered, or has counted fewRenewals since.
}

func sinceOrigin(t stamp.Timestamp) time.Duration { return t.Time().Sub(Origin) }

// noteGranted records that a member has granted a renewal. That counts if the round of the last one that counted was granted
// by a majority that remembers the server. No other round confirms a request, since it could be that of a clone.
// A member that has restarted must also have been heard by the server.
func (p *Member) noteGranted(renew *msg.Renew) {
	w, n := p.machine.World, p.granted[renew.Incarnation]
	vouched := func(m *Machine) bool {
		return m.Member() != nil && m.Member().granted[renew.Incarnation].remembers && m.Member().granted[renew.Incarnation].arrived >= n.counted
	}
	switch {
	case n.count == 0 || n.membership != w.Judge.Membership.Since:
		n.membership, n.count, n.counted = w.Judge.Membership.Since, 1, renew.Round
	case n.count == fewRenewals || renew.Completed < n.counted:
	case (n.remembers || n.arrived >= n.counted) && holdsMajority(w.Members, w.Members, vouched):
		n.count, n.counted = n.count+1, renew.Round
	}
	n.remembers = n.remembers || n.count == fewRenewals
	p.granted[renew.Incarnation] = n
}

// noteGrantArrived records that a member's grant has reached its server.
func (p *Member) noteGrantArrived(grant *msg.Grant) {
	if n, found := p.granted[grant.Incarnation]; found && grant.Round > n.arrived {
		n.arrived = grant.Round
		p.granted[grant.Incarnation] = n
	}
}

// noteReached records how far a call shows its tenant's group to have counted.
func (r *SeededRun) noteReached(call history.Call) {
	tenant := ids.TenantID(call.Tenant)
	offset, _ := r.Catalog().OffsetOf(tenant)
	if g := r.steps.groups[r.steps.owners.Of(tenant)]; g != nil {
		g.reached = max(g.reached, sinceOrigin(stamp.Timestamp(call.First+uint64(call.Count)).Past(offset)))
	}
}

// judgeSteps fails the run if a group has jumped further than the promise allows, in the entries that have led to c.
func (r *SeededRun) judgeSteps(c *catalog.Catalog) {
	s, groups := &r.steps, c.GroupsWhere(nil)
	if c.Era == s.era && len(s.groups) > 0 { // MaxLead bounds an init, a restore and a restart of the store.
		for _, g := range groups {
			r.judgeStep(c, g)
		}
	} else {
		s.groups = map[ids.GroupID]*groupRecord{}
	}
	for _, server := range c.Servers {
		if s.servers[server.Incarnation] == nil {
			s.servers[server.Incarnation] = &serverRecord{machine: r.At[server.Address], incarnation: server.Incarnation, led: map[ids.GroupID]bool{}}
			for _, m := range Where(r.Members, (*Machine).serving) {
				m.Member().granted[server.Incarnation] = renewalCount{remembers: true}
			}
		}
		if record := s.servers[server.Incarnation]; server.State != view.Live && record.dismissing == 0 {
			record.dismissing = r.now
		}
	}
	r.noteDeleted(c)
	for _, g := range groups {
		record := &groupRecord{reached: startOf(g), epoch: g.Epoch, promoted: r.now, floor: g.Floor}
		if g.Primary != "" {
			record.primary = s.servers[c.Servers[g.Primary].Incarnation]
			record.primary.led[g.ID], record.frozenFor = true, record.primary.machine.frozenFor
		}
		if before := s.groups[g.ID]; before != nil {
			record.reached = max(record.reached, before.reached)
			if before.epoch == g.Epoch {
				record.promoted, record.floor, record.frozenFor = before.promoted, before.floor, before.frozenFor
			}
		}
		s.groups[g.ID] = record
	}
	s.owners, s.merges, s.era, s.moves = c.Owners, slices.Clone(c.Merges), c.Era, nil
	for _, t := range c.Transfers {
		if t.Kind == catalog.Move && t.Sealed != 0 {
			s.moves = append(s.moves, *t)
		}
	}
}

// noteDeleted records the lead that each tenant which c has deleted may bring back. As for a move, the same entry may have lifted
// its group just before.
func (r *SeededRun) noteDeleted(c *catalog.Catalog) {
	for tenant := range r.Judge.deleted {
		if source := r.steps.owners.Of(tenant); source != 0 && c.Owners.Of(tenant) == 0 {
			r.Judge.deletedAt[tenant] = r.mayStartAt(c, source, map[ids.GroupID]bool{})
		}
	}
}

// startOf returns the value above which a group's primary starts, or its next one will.
func startOf(g *view.Group) time.Duration {
	if g.Primary == "" {
		return sinceOrigin(g.Ceiling)
	}
	return sinceOrigin(g.Floor)
}

func (r *SeededRun) judgeStep(c *catalog.Catalog, g *view.Group) {
	if before := r.steps.groups[g.ID]; before != nil && startOf(g) <= before.reached {
		return
	}
	if limit := r.mayStartAt(c, g.ID, map[ids.GroupID]bool{}); startOf(g) > limit {
		r.Failf("jump in time: group %d starts %v ahead at entry %d, and may be %v ahead", g.ID, startOf(g)-r.now, c.Applied.Revision, limit-r.now)
	}
}

// mayStartAt returns the most that a group may be lifted to, in the entries that have led to c. Tenants bring the lead of the
// group that they leave. One entry may end several transfers, so that group may have been lifted just before.
func (r *SeededRun) mayStartAt(c *catalog.Catalog, id ids.GroupID, visited map[ids.GroupID]bool) time.Duration {
	limit := r.mayReach(c, id)
	if id == 0 || visited[id] {
		return limit
	}
	visited[id] = true
	for _, source := range r.steps.sourcesOf(c, id) {
		limit = max(limit, r.mayStartAt(c, source, visited))
	}
	for _, tenant := range c.Tenants(id) {
		if source := r.steps.owners.Of(tenant); source != id {
			limit = max(limit, r.mayStartAt(c, source, visited), r.Judge.deletedAt[tenant])
		}
		offset, _ := c.OffsetOf(tenant)
		for _, to := range r.Judge.Advances[tenant].targets {
			if target := sinceOrigin(to.Past(offset)); target <= limit+maxJump {
				limit = max(limit, target+MaxStep)
			}
		}
	}
	return limit
}

// sourcesOf returns the sources of the splits, merges and moves that have just ended in a group. Their tenants may have left it again.
func (s *steps) sourcesOf(c *catalog.Catalog, id ids.GroupID) (sources []ids.GroupID) {
	if g := c.Groups[id]; g != nil && s.groups[id] == nil {
		sources = append(sources, g.SplitFrom)
	}
	for _, merged := range c.Merges {
		if merged.Target == id && !slices.Contains(s.merges, merged) {
			sources = append(sources, merged.Source)
		}
	}
	for _, move := range s.moves {
		if g := c.Groups[move.Source]; move.Target == id && (g == nil || g.Seal.Revision != move.Sealed) {
			sources = append(sources, move.Source)
		}
	}
	return sources
}

// mayReach returns the most that may be carried for a group's tenants, in the entries that have led to c.
func (r *SeededRun) mayReach(c *catalog.Catalog, id ids.GroupID) time.Duration {
	g, taken := r.steps.groups[id], r.mayHaveTaken(id)
	if g == nil || g.primary == nil {
		return taken + MaxStep
	}
	server := c.Servers[g.primary.machine.Address]
	gone := server == nil || server.Incarnation != g.primary.incarnation || server.State == view.Dismissed
	switch {
	case g.primary.machine.TimeBias > 0: // It takes values just below its ceilings.
		return max(taken+maxJump, r.now+r.Judge.WallsAhead+MaxLead)
	case !gone:
		return taken + MaxStep
	case r.majorityKnows(g.primary):
	case taken > r.now+r.Judge.WallsAhead:
		return max(taken+maxJump, r.now+r.Judge.WallsAhead+r.Setup.Restored+maxJumps) + MaxStep
	default:
		return taken + maxJump + MaxStep
	}
	all := []time.Duration{0} // The lesser of the two greatest leads passes to the server's other groups.
	for led := range g.primary.led {
		all = append(all, r.mayHaveTaken(led))
	}
	return max(taken, secondLargest(all)) + MaxStep
}

// mayHaveTaken returns how far a group may have counted by now.
func (r *SeededRun) mayHaveTaken(id ids.GroupID) time.Duration {
	taken := r.now + r.Judge.WallsAhead
	if g := r.steps.groups[id]; g != nil {
		taken = max(taken, g.reached)
	}
	if r.Judge.flooded != 0 { // No client records those values.
		flooded := r.Judge.flooded + time.Second // A request may be parked for so long.
		taken = max(taken, min(r.now, flooded)+r.Judge.WallsAhead+greedyLead)
		if l := r.Judge.lifts[id]; l.at < flooded {
			taken = max(taken, sinceOrigin(l.asOf(min(r.now, flooded)))+greedyLead)
		}
	}
	return taken
}

// majorityKnows reports whether a majority of the store knows what a server took, and has been up and linked since the store began
// to dismiss that server.
func (r *SeededRun) majorityKnows(s *serverRecord) bool {
	unsure := func(m *Machine) bool {
		if m.Member() == nil || !slices.Contains(r.Members, m) {
			return true
		}
		n := m.Member().granted[s.incarnation]
		return n.count < fewRenewals || n.membership != r.Judge.Membership.Since
	}
	return slices.ContainsFunc(r.quorums, func(q *party) bool {
		return len(q.members) >= r.Majority() && !slices.ContainsFunc(q.members, unsure) && r.linkedSince(q.members) <= cmp.Or(s.dismissing, r.now)
	})
}
