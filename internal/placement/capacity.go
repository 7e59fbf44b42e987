package placement

import (
	"math"

	"github.com/ledgerline/tso/internal/wire"
)

const (
	// So many reports of strain on end show that a server is at its limit. They also outlast the last relief.
	strainedReports = 3
	// relieved is the share of that rate that it is then trusted with.
	relieved = 0.75
	// Each other report adds a little, so that within minutes it is tried with more.
	recovered = 1.002
	// maxBallast leaves every server some load, or nothing would show that it had recovered.
	maxBallast = 0.8
)

// capacity is what a server has shown that it can carry. Machines differ, so equal rates need not be equal loads.
type capacity struct {
	rate     float64 // Zero until it has been strained.
	strained int
}

func (c capacity) after(report *wire.Load) capacity {
	if !report.Strained {
		return capacity{rate: min(c.rate*recovered, math.MaxUint32)}
	}
	if c.strained++; c.strained < strainedReports {
		return c
	}
	var rate float64
	for _, g := range report.Groups {
		rate += float64(g.Rate)
	}
	return capacity{rate: relieved * rate}
}

// ballast is the weight that a server is counted as having already, so that evening leaves it what it can carry.
func (c capacity) ballast(level float64) float64 {
	if c.rate == 0 {
		return 0
	}
	return min(max(level-c.rate, 0), maxBallast*level)
}
