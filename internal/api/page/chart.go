package page

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/ledgerline/tso/internal/core/report"
)

const (
	// A chart is drawn in a box of this size, and stretched to fit.
	chartWidth, chartHeight = 1000, 100

	// maxMinutes limits a chart's time axis, which spans as many whole minutes as the samples cover.
	maxMinutes = 5
	// maxGapMS is the longest time between two samples that a line bridges. Samples come once a second, and a quiet
	// tenant has them only while somebody looks at it.
	maxGapMS = 3000
)

// chart is one figure over the last few minutes.
type chart struct {
	Title, Note string
	Now, Top    string // The latest value, and the value at the chart's top edge.
	Minutes     int64
	Line, Area  string // SVG paths.
	Failovers   []band
}

// band is the horizontal range of a chart during which a failover was in progress.
type band struct{ X, Width float64 }

func charts(samples []report.Sample, failovers []report.Failover, now time.Time) (rate, wait chart) {
	rate = plot(samples, failovers, now, func(s report.Sample) float64 { return s.Rate }, compact[float64])
	rate.Title = "Requests a second"
	wait = plot(samples, failovers, now, func(s report.Sample) float64 { return s.LongestWaitMS }, milliseconds)
	wait.Title, wait.Note = "Longest wait inside a server", "none refused"
	var refused uint64
	for _, s := range samples {
		refused += s.Refused
	}
	if refused > 0 {
		wait.Note = compact(refused) + " refused, to be retried"
	}
	return rate, wait
}

func milliseconds(ms float64) string {
	if ms >= 999.5 {
		return compact(ms/1000) + " s"
	}
	return compact(math.Round(10*ms)/10) + " ms"
}

func plot(samples []report.Sample, failovers []report.Failover, now time.Time, value func(report.Sample) float64, label func(float64) string) chart {
	if len(samples) == 0 {
		return chart{Now: "–", Top: "–", Minutes: 1}
	}
	latest, minute := samples[len(samples)-1], time.Minute.Milliseconds()
	c, end := chart{Now: label(value(latest))}, latest.Time.UnixMilli()
	if now.UnixMilli()-end > maxGapMS {
		c.Now, end = "–", now.UnixMilli()
	}
	c.Minutes = min(max(end-samples[0].Time.UnixMilli(), 0)/minute+1, maxMinutes)
	x := func(unixMS int64) float64 { return chartWidth * (1 - float64(end-unixMS)/float64(c.Minutes*minute)) }

	var highest float64
	for _, s := range samples {
		highest = max(highest, value(s))
	}
	top := roundAbove(highest)
	c.Top = label(top)
	for rest := samples; len(rest) > 0; {
		n := unbroken(rest)
		var points []string
		for _, s := range rest[:n] {
			points = append(points, fmt.Sprintf("%.0f,%.0f", x(s.Time.UnixMilli()), chartHeight*(1-value(s)/top)))
		}
		line := "M" + strings.Join(points, " ")
		c.Line += line + "h0" // So that a lone sample is a dot.
		c.Area += fmt.Sprintf("%s V%d H%.0f Z", line, chartHeight, x(rest[0].Time.UnixMilli()))
		rest = rest[n:]
	}
	for _, f := range failovers {
		began := x(f.Began.UnixMilli())
		if began < 0 {
			break // The history reaches further back than the chart.
		}
		c.Failovers = append(c.Failovers, band{math.Round(began), math.Ceil(max(x(f.Began.UnixMilli()+f.TookMS)-began, 3))})
	}
	return c
}

// unbroken returns how many samples come before the first gap.
func unbroken(samples []report.Sample) int {
	n := 1
	for n < len(samples) && samples[n].Time.UnixMilli()-samples[n-1].Time.UnixMilli() <= maxGapMS {
		n++
	}
	return n
}

// roundAbove returns the least round number that leaves a little room above value.
func roundAbove(value float64) float64 {
	value = max(value*1.05, 1)
	power := math.Pow(10, math.Floor(math.Log10(value)))
	for _, step := range []float64{1, 1.5, 2, 3, 4, 6, 8} {
		if step*power >= value {
			return step * power
		}
	}
	return 10 * power
}
