package store

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/report"
)

const (
	// A member keeps servers' load reports for as long as its samples, but only maxRecords records of tenants and
	// groups in them. That is about 10 MB, and over a minute's worth for 60 servers and 2,000 groups.
	maxReportAge = maxSamples * sampleInterval
	maxRecords   = 1 << 18
	// recordsPerReport is what the rest of a report costs, in records.
	recordsPerReport = 8

	// usageWindow is the time over which a Usage is taken.
	usageWindow = 5 * time.Second
)

// loadReport is a server's load report, and when it arrived.
type loadReport struct {
	arrived clock.Instant
	msg.Load
}

func (r loadReport) records() int { return recordsPerReport + len(r.Groups) + len(r.Tenants) }

// loadReports holds recent load reports as they came. Nothing in the list is ever overwritten, so a copy of the slice can
// be read while the member goes on, and every figure is worked out only when an operator asks for it.
type loadReports struct {
	list    []loadReport // Oldest first.
	records int
}

func (r *loadReports) add(latest loadReport) {
	r.list, r.records = append(r.list, latest), r.records+latest.records()
	for len(r.list) > 1 && (r.records > maxRecords || !r.list[0].arrived.Within(maxReportAge, latest.arrived)) {
		r.list, r.records = r.list[1:], r.records-r.list[0].records()
	}
}

// inWindow returns the reports of the last usageWindow.
func (r *loadReports) inWindow(now clock.Instant) []loadReport {
	return r.list[sort.Search(len(r.list), func(i int) bool { return r.list[i].arrived.Within(usageWindow, now) }):]
}

// Activity describes a subject. Like Status, it is called outside any event and reads the member through run. It also asks
// the primary of a tenant or a group to watch the tenants, so that later calls have figures for them even if they are not
// among the busiest.
//
// The activity of a server or of the cluster lists no groups, since few readers need them: see BusiestGroups.
func (m *Member) Activity(run Runner, of report.Subject) (a report.Activity) {
	var past stats
	var events []*catalog.Event
	var now clock.Instant
	var wall time.Time
	run(func(at clock.Instant) {
		m.now = at
		watch := m.catalog.Tenants(of.Group)
		if of.Tenant != 0 {
			of.Group, watch = m.catalog.Owners.Of(of.Tenant), []ids.TenantID{of.Tenant}
		}
		if g := m.catalog.Groups[of.Group]; g != nil && g.Primary != "" && len(watch) > 0 {
			m.send(g.Primary, &msg.Message{Watch: watch[:min(len(watch), msg.BusiestTenants)]})
		}
		past, events, now, wall = m.stats, m.catalog.History.Events(), at, m.bestTime().Time().UTC()
	})
	a.Top = usage(past.reports.inWindow(now), func(r *loadReport) iter.Seq[msg.Usage] { return r.within(of) })
	if of.Tenant != 0 && len(a.Tenants) == 0 {
		a.Idle = idleUsage(past.reports.inWindow(now), of)
	}
	a.Samples = report.OrEmpty(past.samplesOf(of, now, wall))
	events = slices.DeleteFunc(events, func(e *catalog.Event) bool { return !concerns(e, of) })
	slices.SortFunc(events, func(a, b *catalog.Event) int { return cmp.Compare(b.Number, a.Number) })
	a.Events = report.List(events, describeEvent)
	return a
}

// BusiestGroups returns the usage of every group, busiest first. It is called as Activity is.
func (m *Member) BusiestGroups(run Runner) []report.Usage {
	var reports []loadReport
	run(func(now clock.Instant) { reports = m.stats.reports.inWindow(now) })
	return usage(reports, func(r *loadReport) iter.Seq[msg.Usage] { return slices.Values(r.Groups) }).Groups
}

func describeEvent(e *catalog.Event) report.Event {
	described := report.Event{
		Number: e.Number, Time: e.Time.Time().UTC(), Kind: catalog.EventKinds[e.Kind], What: e.What, Result: e.Result, Reason: e.Reason, By: e.By, From: e.From,
		Tenants: report.OrEmpty(e.Tenants), Groups: report.OrEmpty(e.Groups), Servers: report.OrEmpty(e.Servers),
	}
	if e.Key != 0 {
		described.Key = e.Key.String()
	}
	return described
}

func concerns(e *catalog.Event, s report.Subject) bool {
	switch {
	case s.Tenant != 0 && len(e.Tenants) > 0:
		return slices.Contains(e.Tenants, s.Tenant)
	case s.Tenant != 0 || s.Group != 0:
		return slices.Contains(e.Groups, s.Group)
	}
	return s.Server == "" || slices.Contains(e.Servers, s.Server)
}

