package store

import (
	"cmp"
	"math"
	"slices"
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

// Activity describes a subject. Like Status, it is called outside any event and reads the member through run. It also asks
// the primary of a tenant or a group to watch the tenants, so that later calls have figures for them even if they are not
// among the busiest.
func (m *Member) Activity(run func(event func(now clock.Instant)), of report.Subject) (a report.Activity) {
	var past stats
	var events []*catalog.Event
	var now clock.Instant
	var wall time.Time
	run(func(at clock.Instant) {
		m.now = at
		watch := m.catalog.Tenants(of.Group)
		if of.Tenant != 0 {
			of.Group, watch = m.catalog.Owners[of.Tenant], []ids.TenantID{of.Tenant}
		}
		if g := m.catalog.Groups[of.Group]; g != nil && g.Primary != "" && len(watch) > 0 {
			m.send(g.Primary, &msg.Message{Watch: watch[:min(len(watch), msg.BusiestTenants)]})
		}
		past, events, now, wall = m.stats, m.catalog.History.Events(), at, m.bestTime().Time().UTC()
	})
	a.Top = usage(of, slices.DeleteFunc(slices.Clone(past.reports.list), func(r loadReport) bool { return !r.arrived.Within(usageWindow, now) }))
	a.Samples = report.OrEmpty(past.samplesOf(of, now, wall))
	events = slices.DeleteFunc(events, func(e *catalog.Event) bool { return !concerns(e, of) })
	slices.SortFunc(events, func(a, b *catalog.Event) int { return cmp.Compare(b.Number, a.Number) })
	a.Events = report.List(events, describeEvent)
	return a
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

// includes reports whether a part of the cluster is the subject, or lies within it.
func includes(s, part report.Subject) bool {
	s = s.Itself()
	return (s.Tenant == 0 || s.Tenant == part.Tenant) && (s.Group == 0 || s.Group == part.Group) && (s.Server == "" || s.Server == part.Server)
}

func describeLoad(u msg.Usage) report.Load {
	return report.Load{Rate: float64(u.Rate), Values: float64(u.Values), LongestWaitMS: tenths(float64(u.Waits.LongestMicros) / 1000), Refused: uint64(u.Waits.Refused)}
}

func tenths(n float64) float64 { return math.Round(10*n) / 10 }

// parts yields the report's figures for each tenant, for each group, and for the server.
func (r loadReport) parts(yield func(report.Subject, report.Load) bool) {
	for _, u := range slices.Concat(r.Tenants, r.Groups, []msg.Usage{r.Total}) {
		if !yield(report.Subject{Tenant: u.Tenant, Group: u.Group, Server: r.Server}, describeLoad(u)) {
			return
		}
	}
}

// samplesOf returns the fleet's samples, or one sample for each report that has figures for a subject. Wall is the store's time at now.
func (past stats) samplesOf(s report.Subject, now clock.Instant, wall time.Time) (samples []report.Sample) {
	if s == (report.Subject{}) {
		return past.samples
	}
	for _, r := range past.reports.list {
		for part, load := range r.parts {
			if part.Itself() == s.Itself() {
				samples = append(samples, report.Sample{Time: wall.Add(r.arrived.Sub(now)), Load: load})
			}
		}
	}
	return samples
}

// usage averages the reports for a subject and each of its parts. A tenant that is missing from some of its primary's
// reports, after the first that lists it, counts as idle in those.
func usage(s report.Subject, reports []loadReport) report.Top {
	type sum struct {
		report.Usage
		reports int // The reports that the sum spans.
		last    int // How many reports the server had sent when it last listed the part.
	}
	sums, sent := map[report.Subject]sum{}, map[ids.Address]int{}
	for _, r := range reports {
		sent[r.Server]++
		for part, load := range r.parts {
			if !includes(s, part) {
				continue
			}
			total := sums[part.Itself()]
			if total.Server != r.Server {
				total.last = sent[r.Server] - 1
			}
			total.Add(load)
			total.Subject, total.reports, total.last = part, total.reports+sent[r.Server]-total.last, sent[r.Server]
			sums[part.Itself()] = total
		}
	}
	var all []report.Usage
	for _, total := range sums {
		spanned := float64(total.reports + sent[total.Server] - total.last)
		total.Rate, total.Values = tenths(total.Rate/spanned), tenths(total.Values/spanned)
		all = append(all, total.Usage)
	}
	return report.Rank(all)
}
