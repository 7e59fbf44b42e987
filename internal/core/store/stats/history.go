// Package stats keeps the recent load of the fleet for operators, as one store member saw it. It is not replicated, and no
// decision rests on it.
package stats

import (
	"iter"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/report"
)

const (
	sampleInterval = time.Second
	// MaxSamples is how many samples are kept.
	MaxSamples = 300
)

// History is the recent load reports and samples. A copy can be read while the original goes on.
type History struct {
	samples []report.Sample // Of the whole fleet, oldest first.
	recent  report.Load     // The waits and refusals since the last sample.
	sampled clock.Instant
	reports loadReports
}

// Add takes in a server's load report, and returns what it has kept of it.
func (past *History) Add(now clock.Instant, load *msg.Load) Report {
	latest := Report{Arrived: now, Load: *load}
	latest.Tenants = slices.Clone(load.Tenants[:min(len(load.Tenants), msg.MaxReported)]) // A slice would keep all of them in memory.
	latest.Zones.Groups, latest.Zones.Strays = nil, nil                                   // Only the balancer reads them.
	past.recent.Add(describeLoad(msg.Usage{Waits: load.Total.Waits}))
	past.reports.add(latest)
	return latest
}

// SampleIsDue reports whether it is time to call Sample.
func (past *History) SampleIsDue(now clock.Instant) bool {
	return !past.sampled.Within(sampleInterval, now)
}

// Sample records the requests a second that the whole fleet serves. Wall is the store's time.
func (past *History) Sample(now clock.Instant, wall time.Time, rate float64) {
	sample := report.Sample{Time: wall, Load: past.recent}
	sample.Rate += rate
	past.samples = append(past.samples[max(len(past.samples)+1-MaxSamples, 0):], sample)
	past.recent, past.sampled = report.Load{}, now
}

// Activity describes a subject, apart from its events. Wall is the store's time.
func (past History) Activity(now clock.Instant, wall time.Time, of report.Subject) (a report.Activity) {
	a.Top = usage(past.reports.inWindow(now), func(r *Report) iter.Seq[msg.Usage] { return r.within(of) })
	if of.Tenant != 0 && len(a.Tenants) == 0 {
		a.Idle = idleUsage(past.reports.inWindow(now), of)
	}
	a.Samples = report.OrEmpty(past.samplesOf(of, now, wall))
	return a
}

// BusiestGroups returns the usage of every group, busiest first.
func (past History) BusiestGroups(now clock.Instant) []report.Usage {
	return usage(past.reports.inWindow(now), func(r *Report) iter.Seq[msg.Usage] { return slices.Values(r.Groups) }).Groups
}
