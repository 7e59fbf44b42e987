package store

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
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

// report is a server's load report, and when it arrived.
type report struct {
	arrived clock.Instant
	*msg.Load
}

func (r report) records() int { return recordsPerReport + len(r.Groups) + len(r.Tenants) }

// reports holds recent load reports as they came. Nothing in the list is ever overwritten, so a copy of the slice can
// be read while the member goes on, and every figure is worked out only when an operator asks for it.
type reports struct {
	list    []report // Oldest first.
	records int
}

func (r *reports) add(latest report) {
	r.list, r.records = append(r.list, latest), r.records+latest.records()
	for len(r.list) > 1 && (r.records > maxRecords || !r.list[0].arrived.Within(maxReportAge, latest.arrived)) {
		r.list, r.records = r.list[1:], r.records-r.list[0].records()
	}
}

// Subject is a tenant, a group or a server. The zero Subject is the whole cluster.
type Subject struct {
	Tenant ids.TenantID
	Group  ids.GroupID // For a tenant, Activity fills in its group.
	Server ids.Address
}

// Usage is the load of a tenant, a group or a server over the last usageWindow. A tenant's Subject also names its group
// and its primary, and a group's names its primary.
type Usage struct {
	Subject
	Rate   float64 // Requests a second.
	Values float64 // Timestamps a second. Known only for a tenant.
	msg.Traffic
}

// Activity is what a subject has been doing, and what has been done to it.
type Activity struct {
	Samples []Sample // Oldest first. None for the whole cluster, whose samples are in Status.

	// The subject's own usage and that of its parts, busiest first.
	Tenants, Groups, Servers []Usage

	Events []*catalog.Event // Newest first.
}

// Activity copies what describes a subject, and returns a function that works out the figures outside any event. It also asks the primary of a tenant or a group to watch
// the tenants, so that later calls have figures for them even if they are not among the busiest.
func (m *Member) Activity(now clock.Instant, of Subject) (finish func() Activity) {
	m.now = now
	watch := m.catalog.Tenants(of.Group)
	if of.Tenant != 0 {
		of.Group, watch = m.catalog.Owners[of.Tenant], []ids.TenantID{of.Tenant}
	}
	if g := m.catalog.Groups[of.Group]; g != nil && g.Primary != "" && len(watch) > 0 {
		m.send(g.Primary, &msg.Message{Watch: watch[:min(len(watch), msg.BusiestTenants)]})
	}
	reports, events, wall := m.stats.reports.list, m.catalog.History.Events(), m.bestTime()
	return func() Activity {
		a := Activity{Samples: of.samples(reports, now, wall)}
		recent := len(reports)
		for recent > 0 && reports[recent-1].arrived.Within(usageWindow, now) {
			recent--
		}
		a.Tenants, a.Groups, a.Servers = of.usage(reports[recent:])
		a.Events = slices.DeleteFunc(events, func(e *catalog.Event) bool { return !of.concernedBy(e) })
		slices.SortFunc(a.Events, func(a, b *catalog.Event) int { return cmp.Compare(b.Number, a.Number) })
		return a
	}
}

func (s Subject) concernedBy(e *catalog.Event) bool {
	switch {
	case s.Tenant != 0 && len(e.Tenants) > 0:
		return slices.Contains(e.Tenants, s.Tenant)
	case s.Tenant != 0 || s.Group != 0:
		return slices.Contains(e.Groups, s.Group)
	}
	return s.Server == "" || slices.Contains(e.Servers, s.Server)
}

// includes reports whether a part of the cluster is the subject, or lies within it.
func (s Subject) includes(part Subject) bool {
	switch {
	case s.Tenant != 0:
		return part.Tenant == s.Tenant
	case s.Group != 0:
		return part.Group == s.Group
	}
	return s.Server == "" || part.Server == s.Server
}

// own returns the subject with only the field that identifies it, which stays the same when a tenant or a group moves.
func (s Subject) own() Subject {
	switch {
	case s.Tenant != 0:
		return Subject{Tenant: s.Tenant}
	case s.Group != 0:
		return Subject{Group: s.Group}
	}
	return s
}

// parts yields the report's figures for each tenant, for each group, and for the server.
func (r report) parts(yield func(Usage) bool) {
	traffic := func(w msg.Waits) msg.Traffic {
		return msg.Traffic{Refused: uint64(w.Refused), LongestParked: time.Duration(w.LongestMicros) * time.Microsecond}
	}
	for _, t := range r.Tenants {
		if !yield(Usage{Subject{t.Tenant, t.Group, r.Server}, float64(t.Rate), float64(t.Values), traffic(t.Waits)}) {
			return
		}
	}
	server := Usage{Subject: Subject{Server: r.Server}, Traffic: r.Traffic}
	for _, g := range r.Groups {
		server.Rate += float64(g.Rate)
		if !yield(Usage{Subject{0, g.Group, r.Server}, float64(g.Rate), 0, traffic(g.Waits)}) {
			return
		}
	}
	yield(server)
}

// samples returns one sample for each report that has figures for the subject. Wall is the store's time at now.
func (s Subject) samples(reports []report, now clock.Instant, wall stamp.Timestamp) (samples []Sample) {
	if s == (Subject{}) {
		return nil
	}
	for _, r := range reports {
		for part := range r.parts {
			if part.own() == s.own() {
				samples = append(samples, Sample{Time: wall.Past(stamp.Span(now.Sub(r.arrived))), Rate: uint64(part.Rate + 0.5), Traffic: part.Traffic})
				break
			}
		}
	}
	return samples
}

// usage averages the reports for the subject and each of its parts. A tenant that is missing from some of its primary's
// reports, after the first that lists it, counts as idle in those.
func (s Subject) usage(reports []report) (tenants, groups, servers []Usage) {
	type sum struct {
		Usage
		reports int // The reports that the sum spans.
		last    int // How many reports the server had sent when it last listed the part.
	}
	sums, sent := map[Subject]sum{}, map[ids.Address]int{}
	for _, r := range reports {
		sent[r.Server]++
		for part := range r.parts {
			if !s.includes(part.Subject) {
				continue
			}
			total := sums[part.own()]
			if total.Server != r.Server {
				total.last = sent[r.Server] - 1
			}
			total.Subject, total.Rate, total.Values = part.Subject, total.Rate+part.Rate, total.Values+part.Values
			total.Refused, total.LongestParked = total.Refused+part.Refused, max(total.LongestParked, part.LongestParked)
			total.reports, total.last = total.reports+sent[r.Server]-total.last, sent[r.Server]
			sums[part.own()] = total
		}
	}
	for _, total := range sums {
		spanned := float64(total.reports + sent[total.Server] - total.last)
		total.Rate, total.Values = total.Rate/spanned, total.Values/spanned
		switch {
		case total.Tenant != 0:
			tenants = append(tenants, total.Usage)
		case total.Group != 0:
			groups = append(groups, total.Usage)
		default:
			servers = append(servers, total.Usage)
		}
	}
	for _, list := range [][]Usage{tenants, groups, servers} {
		slices.SortFunc(list, busiestFirst)
	}
	return tenants, groups, servers
}

func busiestFirst(a, b Usage) int {
	return cmp.Or(cmp.Compare(b.Rate, a.Rate), cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Group, b.Group), cmp.Compare(a.Server, b.Server))
}
