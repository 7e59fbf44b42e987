package store

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/slowdown"
	"github.com/ledgerline/tso/internal/core/view"
)

const (
	// slowdownInterval is the least time between two entries that carry slowdowns, each of which has one record of a cause at most.
	// So the log's share of them is the same in any fleet, and in any overload.
	slowdownInterval = 5 * time.Second
	// unsavedLife is how long a member keeps a record that the leader has not saved. It outlasts any election.
	unsavedLife = 5 * 60 * stamp.Second
)

// slowdowns is the records that this member has, and the catalog lacks. Every member keeps them, because a stall of the store
// often ends with a new leader.
type slowdowns struct {
	unsaved  slowdown.Log
	proposed clock.Instant
}

// takeSlowdowns takes in the records of a server's load report.
func (m *Member) takeSlowdowns(records []slowdown.Record) {
	now := m.bestTime()
	for _, r := range records[:min(len(records), len(slowdown.Causes))] {
		r.Until, r.Evidence = min(r.Until, now), "" // A record that ended in the future would never expire.
		r.From = min(r.From, r.Until)
		m.slowdowns.unsaved.Add(&r)
	}
}

// reviewSlowdowns runs with each sample. It notes the sick servers, and forgets what needs no saving.
func (m *Member) reviewSlowdowns() {
	now := m.bestTime()
	m.slowdowns.unsaved.Drop(func(r *slowdown.Record) bool {
		return m.catalog.Slowdowns.Contains(r) || now.Apart(r.Until) > unsavedLife
	})
	for _, s := range m.catalog.ServersWhere(func(s *view.Server) bool { return s.State == view.Live && m.detector.Health(s).Sick }) {
		r := slowdown.Record{Cause: slowdown.SickServer, Evidence: m.detector.Health(s).String()}
		r.Extend(now, 0)
		r.AddServer(s.Address)
		for _, group := range slices.Sorted(m.catalog.GroupsLedBy(s.Address)) {
			r.AddGroup(group)
		}
		m.slowdowns.unsaved.Add(&r)
	}
}

// addSlowdowns lets the unsaved records ride on a raise of ceilings, which is routine, so that they cost no entry and no sync.
func (m *Member) addSlowdowns(command *catalog.Command) {
	d := &m.slowdowns
	if len(d.unsaved) == 0 || command.Proposal == nil || !command.Proposal.Raises() {
		return
	}
	if d.proposed.TryReset(slowdownInterval, m.now) {
		command.Slowdowns = d.unsaved.Oldest()
	}
}