func describeLoad(u msg.Usage) report.Load {
	return report.Load{Rate: float64(u.Rate), Values: float64(u.Values), LongestWaitMS: tenths(float64(u.Waits.LongestMicros) / 1000), Refused: uint64(u.Waits.Refused)}
}

func tenths(n float64) float64 { return math.Round(10*n) / 10 }

// within yields the report's figures for a subject and for the tenants within it. The cluster's own are those of each server.
func (r *loadReport) within(s report.Subject) iter.Seq[msg.Usage] {
	s = s.Itself()
	return func(yield func(msg.Usage) bool) {
		if s.Server != "" && s.Server != r.Server {
			return
		}
		for _, u := range r.Tenants {
			if (s.Tenant == 0 || s.Tenant == u.Tenant) && (s.Group == 0 || s.Group == u.Group) && !yield(u) {
				return
			}
		}
		if s.Group != 0 {
			if at, found := r.findGroup(s.Group); found {
				yield(r.Groups[at])
			}
		} else if s.Tenant == 0 {
			yield(r.Total)
		}
	}
}

// findGroup returns the index of a group's figures. A server lists its groups in order.
func (r *loadReport) findGroup(id ids.GroupID) (at int, found bool) {
	return slices.BinarySearchFunc(r.Groups, id, func(u msg.Usage, id ids.GroupID) int { return cmp.Compare(u.Group, id) })
}

// idleUsage returns the usage of a tenant that some reports do not list. It is nil unless those on the tenant's group prove
// that it is zero: the whole group was idle, or the list had room for every tenant that was not.
func idleUsage(reports []loadReport, of report.Subject) (idle *report.Usage) {
	isIdle := func(u msg.Usage) bool { return u.Rate == 0 && u.Waits == msg.Waits{} }
	for _, r := range reports {
		switch at, found := r.findGroup(of.Group); {
		case !found:
		case isIdle(r.Groups[at]) || len(r.Tenants) < msg.BusiestTenants || isIdle(r.Tenants[msg.BusiestTenants-1]):
			of.Server = r.Server
			idle = &report.Usage{Subject: of}
		default:
			return nil
		}
	}
	return idle
}

// subjectOf returns what some of the report's figures are about.
func (r *loadReport) subjectOf(u msg.Usage) report.Subject {
	return report.Subject{Tenant: u.Tenant, Group: u.Group, Server: r.Server}
}

// samplesOf returns the fleet's samples, or one sample for each report that has figures for a subject. Wall is the store's time at now.
func (past stats) samplesOf(s report.Subject, now clock.Instant, wall time.Time) (samples []report.Sample) {
	if s == (report.Subject{}) {
		return past.samples
	}
	for _, r := range past.reports.list {
		for u := range r.within(s) {
			if r.subjectOf(u).Itself() == s.Itself() {
				samples = append(samples, report.Sample{Time: wall.Add(r.arrived.Sub(now)), Load: describeLoad(u)})
			}
		}
	}
	return samples
}

// usage averages the chosen figures of some reports. A tenant that is missing from some of its primary's
// reports, after the first that lists it, counts as idle in those.
func usage(reports []loadReport, choose func(*loadReport) iter.Seq[msg.Usage]) report.Top {
	type sum struct {
		report.Usage
		reports int // The reports that the sum spans.
		last    int // How many reports the server had sent when it last listed the part.
	}
	sums, sent := map[report.Subject]*sum{}, map[ids.Address]int{}
	for i := range reports {
		r := &reports[i]
		sent[r.Server]++
		for u := range choose(r) {
			part := r.subjectOf(u)
			total := sums[part.Itself()]
			if total == nil {
				total = new(sum)
				sums[part.Itself()] = total
			}
			if total.Server != r.Server {
				total.last = sent[r.Server] - 1
			}
			total.Add(describeLoad(u))
			total.Subject, total.reports, total.last = part, total.reports+sent[r.Server]-total.last, sent[r.Server]
		}
	}
	all := make([]report.Usage, 0, len(sums))
	for _, total := range sums {
		spanned := float64(total.reports + sent[total.Server] - total.last)
		total.Rate, total.Values = tenths(total.Rate/spanned), tenths(total.Values/spanned)
		all = append(all, total.Usage)
	}
	return report.Rank(all)
}
