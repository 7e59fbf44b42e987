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
)

const (
	sampleInterval = time.Second
	maxSamples     = 300
	maxFailovers   = 64

	// reportLife lets one report of a server's load stand in for a next one that is a little late.
	reportLife = 1500 * time.Millisecond
	// stalePatience is the age beyond which a change is history that a follower is catching up on, and cannot time.
	stalePatience = stamp.Second
)

// chronicle is the recent past as this member saw it, kept for operators. It is
// not replicated, and no decision rests on it.
type chronicle struct {
	samples []Sample    // Oldest first.
	recent  msg.Traffic // Since the last sample.
	sampled clock.Instant

	failovers     []Failover // Those that have ended, oldest first.
	failoverCount uint64
}

// Sample is about a second of the whole fleet's work.
type Sample struct {
	Time stamp.Timestamp
	Rate uint64 // Requests served a second.
	msg.Traffic
}

// Failover is the end of one server that did not leave of its own accord.
type Failover struct {
	Server ids.Address
	Groups int             // That it led.
	Vacant int             // Those of them that had no live standby.
	Began  stamp.Timestamp // When it was last known to be well.
	Took   time.Duration   // From then until its standbys were promoted.
}

// reported takes in a server's load. It never enters the log: the next is a second away.
func (m *Member) reported(load *msg.Load) {
	s := m.catalog.Servers[load.Server]
	if s == nil || s.State == catalog.Revoked {
		return
	}
	if planner := m.role.duties.balancer.planner; planner != nil {
		planner.Report(m.catalog, load)
	}
	c, recent := m.contact(s.Address, s.Incarnation), &m.chronicle.recent
	c.rate, c.reported = 0, m.now
	for _, g := range load.Groups {
		c.rate += uint64(g.Rate)
	}
	recent.Refused += load.Traffic.Refused
	recent.LongestParked = max(recent.LongestParked, load.Traffic.LongestParked)
}

func (m *Member) sample() {
	past := &m.chronicle
	if !past.sampled.TryReset(sampleInterval, m.now) {
		return
	}
	sample := Sample{Time: m.bestTime(), Traffic: past.recent}
	for _, c := range m.contacts.all {
		if c.reported.Within(reportLife, m.now) {
			sample.Rate += c.rate
		}
	}
	past.samples, past.recent = appendBounded(past.samples, sample, maxSamples), msg.Traffic{}
	if planner := m.role.duties.balancer.planner; planner != nil && !m.Leading() {
		planner.Refresh(m.catalog) // Or it would keep merged groups for ever.
	}
}

// narrate follows the servers that a change names, and tells their story in the leader's log.
func (m *Member) narrate(d *catalog.Delta) {
	if len(d.Servers) == 0 || !m.serving() || !m.Leading() && m.bestTime().Past(d.Time) > stalePatience {
		return
	}
	for _, s := range d.Servers {
		switch c := m.contacts.byIncarnation[s.Incarnation]; {
		case c == nil:
		case s.State == catalog.Live:
			m.tell().Info("server is live", "server", s.Address, "zone", s.Zone, "draining", s.Draining)
		case s.State == catalog.Revoking && c.failing == 0:
			m.beginFailover(c, s.Lease, m.catalog.Leads(s.Address))
		case s.State == catalog.Revoked && c.failing != 0:
			m.endFailover(c, d)
		case s.State == catalog.Revoked:
			m.tell().Info("server is gone: it left, or the store restarted", "server", s.Address)
		}
	}
}

// narrateOffsets logs how far an entry has advanced tenants, which a restore must be told; or that it has suspended some.
// Every member logs it, since the leader's machine may be the one that is lost.
func (m *Member) narrateOffsets(d *catalog.Delta) {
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
	if c.failing, c.led = c.heard, groups; !c.well {
		why, c.failing = "it cannot serve", min(c.heard, c.since)
	}
	if c.loss.excessive(false) {
		why = "it loses many messages"
	}
	// A majority has found it ill for this long, whatever we heard; we may have been paused ourselves.
	c.failing = max(min(c.failing, m.now.Add(-silenceLimit(lease))), 1)
	m.tell().Warn("failover begins: waiting out the server's lease", "server", c.address, "why", why, "for", m.now.Sub(c.failing), "groups", groups)
}

func (m *Member) endFailover(c *contact, d *catalog.Delta) {
	took := m.now.Sub(c.failing)
	f := Failover{Server: c.address, Groups: c.led, Began: m.bestTime().Past(stamp.Span(took)), Took: took}
	for _, g := range d.Groups {
		if g.Primary == "" && g.Members[0] == c.address {
			f.Vacant++
		}
	}
	past := &m.chronicle
	past.failovers, past.failoverCount = appendBounded(past.failovers, f, maxFailovers), past.failoverCount+1
	m.tell().Warn("failover done: standbys have taken over", "server", f.Server, "groups", f.Groups, "left_without_primary", f.Vacant, "took", took)
}

var unheard = slog.New(slog.DiscardHandler)

// tell returns the log for news that every member learns, so that it is told once.
func (m *Member) tell() *slog.Logger {
	if m.Leading() {
		return m.config.Log
	}
	return unheard
}

// bestTime is the store's time or, without a majority, our own clock's.
func (m *Member) bestTime() stamp.Timestamp { return cmp.Or(m.time(), m.self.heartbeat.Wall) }

func appendBounded[T any](list []T, item T, limit int) []T {
	return append(slices.Delete(list, 0, max(len(list)+1-limit, 0)), item)
}
