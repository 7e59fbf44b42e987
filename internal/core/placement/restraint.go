package placement

import (
	"github.com/ledgerline/tso/internal/base/stamp"
)

// On shared hosts one server after another falls short for a while, and to relieve each in full would never end. But most of a
// relief is done by its first few handovers, which take the heaviest groups across the widest gaps. So once a strained fleet has
// spent its allowance of operations, a handover must be worth more and more, until they come no faster than steadyPace.
// Only a swamped server, or a nearly idle one, never waits.
const (
	// steadyPace is the operations a second by which the allowance returns.
	steadyPace = 3
	// widestGap is the most that is ever demanded for a group of the mean weight, as a share of the level. So the heaviest
	// groups of a server in trouble never wait.
	widestGap = 1
	// A server that has under idleShare of the level is given groups of any worth.
	idleShare = 0.5
)

// restraint counts the operations that strain has lately caused.
type restraint struct {
	debt float64
	at   stamp.Timestamp
}

// allowance is how many operations are free: enough to relieve a good part of the fleet at once.
func (r *round) allowance() float64 { return float64(max(len(r.groups)/8, maxTransfers)) }

// leastWorth returns the worth below which a handover between two servers must wait.
func (r *round) leastWorth(from, to *server) float64 {
	if !r.Strained || r.Swamped(from.Server) || to.load() < idleShare*r.level {
		return 0
	}
	gap := widestGap * r.level * max(r.planner.restraint.debt/r.allowance()-1, 0)
	return worth(r.level*float64(len(r.donors))/float64(len(r.groups)), gap)
}

// worth is what a handover does for the worst servers: it grows with the weight, and faster with the gap between the two.
func worth(weight, gap float64) float64 { return weight * gap * gap }

// charge adds the round's operations to the debt, if servers are being relieved. A zone that returns to a full fleet costs nothing.
func (r *round) charge() {
	c := &r.planner.restraint
	c.debt, c.at = max(c.debt-steadyPace*float64(r.Now.Apart(c.at))/float64(stamp.Second), 0), r.Now
	if r.Strained && r.relieves {
		c.debt = min(c.debt+float64(len(r.plan)), 2*r.allowance())
	}
}
