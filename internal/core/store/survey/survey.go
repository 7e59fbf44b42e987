// Package survey copies the catalog's long tables in many short events, so that no log entry waits long for it. Entries are
// applied in between, so the last event copies again the rows that their deltas name. The result is the catalog at that event, with
// each tenant in exactly one group. Only a ceiling or a rate may be as old as the survey, since those are in no delta.
//
// No tenant is copied: the catalog never changes a group's list in place.
package survey

import (
	"cmp"
	"iter"
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/view"
)

// RowsPerEvent is how many rows of a table one event of a survey reads. That takes about a tenth of a millisecond.
const RowsPerEvent = 512

// Runner executes a function as one of the member's events. It lets a method that is called outside any event read the member.
type Runner = func(event func(now clock.Instant))

// Survey is one such copy.
type Survey struct {
	catalog *catalog.Catalog
	reached ids.Position  // The catalog's last change, as far as the survey has been told.
	deltas  []*view.Delta // Since the survey began.

	groups  tableCopy[ids.GroupID, report.Group]
	offsets tableCopy[ids.TenantID, report.Offset]
	limits  tableCopy[ids.TenantID, report.Limit]
}

// Surveys are those under way.
type Surveys []*Survey

// Note tells the surveys of a change to the catalog.
func (all Surveys) Note(d *view.Delta) {
	for _, s := range all {
		if d.Previous == s.reached && d.RestartFloor == 0 { // A restart changes every group, and names none.
			s.reached, s.deltas = d.Position, append(s.deltas, d)
		}
	}
}

// New begins a survey, which has copied nothing yet. Rate gives the requests a second of a group.
func New(c *catalog.Catalog, rate func(ids.GroupID) uint64) *Survey {
	s := &Survey{catalog: c, reached: c.Changed}
	s.groups.keyOf = func(g *report.Group) ids.GroupID { return g.ID }
	s.groups.read = func(id ids.GroupID) (report.Group, bool) {
		g := c.Groups[id]
		if g == nil {
			return report.Group{}, false
		}
		tenants := c.TenantList(id)
		return report.Group{
			ID: id, Primary: g.Primary, Members: g.Members, Ceiling: g.Ceiling, Epoch: g.Epoch, Pinned: g.Pinned, Unlisted: tenants.Len(), Packed: tenants, Rate: rate(id),
		}, true
	}
	s.offsets.keyOf = func(o *report.Offset) ids.TenantID { return o.Tenant }
	s.offsets.read = func(tenant ids.TenantID) (report.Offset, bool) {
		o, found := c.Offsets[tenant]
		offset := uint64(max(o.InUse, c.LeastOffset) / stamp.Millisecond)
		return report.Offset{Tenant: tenant, OffsetMS: offset, Advancing: o.Announced != 0, Suspended: o.Suspended}, found && (!o.Withdrawn || o.InUse != 0)
	}
	s.limits.keyOf = func(l *report.Limit) ids.TenantID { return l.Tenant }
	s.limits.read = func(tenant ids.TenantID) (report.Limit, bool) {
		rates, found := c.Limits[tenant]
		return report.Limit{Tenant: tenant, Requests: rates.Requests, Values: rates.Values}, found
	}
	return s
}

// CopyTables copies every row. It is called outside any event.
func (s *Survey) CopyTables(run Runner) {
	s.groups.copyInEvents(run, sortedKeys(run, &s.catalog.Groups))
	s.offsets.copyInEvents(run, sortedKeys(run, &s.catalog.Offsets))
	s.limits.copyInEvents(run, sortedKeys(run, &s.catalog.Limits))
}

// CatchUp reads the rows that have changed since the survey began. It fails if the survey does not know which those are.
func (s *Survey) CatchUp(c *catalog.Catalog) bool {
	if c != s.catalog || c.Changed != s.reached {
		return false
	}
	for _, d := range s.deltas {
		s.groups.reread(d.ChangedGroups()...)
		s.groups.reread(d.RemovedGroups...)
		for _, owned := range d.Owners {
			s.groups.reread(owned.Group)
		}
		s.offsets.reread(d.Archived...)
		for tenant := range d.Offsets {
			s.offsets.reread(tenant)
		}
		for tenant := range d.Limits {
			s.limits.reread(tenant)
		}
	}
	return true
}

// CopyOne copies one group and one tenant's offset, in place of CopyTables. It is called during an event.
func (s *Survey) CopyOne(group ids.GroupID, tenant ids.TenantID) {
	s.groups.copy(group)
	s.groups.rows = report.List(s.groups.rows, report.Group.Unpacked)
	s.offsets.copy(tenant)
}

// CopyLimits copies some tenants' limits, in place of CopyTables. It is called outside any event.
func (s *Survey) CopyLimits(run Runner, tenants []ids.TenantID) { s.limits.copyInEvents(run, tenants) }

// Finish returns the rows, in no order. It needs no event.
func (s *Survey) Finish() ([]report.Group, []report.Offset, []report.Limit) {
	return s.groups.finish(), s.offsets.finish(), s.limits.finish()
}

// tableCopy is a copy of some rows of one of the catalog's tables.
type tableCopy[Key cmp.Ordered, Row any] struct {
	keyOf func(*Row) Key
	read  func(Key) (_ Row, found bool) // Only during an event.

	rows     []Row
	outdated map[Key]bool // The keys whose rows have been read again.
	newer    []Row        // Those of them that exist.
}

func (t *tableCopy[Key, Row]) copy(keys ...Key) {
	for _, key := range keys {
		if row, found := t.read(key); found {
			t.rows = append(t.rows, row)
		}
	}
}

func (t *tableCopy[Key, Row]) copyInEvents(run Runner, keys []Key) {
	t.rows = make([]Row, 0, len(keys))
	for some := range slices.Chunk(keys, RowsPerEvent) {
		run(func(clock.Instant) { t.copy(some...) })
	}
}

func (t *tableCopy[Key, Row]) reread(keys ...Key) {
	if t.outdated == nil {
		t.outdated = map[Key]bool{}
	}
	for _, key := range keys {
		if row, found := t.read(key); found && !t.outdated[key] {
			t.newer = append(t.newer, row)
		}
		t.outdated[key] = true
	}
}

// finish returns the rows, in no order. It needs no event.
func (t *tableCopy[Key, Row]) finish() []Row {
	kept := t.rows[:0]
	for i := range t.rows {
		if !t.outdated[t.keyOf(&t.rows[i])] {
			kept = append(kept, t.rows[i])
		}
	}
	return append(kept, t.newer...)
}

// sortedKeys lists the keys of a map, in as many events as that takes. The list has every key that is in the map throughout.
func sortedKeys[Key cmp.Ordered, Value any](run Runner, table *map[Key]Value) (keys []Key) {
	resume, stop := iter.Pull(func(pause func(struct{}) bool) {
		keys = make([]Key, 0, len(*table))
		for key := range *table {
			keys = append(keys, key)
			if len(keys)%RowsPerEvent == 0 && !pause(struct{}{}) {
				return
			}
		}
	})
	defer stop()
	for more := true; more; {
		more = false
		run(func(clock.Instant) { _, more = resume() })
	}
	slices.Sort(keys)
	return slices.Compact(keys) // A key that was deleted and added again may have come twice.
}
