package placement

import (
	"math"

	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
)

const (
	// So many reports of congestion on end show that a server is at its limit. They also outlast the last relief.
	congestedReports = 3
	// capacityBackoff is the share of that rate that it is then trusted with.
	capacityBackoff = 0.75
	// Each other report adds a little, so that within a minute or two it is tried with as much again.
	capacityRecovery = 1.004
	// maxHandicap leaves every server some load, or nothing would show that it had recovered.
	maxHandicap = 0.8
)

// capacity is what a server has shown that it can carry. Machines differ, so equal rates need not be equal loads.
type capacity struct {
	rate      float64 // Zero until it has been congested.
	congested int     // Reports on end.
}

func (p *Planner) learnCapacity(c *catalog.Catalog, report *msg.Load) {
	known := p.capacities[report.Server]
	if !report.Congested {
		known = capacity{rate: min(known.rate*capacityRecovery, math.MaxUint32)}
	} else if known.congested++; known.congested%congestedReports == 0 && !p.widelyCongested(c) {
		known.rate = 0
		for _, g := range report.Groups {
			known.rate += capacityBackoff * float64(g.Rate)
		}
	}
	p.capacities[report.Server] = known
}

// widelyCongested reports whether over a third of the live servers are. Then nobody has room, and their rates show only who was unlucky.
func (p *Planner) widelyCongested(c *catalog.Catalog) bool {
	live, congested := 0, 0
	for address, known := range p.capacities {
		if c.Servers[address].Available() {
			live, congested = live+1, congested+min(known.congested, 1)
		}
	}
	return 3*congested > live
}

// handicap is the weight that a server is counted as having already, so that evening leaves it what it can carry.
func (c capacity) handicap(level float64) float64 {
	if c.rate == 0 {
		return 0
	}
	return min(max(level-c.rate, 0), maxHandicap*level)
}
