package placement

import "math"

const (
	// capacityBackoff is the share of a failed server's rate that is then taken as its capacity.
	capacityBackoff = 0.75
	// capacityRecovery raises the capacity at each round, so that within a minute or two the server is tried at its earlier rate again.
	capacityRecovery = 1.004
	// maxHandicap leaves every server some load. Otherwise nothing would show that the server had recovered.
	maxHandicap = 0.8
)

// capacity is the request rate that a server has shown that it can carry. Machines differ, so equal rates need not be
// equal loads.
type capacity struct {
	rate    float64 // Zero until the server has failed repeatedly.
	carried float64 // The rate of the server's groups when it last led any.
	flaps   uint8   // The catalog's count of the server's failures, as last seen.
}

// noteFailures lowers the capacity of a server that has failed again after its probation. Load may be what makes it
// fail. If the cause is another, fewer tenants are exposed to it.
func (c *capacity) noteFailures(s *server) {
	c.rate = min(c.rate*capacityRecovery, math.MaxUint32)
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

// handicap is extra weight that is counted against a server of low capacity, so that balancing gives the server no
// more than it can carry.
func (c capacity) handicap(level float64) float64 {
	if c.rate == 0 {
		return 0
	}
	return min(max(level-c.rate, 0), maxHandicap*level)
}
