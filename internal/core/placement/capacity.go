package placement

import (
	"math"

	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
)

const (
	// congestedReports is how many reports of congestion in a row show that a server is at its limit. So many reports
	// also take long enough for the last handovers to have had their effect.
	congestedReports = 3
	// capacityBackoff is the share of a congested server's rate that is then taken as its capacity.
	capacityBackoff = 0.75
	// capacityRecovery raises the capacity at each report without congestion, so that within a minute or two the
	// server is tried at its earlier rate again.
	capacityRecovery = 1.004
	// maxHandicap leaves every server some load. Otherwise nothing would show that the server had recovered.
	maxHandicap = 0.8
)

// capacity is the request rate that a server has shown that it can carry. Machines differ, so equal rates need not be
// equal loads.
type capacity struct {
	rate      float64 // Zero until the server has been congested, or has failed repeatedly.
	congested int     // Reports of congestion in a row.

	carried float64 // The rate of the server's groups when it last led any.
	flaps   uint8   // The catalog's count of the server's failures, as last seen.
}

// noteFailures lowers the capacity of a server that has failed again after its probation. Load may be what makes it
// fail, and too soon for it to report congestion. If the cause is another, fewer tenants are exposed to it.
func (c *capacity) noteFailures(s *server) {
	if s.Flaps > max(c.flaps, 1) && c.carried > QuietRate {
		c.rate = capacityBackoff * c.carried
	}
	c.flaps = s.Flaps
	if len(s.leads) > 0 {
		c.carried = 0
		for _, g := range s.leads {
			c.carried += g.rate
		}
	}
}

func (p *Planner) learnCapacity(c *catalog.Catalog, report *msg.Load) {
	known := p.capacities[report.Server]
	if !report.Congested {
		known.rate, known.congested = min(known.rate*capacityRecovery, math.MaxUint32), 0
	} else {
		known.congested++
	}
	if report.Congested && known.congested%congestedReports == 0 && !p.widelyCongested(c) {
		known.rate = 0
		for _, g := range report.Groups {
			// Balancing weighs groups by their averages, which lag behind a rise in load. The capacity must lag as much.
			known.rate += capacityBackoff * min(float64(g.Rate), p.Rate(g.Group))
		}
	}
	p.capacities[report.Server] = known
}

// widelyCongested reports whether over a third of the available servers are congested. No server has room to spare
// then, and their rates say little about their capacities.
func (p *Planner) widelyCongested(c *catalog.Catalog) bool {
	live, congested := 0, 0
	for address, known := range p.capacities {
		if c.Servers[address].Available() {
			live, congested = live+1, congested+min(known.congested, 1)
		}
	}
	return 3*congested > live
}

// handicap is extra weight that is counted against a server of low capacity, so that balancing gives the server no
// more than it can carry.
func (c capacity) handicap(level float64) float64 {
	if c.rate == 0 {
		return 0
	}
	return min(max(level-c.rate, 0), maxHandicap*level)
}
