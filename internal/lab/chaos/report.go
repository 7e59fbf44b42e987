package chaos

import (
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"slices"
	"strings"
	"time"
)

// The timeline's geometry, in pixels.
const (
	plotWidth  = 1000
	waitHeight = 200
	laneHeight = 16
	maxTicks   = 12

	// Waits are drawn on a logarithmic scale between these.
	leastWait = 100 * time.Microsecond
	mostWait  = time.Minute
)

//go:embed report.html
var reportHTML string

var reportPage = template.Must(template.New("report").Funcs(template.FuncMap{
	"seconds": func(d time.Duration) string { return fmt.Sprintf("%.2f s", d.Seconds()) },
	"add":     func(a, b float64) float64 { return a + b },
}).Parse(reportHTML))

// timeline is a Result laid out for the page: waits above, and below them a lane for each process.
type timeline struct {
	*Result
	Waits                string // An SVG path.
	Levels, Ticks, Lanes []label
	Bars                 []bar
	Promise, Height      float64
}

type label struct {
	At   float64
	Text string
}

type bar struct {
	X, Y, Width  float64
	Class, Title string
}

// WriteReport writes one HTML page that needs nothing else.
func (r *Result) WriteReport(w io.Writer) error {
	t := &timeline{Result: r, Promise: waitY(recoveryLimit)}
	t.drawAxes()
	t.drawWaits()
	t.drawLanes()
	return reportPage.Execute(w, t)
}

func (t *timeline) x(at time.Duration) float64 {
	return math.Round(10*plotWidth*float64(at-t.Start)/float64(max(t.Length(), 1))) / 10
}

func waitY(wait time.Duration) float64 {
	share := math.Log(float64(min(max(wait, leastWait), mostWait))/float64(leastWait)) / math.Log(float64(mostWait/leastWait))
	return math.Round(waitHeight * (1 - share))
}

// Since gives a reading as the time into the run.
func (t *timeline) Since(at time.Duration) time.Duration { return (at - t.Start).Round(time.Second) }

func (t *timeline) drawAxes() {
	for level := time.Millisecond; level < mostWait; level *= 10 {
		t.Levels = append(t.Levels, label{waitY(level), level.String()})
	}
	step := 15 * time.Second
	for t.Length() > maxTicks*step {
		step *= 2
	}
	for at := t.Start; at+step/2 < t.End; at += step {
		t.Ticks = append(t.Ticks, label{t.x(at), t.Since(at).String()})
	}
}

func (t *timeline) drawWaits() {
	var path strings.Builder
	fmt.Fprintf(&path, "M0 %d", waitHeight)
	at := t.Start
	for column := range slices.Chunk(t.waits, len(t.waits)/plotWidth+1) {
		at += time.Duration(len(column)) * sliceLength
		fmt.Fprintf(&path, "V%gH%g", waitY(slices.Max(column)), t.x(min(at, t.End)))
	}
	t.Waits = fmt.Sprintf("%sV%dZ", &path, waitHeight)
}

func (t *timeline) drawLanes() {
	t.Height = waitHeight + 2*laneHeight
	lane := func(name string) float64 {
		t.Lanes, t.Height = append(t.Lanes, label{t.Height, name}), t.Height+laneHeight
		return t.Height - laneHeight
	}
	byAddress := map[string]float64{}
	for _, p := range t.processes {
		byAddress[p.Address] = lane(p.Name)
	}
	network, transfers := lane("network"), lane("transfers")
	draw := func(s span, y float64, class, title string) {
		t.Bars = append(t.Bars, bar{t.x(s.Start), y, max(math.Round(t.x(s.End)-t.x(s.Start)), 1), class, title})
	}
	for _, e := range t.Episodes {
		for _, f := range e.Faults {
			title := fmt.Sprintf("episode %d: %s (%s)", e.Number, f.Kind, f.Victims)
			for _, address := range f.Impaired {
				draw(f.span, cmp.Or(byAddress[address], network), f.Family, title)
			}
			if f.Impaired == nil {
				draw(f.span, cmp.Or(byAddress[f.agent], network), f.Family, title)
			}
		}
		drawn := -1.0 // One mark a pixel is enough.
		for _, transfer := range e.Transfers {
			if x := t.x(transfer.End); transfer.Done && x >= drawn+1 {
				draw(span{transfer.End, transfer.End}, transfers, "transfer", transfer.Kind)
				drawn = x
			}
		}
	}
}
