package stats

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/report"
)

const (
	// A member keeps servers' load reports for as long as its samples, but only maxRecords records of tenants and
	// groups in them. That is about 10 MB, and over a minute's worth for 60 servers and 2,000 groups.
	maxReportAge = MaxSamples * sampleInterval
	maxRecords   = 1 << 18
	// recordsPerReport is what the rest of a report costs, in records.
	recordsPerReport = 8

	// UsageWindow is the time over which a Usage is taken.
	UsageWindow = 5 * time.Second
)

// Report is a server's load report, and when it arrived.
type Report struct {
	Arrived clock.Instant
	msg.Load
}

func (r Report) records() int { return recordsPerReport + len(r.Groups) + len(r.Tenants) }

// loadReports holds recent load reports as they came. Nothing in the list is ever overwritten, so a copy of the slice can
// be read while the member goes on, and every figure is worked out only when an operator asks for it.
type loadReports struct {
	list    []Report // Oldest first.
	records int
}

func (r *loadReports) add(latest Report) {
	r.list, r.records = append(r.list, latest), r.records+latest.records()
	for len(r.list) > 1 && (r.records > maxRecords || !r.list[0].Arrived.Within(maxReportAge, latest.Arrived)) {
		r.list, r.records = r.list[1:], r.records-r.list[0].records()
	}
}

// inWindow returns the reports of the last UsageWindow.
func (r *loadReports) inWindow(now clock.Instant) []Report {
	return r.list[sort.Search(len(r.list), func(i int) bool { return r.list[i].Arrived.Within(UsageWindow, now) }):]
}

func describeLoad(u msg.Usage) report.Load {
	return report.Load{Rate: float64(u.Rate), Values: float64(u.Values), LongestWaitMS: tenths(float64(u.Waits.LongestMicros) / 1000), Refused: uint64(u.Waits.Refused)}
}

func tenths(n float64) float64 { return math.Round(10*n) / 10 }

// within yields the report's figures for a subject and for the tenants within it. The cluster's own are those of each server.
func (r *Report) within(s report.Subject) iter.Seq[msg.Usage] {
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
func (r *Report) findGroup(id ids.GroupID) (at int, found bool) {
	return slices.BinarySearchFunc(r.Groups, id, func(u msg.Usage, id ids.GroupID) int { return cmp.Compare(u.Group, id) })
}

// idleUsage returns the usage of a tenant that some reports do not list. It is nil unless those on the tenant's group prove
// that it is zero: the whole group was idle, or the list had room for every tenant that was not.
func idleUsage(reports []Report, of report.Subject) (idle *report.Usage) {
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
func (r *Report) subjectOf(u msg.Usage) report.Subject {
	return report.Subject{Tenant: u.Tenant, Group: u.Group, Server: r.Server}
}

// samplesOf returns the fleet's samples, or one sample for each report that has figures for a subject. Wall is the store's time at now.
func (past History) samplesOf(s report.Subject, now clock.Instant, wall time.Time) (samples []report.Sample) {
	if s == (report.Subject{}) {
		return past.samples
	}
	for _, r := range past.reports.list {
		for u := range r.within(s) {
			if r.subjectOf(u).Itself() == s.Itself() {
				samples = append(samples, report.Sample{Time: wall.Add(r.Arrived.Sub(now)), Load: describeLoad(u)})
			}
		}
	}
	return samples
}

// usage averages the chosen figures of some reports. A tenant that is missing from some of its primary's
// reports, after the first that lists it, counts as idle in those.
func usage(reports []Report, choose func(*Report) iter.Seq[msg.Usage]) report.Top {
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
