package page

import (
	"fmt"
	"strings"
	"time"

	"github.com/ledgerline/tso/internal/core/report"
)

// maxGap is the longest time between two samples that a line bridges. Samples come once a second, and a quiet tenant has
// them only while somebody looks at it.
const maxGap = 3 * time.Second

// chart is one figure over the time that its samples cover, or a minute if that is longer. Its coordinates are percentages.
type chart struct {
	Now, Top   string // The latest value, and the highest.
	Span       time.Duration
	Refused    uint64 // Requests, in all the samples.
	Line, Area string // SVG paths.
	Failovers  []band
}

// band is the horizontal range of a chart during which a failover was in progress.
type band struct{ X, Width float64 }

func milliseconds(ms float64) string {
	if ms >= 999.5 {
		return compact(ms/1000) + " s"
	}
	return compact(ms) + " ms"
}

func plot(samples []report.Sample, failovers []report.Failover, now time.Time, value func(report.Sample) float64, label func(float64) string) chart {
	if len(samples) == 0 {
		return chart{Now: "–", Top: "–", Span: time.Minute}
	}
	latest := samples[len(samples)-1]
	c, end, top := chart{Now: label(value(latest))}, latest.Time, 1.0
	if now.Sub(end) > maxGap {
		c.Now, end = "–", now
	}
	for _, s := range samples {
		top, c.Refused = max(top, value(s)), c.Refused+s.Refused
	}
	c.Top, c.Span = label(top), max(end.Sub(samples[0].Time), time.Minute)
	x := func(at time.Time) float64 { return 100 * (1 - end.Sub(at).Seconds()/c.Span.Seconds()) }

	var points []string // Since the last gap.
	for i, s := range samples {
		points = append(points, fmt.Sprintf("%.1f,%.0f", x(s.Time), 100*(1-value(s)/top)))
		if i == len(samples)-1 || samples[i+1].Time.Sub(s.Time) > maxGap {
			line := "M" + strings.Join(points, " ")
			c.Line += line + "h0" // So that a lone sample is a dot.
			c.Area += fmt.Sprintf("%s V100 H%.1f Z", line, x(samples[i+1-len(points)].Time))
			points = nil
		}
	}
	for _, f := range failovers {
		if began := x(f.Began); began >= 0 {
			c.Failovers = append(c.Failovers, band{began, x(f.Began.Add(time.Duration(f.TookMS)*time.Millisecond)) - began})
		}
	}
	return c
}
