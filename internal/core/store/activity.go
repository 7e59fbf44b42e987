package store

import (
	"maps"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/slowdown"
	"github.com/ledgerline/tso/internal/core/store/detector"
	"github.com/ledgerline/tso/internal/core/store/stats"
	"github.com/ledgerline/tso/internal/core/store/survey"
	"github.com/ledgerline/tso/internal/core/view"
)

// Runner executes a function as one of the member's events. It lets a method that is called outside any event read the member.
type Runner = survey.Runner

// Activity describes a subject. Like Status, it is called outside any event and reads the member through run. It also asks
// the primary of a tenant or a group to watch the tenants, so that later calls have figures for them even if they are not
// among the busiest.
//
// The activity of a server or of the cluster lists no groups, since few readers need them: see BusiestGroups.
func (m *Member) Activity(run Runner, of report.Subject) report.Activity {
	var past stats.History
	var events []*catalog.Event
	var slowdowns slowdown.Log
	var watch []ids.TenantID
	var now clock.Instant
	var wall time.Time
	run(func(at clock.Instant) {
		m.begin(at)
		watch = m.catalog.Tenants(of.Group)
		if of.Tenant != 0 {
			of.Group, watch = m.catalog.Owners.Of(of.Tenant), []ids.TenantID{of.Tenant}
		}
		if g := m.catalog.Groups[of.Group]; g != nil && g.Primary != "" && len(watch) > 0 {
			m.replica.Send(g.Primary, &msg.Message{Watch: watch[:min(len(watch), msg.BusiestTenants)]})
		}
		past, events, now, wall = m.stats, m.catalog.History.Events(), at, m.bestTime().Time().UTC()
		slowdowns = maps.Clone(m.catalog.Slowdowns)
	})
	a := past.Activity(now, wall, of)
	trace := stats.TraceOf(of, events)
	a.Events, a.Slowdowns = stats.Events(events, trace), stats.Slowdowns(slowdowns, trace, watch)
	return a
}

// BusiestGroups returns the usage of every group, busiest first. It is called as Activity is.
func (m *Member) BusiestGroups(run Runner) []report.Usage {
	var past stats.History
	var now clock.Instant
	run(func(at clock.Instant) { past, now = m.stats, at })
	return past.BusiestGroups(now)
}

// handleLoad takes in a server's load report. Reports never enter the log, because a lost one is replaced in a second.
func (m *Member) handleLoad(load *msg.Load) {
	s := m.catalog.Servers[load.Server]
	if s == nil || s.State == view.Dismissed || len(load.Groups) > m.longestList() {
		return
	}
	m.takeSlowdowns(load.Slowdowns)
	m.duties.planner.Report(m.catalog, load)
	c := m.getOrCreateContact(s.Address, s.Incarnation)
	c.load = m.stats.Add(m.now, load)
	c.NoteRate(m.now, load.Total.Rate)
}

// currentLoad returns a server's latest load report, or an empty one if that is old.
func (c *contact) currentLoad(now clock.Instant) stats.Report {
	if c.load.Arrived.Within(detector.LoadReportTTL, now) {
		return c.load
	}
	return stats.Report{}
}

// sample records the whole fleet's load, if that is due.
func (m *Member) sample() {
	if !m.stats.SampleIsDue(m.now) {
		return
	}
	m.reviewSlowdowns()
	var rate float64
	for _, c := range m.detector.All() {
		rate += float64(c.CurrentRate(m.now))
	}
	m.stats.Sample(m.now, m.bestTime().Time().UTC(), rate)
}
