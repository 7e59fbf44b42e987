package store

import (
	"cmp"
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/store/peers"
)

// takenPatience is how long a failover may wait, beyond the members' distance, for a member that can spare its tenants a jump.
// A member may need three syncs to release a server: the one under way, the entry's, and its commit's. This allows for slow ones.
//
//plant:brief-patience value = lease.Min / 3
const takenPatience = 2 * lease.AdaptiveCap

// addTaken adds to a dismissal what its servers have taken, as far as a majority knows: see taken.go in package grant. It
// reports whether the dismissal is ready to be proposed. It is not while the first to release a server include one that
// does not know, and the others may soon make up for it.
func (m *Member) addTaken(d *catalog.Dismissal) (ready bool) {
	awaits := false
	for _, incarnation := range d.Incarnations {
		taken, know := pollTaken(m.peers.Members, m.catalog.Membership.Since, incarnation)
		mayKnow := m.peers.Count(func(p *peers.Peer) bool {
			//plant:udp-only-patience term1 = m.peers.HeardLately(p)
			return m.peers.Reachable(p) && !slices.Contains(p.Heartbeat.Released, incarnation)
		})
		switch {
		//plant:taken-by-half term2 = $ - 1
		case know >= m.peers.Majority():
			if d.Taken == nil {
				d.Taken = map[ids.Incarnation]catalog.Taken{}
			}
			d.Taken[incarnation] = taken
		case know+mayKnow >= m.peers.Majority():
			//plant:taken-not-awaited drop
			awaits = true
		}
	}
	if !awaits {
		m.duties.takenDue = 0
		return true
	}
	m.duties.takenDue = cmp.Or(m.duties.takenDue, m.now.Add(takenPatience+m.peers.Distance()))
	if m.now >= m.duties.takenDue {
		return true
	}
	m.tickAt = min(m.tickAt, m.duties.takenDue)
	return false
}

// pollTaken returns what some members say that an incarnation has taken, and how many say so. Only what was said under the
// present membership counts, since a majority of it may be too few of an earlier one.
func pollTaken(members []*peers.Peer, since ids.Position, incarnation ids.Incarnation) (taken catalog.Taken, know int) {
	for _, p := range members {
		//plant:taken-earlier-members drop term2
		if its, said := p.Heartbeat.Taken[incarnation]; said && p.Heartbeat.Membership.Applied == since {
			//plant:taken-replaced instead taken = its
			taken.Merge(its)
			know++
		}
	}
	return taken, know
}
