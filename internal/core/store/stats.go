package store

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
)

const (
	sampleInterval = time.Second
	maxSamples     = 300
	maxFailovers   = 64

	// loadReportTTL is how long a server's load report counts, so that it stands in for a next one that is a little
	// late.
	loadReportTTL = 1500 * time.Millisecond
	// maxTimedChangeAge is the age beyond which a follower does not time a failover from a change. The follower is
	// then catching up on old entries, and its clock says nothing of how long they took.
	maxTimedChangeAge = stamp.Second
)

// stats is the recent load and failovers as this member saw them, kept for operators. It is not replicated, and no
// decision rests on it.
type stats struct {
	samples []Sample    // Oldest first.
	recent  msg.Traffic // Since the last sample.
	sampled clock.Instant

	reports reports // See activity.go.

	failovers     []Failover // Completed failovers, oldest first.
	failoverCount uint64
}

// Sample is about a second of the whole fleet's work.
type Sample struct {
	Time stamp.Timestamp
	Rate uint64 // Requests served a second.
	msg.Traffic
}

// Failover records the revocation of one server that did not leave of its own accord.
type Failover struct {
	Server ids.Address
	Groups int             // How many groups the server was primary of.
	Vacant int             // How many of those groups had no live standby.
	Began  stamp.Timestamp // When the server was last known to be ready.
	Took   time.Duration   // From Began until the standbys were promoted.
}

// handleLoad takes in a server's load report. Reports never enter the log, because a lost one is replaced in a second.
func (m *Member) handleLoad(load *msg.Load) {
	s := m.catalog.Servers[load.Server]
	if s == nil || s.State == catalog.Revoked {
		return
	}
	if planner := m.role.duties.balancer.planner; planner != nil {
		planner.Report(m.catalog, load)
	}
	c, recent := m.getOrCreateContact(s.Address, s.Incarnation), &m.stats.recent
	c.rate, c.reported = 0, m.now
	c.throttled = load.Throttled[:min(len(load.Throttled), msg.MaxThrottled)]
	for _, g := range load.Groups {
		c.rate += uint64(g.Rate)
	}
	m.stats.reports.add(report{arrived: m.now, Load: load})
	recent.Refused += load.Traffic.Refused
	recent.LongestParked = max(recent.LongestParked, load.Traffic.LongestParked)
}

// currentRate returns the requests a second that a server has reported serving, or zero if its report is old.
func (c *contact) currentRate(now clock.Instant) uint64 {
	if c.reported.Within(loadReportTTL, now) {
		return c.rate
	}
	return 0
}

// sample adds a Sample to the stats, once every sampleInterval.
func (m *Member) sample() {
	past := &m.stats
	if !past.sampled.TryReset(sampleInterval, m.now) {
		return
	}
	sample := Sample{Time: m.bestTime(), Traffic: past.recent}
	for _, c := range m.contacts.all {
		sample.Rate += c.currentRate(m.now)
	}
	past.samples, past.recent = appendBounded(past.samples, sample, maxSamples), msg.Traffic{}
	if planner := m.role.duties.balancer.planner; planner != nil && !m.Leading() {
		planner.Refresh(m.catalog) // A follower never plans, so its planner would otherwise keep merged groups for ever.
	}
}

// recordServerChanges times the failovers that a delta begins or ends. The leader also logs each server's new state.
func (m *Member) recordServerChanges(d *catalog.Delta) {
	if len(d.Servers) == 0 || !m.serving() {
		return
	}
	if !m.Leading() && m.bestTime().Past(d.Time) > maxTimedChangeAge {
		return
	}
	for _, s := range d.Servers {
		switch c := m.contacts.byIncarnation[s.Incarnation]; {
		case c == nil:
		case s.State == catalog.Live:
			m.leaderLog().Info("server is live", "server", s.Address, "zone", s.Zone, "draining", s.Draining)
		case s.State == catalog.Revoking && c.lastReady == 0:
			m.beginFailover(c, m.leaseOf(c, &s), m.catalog.Leads(s.Address))
		case s.State == catalog.Revoked && c.lastReady != 0:
			m.endFailover(c, d)
		case s.State == catalog.Revoked:
			m.leaderLog().Info("server is gone: it left, or the store restarted", "server", s.Address)
		}
	}
}

