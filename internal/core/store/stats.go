package store

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/store/detector"
)

const (
	sampleInterval = time.Second
	maxSamples     = 300
)

// stats is the recent load as this member saw it, kept for operators. It is not replicated, and no decision rests on it.
type stats struct {
	samples []report.Sample // Of the whole fleet, oldest first.
	recent  report.Load     // The waits and refusals since the last sample.
	sampled clock.Instant

	reports loadReports // See activity.go.
	surveys surveys     // See survey.go.
}

// handleLoad takes in a server's load report. Reports never enter the log, because a lost one is replaced in a second.
func (m *Member) handleLoad(load *msg.Load) {
	s := m.catalog.Servers[load.Server]
	if s == nil || s.State == catalog.Dismissed || len(load.Groups) > m.longestList() {
		return
	}
	m.role.duties.planner.Report(m.catalog, load)
	latest := loadReport{arrived: m.now, Load: *load}
	latest.Tenants = slices.Clone(load.Tenants[:min(len(load.Tenants), msg.MaxReported)]) // A slice would keep all of them in memory.
	m.stats.recent.Add(describeLoad(msg.Usage{Waits: load.Total.Waits}))
	c := m.getOrCreateContact(s.Address, s.Incarnation)
	c.load = latest
	c.NoteRate(m.now, load.Total.Rate)
	m.stats.reports.add(latest)
}

// currentLoad returns a server's latest load report, or an empty one if that is old.
func (c *contact) currentLoad(now clock.Instant) loadReport {
	if c.load.arrived.Within(detector.LoadReportTTL, now) {
		return c.load
	}
	return loadReport{}
}

// sample adds a Sample to the stats, once every sampleInterval.
func (m *Member) sample() {
	past := &m.stats
	if !past.sampled.TryReset(sampleInterval, m.now) {
		return
	}
	sample := report.Sample{Time: m.bestTime().Time().UTC(), Load: past.recent}
	for _, c := range m.detector.All() {
		sample.Rate += float64(c.CurrentRate(m.now))
	}
	past.samples, past.recent = append(past.samples[max(len(past.samples)+1-maxSamples, 0):], sample), report.Load{}
}

// recordServerChanges times the failovers that a delta begins. The leader also logs each server's new state.
func (m *Member) recordServerChanges(d *catalog.Delta) {
	if len(d.Servers) == 0 || !m.serving() {
		return
	}
	log := m.config.Log
	if !m.Leading() {
		log = slog.New(slog.DiscardHandler) // Every member sees these changes, and one record of them is enough.
	}
	for _, s := range d.Servers {
		switch c := m.contacts.byIncarnation[s.Incarnation]; {
		case c == nil:
		case s.State == catalog.Live:
			log.Info("server is live", "server", s.Address, "zone", s.Zone, "draining", s.Draining)
		case s.State == catalog.Dismissing && c.lastReady == 0:
			c.failure, c.lastReady = m.servers().Explain(c.Server, &s, m.distance())
			log.Warn("failover begins: waiting out the server's lease", "server", s.Address, "why", c.failure, "for", m.now.Sub(c.lastReady), "groups", m.catalog.Leads(s.Address))
		case s.State == catalog.Dismissed && c.lastReady != 0:
			log.Warn("failover done: standbys have taken over", "server", s.Address, "took", m.now.Sub(c.lastReady))
		case s.State == catalog.Dismissed:
			log.Info("server is gone: it left, or the store restarted", "server", s.Address)
		}
	}
}

// failures says, for the catalog's history, why each of some servers is being dismissed and how long that has taken.
func (m *Member) failures(incarnations []ids.Incarnation) map[ids.Incarnation]catalog.Failure {
	failures := map[ids.Incarnation]catalog.Failure{}
	for _, incarnation := range incarnations {
		if c := m.contacts.byIncarnation[incarnation]; c != nil && c.failure != "" {
			failures[incarnation] = catalog.Failure{Reason: c.failure, Took: m.now.Sub(c.lastReady)}
		}
	}
	return failures
}

// bestTime returns the store's time or, if no majority is heard, this member's own wall clock.
func (m *Member) bestTime() stamp.Timestamp { return cmp.Or(m.time(), m.self.heartbeat.Wall) }
