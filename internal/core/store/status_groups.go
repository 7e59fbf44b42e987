package store

import (
	"maps"
	"math"
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
)

// groupsPerEvent is how many groups Status copies in one event, which then takes about a millisecond. Copying the most
// that a catalog can hold would take longer than a lease, and failovers would wait meanwhile.
const groupsPerEvent = 2048

// groupCopy is a copy of the catalog's groups that is made in many events, between which the catalog may change.
type groupCopy struct {
	began  ids.Position // The view's position when the copy began.
	groups map[ids.GroupID]report.Group
}

// copyGroups copies each group as it is at some moment during the call. See Status for run.
func (m *Member) copyGroups(run func(event func(clock.Instant))) groupCopy {
	var copied groupCopy
	var all []ids.GroupID
	run(func(clock.Instant) { copied.began, all = m.catalog.Changed, m.groupIDs() })
	copied.groups = make(map[ids.GroupID]report.Group, len(all))
	for some := range slices.Chunk(all, groupsPerEvent) {
		run(func(clock.Instant) { m.copyInto(copied, some) })
	}
	return copied
}

// refreshCopy copies again the groups that have changed since the copy began. The copy then matches the catalog, except that
// a ceiling may lack a raise made since the copy began.
func (m *Member) refreshCopy(copied groupCopy) {
	deltas, complete := m.deltasAfter(copied.began)
	for _, e := range deltas {
		d := &e.message.Deltas[0]
		complete = complete && d.RestartFloor == 0 // A restart changes every group, and names none.
		m.copyInto(copied, append(d.ChangedGroups(), d.RemovedGroups...))
	}
	if !complete {
		clear(copied.groups)
		m.copyInto(copied, m.groupIDs())
	}
}

func (m *Member) groupIDs() []ids.GroupID {
	return slices.AppendSeq(make([]ids.GroupID, 0, len(m.catalog.Groups)), maps.Keys(m.catalog.Groups))
}

func (m *Member) copyInto(copied groupCopy, groups []ids.GroupID) {
	for _, id := range groups {
		if g := m.catalog.Groups[id]; g != nil {
			copied.groups[id] = report.Group{
				ID: id, Primary: g.Primary, Members: g.Members, Ceiling: g.Ceiling, Epoch: g.Epoch, Pinned: g.Pinned,
				Tenants: m.catalog.Tenants(id), Rate: uint64(math.Round(m.role.duties.planner.Rate(id))),
			}
		} else {
			delete(copied.groups, id)
		}
	}
}