// logOffsets logs how far an entry has advanced tenants, which an operator needs to know for a restore, and whether it
// has suspended any. Every member logs this, since the leader's machine may be the one that is lost.
func (m *Member) logOffsets(d *catalog.Delta) {
	var furthest catalog.Offset
	advanced, suspended := 0, 0
	for _, record := range d.Offsets {
		switch {
		case record.Suspended && !record.Forced:
			suspended++
		case record.Announced == 0:
			advanced++
			if record.InUse > furthest.InUse {
				furthest = record
			}
		}
	}
	if advanced > 0 {
		m.config.Log.Info("an advance took effect", "tenants", advanced, "furthest", furthest.Tenant, "advanced_to", uint64(m.catalog.Horizon.Time+furthest.InUse))
	}
	if suspended > 0 {
		m.config.Log.Warn("the store restarted during an advance; its tenants are suspended until every member is up", "tenants", suspended)
	}
}

func (m *Member) beginFailover(c *contact, lease time.Duration, groups int) {
	why := "it is silent"
	c.lastReady, c.groupsLed = c.heard, groups
	if c.worseSince != 0 && c.lastBad.Within(lease, m.now) {
		why, c.lastReady = "it serves far worse than the others: check its link", min(c.lastReady, c.worseSince)
	} else {
		// A majority has found the server silent for at least this long, whatever this member heard. This member may have
		// been paused, and have read old renewals late.
		c.lastReady = max(min(c.lastReady, m.now.Add(-suspectAfterSilence(lease))), 1)
	}
	c.failure = why
	m.leaderLog().Warn("failover begins: waiting out the server's lease", "server", c.address, "why", why, "for", m.now.Sub(c.lastReady), "groups", groups)
}

// failoverReasons says, for the catalog's history, why each of some servers is being revoked.
func (m *Member) failoverReasons(incarnations []ids.Incarnation) map[ids.Incarnation]string {
	reasons := map[ids.Incarnation]string{}
	for _, incarnation := range incarnations {
		if c := m.contacts.byIncarnation[incarnation]; c != nil && c.failure != "" {
			reasons[incarnation] = fmt.Sprintf("%s; revoked after %v", c.failure, m.now.Sub(c.lastReady).Round(time.Millisecond))
		}
	}
	return reasons
}

func (m *Member) endFailover(c *contact, d *catalog.Delta) {
	took := m.now.Sub(c.lastReady)
	f := Failover{Server: c.address, Groups: c.groupsLed, Began: m.bestTime().Past(stamp.Span(took)), Took: took}
	for _, g := range d.Groups {
		if g.Primary == "" && g.Members[0] == c.address {
			f.Vacant++
		}
	}
	past := &m.stats
	past.failovers = appendBounded(past.failovers, f, maxFailovers)
	past.failoverCount++
	m.leaderLog().Warn("failover done: standbys have taken over", "server", f.Server, "groups", f.Groups, "left_without_primary", f.Vacant, "took", took)
}

var discardLog = slog.New(slog.DiscardHandler)

// leaderLog returns a logger that writes only at the leader, so that an event which every member sees is logged once.
func (m *Member) leaderLog() *slog.Logger {
	if m.Leading() {
		return m.config.Log
	}
	return discardLog
}

// bestTime returns the store's time or, if no majority is heard, this member's own wall clock.
func (m *Member) bestTime() stamp.Timestamp { return cmp.Or(m.time(), m.self.heartbeat.Wall) }

func appendBounded[T any](list []T, item T, limit int) []T {
	return append(slices.Delete(list, 0, max(len(list)+1-limit, 0)), item)
}
