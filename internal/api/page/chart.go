package page

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/ledgerline/tso/internal/api/admin"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

const (
	// A chart is drawn in a box of this size, and stretched to fit.
	chartWidth, chartHeight = 1000, 100

	// maxMinutes limits a chart's time axis, which spans as many whole minutes as the samples cover.
	maxMinutes = 5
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

func charts(r admin.Report) (rate, wait chart) {
	rate = plot(r, func(s *tsov1.Sample) float64 { return float64(s.Rate) }, compact[float64])
	rate.Title = "Requests a second"
	wait = plot(r, func(s *tsov1.Sample) float64 { return float64(s.LongestParkedUs) / 1000 }, milliseconds)
	wait.Title, wait.Note = "Longest wait inside a server", "none refused"
	var refused uint64
	for _, s := range r.Samples {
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
	return compact(ms) + " ms"
}

func plot(r admin.Report, value func(*tsov1.Sample) float64, label func(float64) string) chart {
	if len(r.Samples) == 0 {
		return chart{Now: "–", Top: "–", Minutes: 1}
	}
	oldest, latest := r.Samples[0], r.Samples[len(r.Samples)-1]
	minute := time.Minute.Milliseconds()
	c := chart{Now: label(value(latest)), Minutes: min(max(latest.UnixMs-oldest.UnixMs, 0)/minute+1, maxMinutes)}
	x := func(unixMS int64) float64 {
		return chartWidth * (1 - float64(latest.UnixMs-unixMS)/float64(c.Minutes*minute))
	}

	var highest float64
	for _, s := range r.Samples {
		highest = max(highest, value(s))
	}
	top := roundAbove(highest)
	var points []string
	for _, s := range r.Samples {
		points = append(points, fmt.Sprintf("%.1f,%.1f", x(s.UnixMs), chartHeight*(1-value(s)/top)))
	}
	c.Top, c.Line = label(top), "M"+strings.Join(points, " ")
	c.Area = fmt.Sprintf("%s V%d H%.1f Z", c.Line, chartHeight, x(oldest.UnixMs))
	for _, f := range r.Failovers {
		began := x(f.Began.UnixMilli())
		c.Failovers = append(c.Failovers, band{math.Round(began), math.Ceil(max(x(f.Began.UnixMilli()+f.TookMS)-began, 3))})
	}
	return c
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
