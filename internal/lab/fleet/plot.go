package fleet

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"time"
)

// The plot's layout, in pixels: two panels that share an axis of time.
const (
	plotWidth, plotHeight = 960, 560
	plotLeft, plotRight   = 80, 930
	panelHeight           = 200
	rateBottom            = 250
	waitBottom            = 510

	// Waits are drawn on a scale of powers of ten.
	shortestDrawn = 10 * time.Microsecond
	decadesDrawn  = 7
)

type plot struct {
	bytes.Buffer
	timeline []span
}

// Plot draws the run's rate and waits, second by second, as SVG.
func (run *Run) Plot(windows []Window) []byte {
	p := &plot{timeline: run.timeline}
	fmt.Fprintf(p, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`+"\n", plotWidth, plotHeight)
	fmt.Fprintf(p, `<rect width="%d" height="%d" fill="white"/>`+"\n", plotWidth, plotHeight)
	for i, w := range windows {
		left, top := p.x(float64(w.From)), rateBottom-panelHeight
		fmt.Fprintf(p, `<rect x="%.1f" y="%d" width="%.1f" height="%d" fill="#888" fill-opacity="0.12" stroke="white"/>`+"\n",
			left, top, p.x(float64(w.To))-left, waitBottom-top)
		p.label(left+3, float64(rateBottom-6-14*(i%3)), "start", "#444", w.Name) // Staggered, as names may be wider than windows.
	}
	for second, step := 0, int(roundStep(float64(len(p.timeline))/10)); second <= len(p.timeline); second += step {
		p.label(p.x(float64(second)), waitBottom+18, "middle", "black", fmt.Sprintf("%d s", second))
	}
	p.rates()
	p.waits()
	p.WriteString("</svg>\n")
	return p.Bytes()
}

func (p *plot) rates() {
	var most int64
	for _, s := range p.timeline {
		most = max(most, s.Answers, s.Messages, s.Unanswered)
	}
	step := roundStep(float64(most) / 5)
	top := step * (math.Floor(float64(most)/step) + 1)
	y := func(rate int64) float64 { return rateBottom - panelHeight*float64(rate)/top }
	for rate := int64(0); rate <= int64(top); rate += int64(step) {
		p.rule(y(rate), fmt.Sprint(rate))
	}
	p.line(rateBottom, 1, "messages a second", "#e69f00", func(s span) float64 { return y(s.Messages) })
	p.line(rateBottom, 0, "answers a second", "#0072b2", func(s span) float64 { return y(s.Answers) })
	p.line(rateBottom, 2, "never answered", "#d55e00", func(s span) float64 { return y(s.Unanswered) })
}

func (p *plot) waits() {
	y := func(wait time.Duration) float64 {
		decades := math.Log10(float64(max(wait, shortestDrawn)) / float64(shortestDrawn))
		return waitBottom - panelHeight*min(decades/decadesDrawn, 1)
	}
	for decade := range decadesDrawn {
		wait := shortestDrawn * time.Duration(math.Pow10(decade))
		p.rule(y(wait), wait.String())
	}
	p.line(waitBottom, 0, "median wait", "#009e73", func(s span) float64 { return y(s.wait(0.5)) })
	p.line(waitBottom, 1, "p99 wait", "#0072b2", func(s span) float64 { return y(s.wait(0.99)) })
	p.line(waitBottom, 2, "longest wait", "#d55e00", func(s span) float64 { return y(s.Longest) })
}

func (p *plot) x(second float64) float64 {
	return plotLeft + (plotRight-plotLeft)*second/float64(len(p.timeline))
}

// line draws a series, and its name at the given place above its panel.
func (p *plot) line(bottom float64, place int, name, colour string, y func(span) float64) {
	const legendWidth = 150
	fmt.Fprintf(p, `<polyline fill="none" stroke="%s" stroke-width="1.5" points="`, colour)
	for second, s := range p.timeline {
		fmt.Fprintf(p, "%.1f,%.1f ", p.x(float64(second)+0.5), y(s))
	}
	p.WriteString("\"/>\n")
	p.label(float64(plotLeft+place*legendWidth), bottom-panelHeight-12, "start", colour, name)
}

func (p *plot) rule(y float64, value string) {
	fmt.Fprintf(p, `<path d="M%d %.1fH%d" stroke="#ddd"/>`+"\n", plotLeft, y, plotRight)
	p.label(plotLeft-8, y+4, "end", "black", value)
}

func (p *plot) label(x, y float64, anchor, colour, text string) {
	fmt.Fprintf(p, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, colour, html.EscapeString(text))
}

// roundStep returns the first of 1, 2, 5, 10, 20... that is no less than least.
func roundStep(least float64) float64 {
	for power := 1.0; ; power *= 10 {
		for _, digit := range []float64{1, 2, 5} {
			if digit*power >= least {
				return digit * power
			}
		}
	}
}
