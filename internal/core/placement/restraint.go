package placement

import (
	"github.com/ledgerline/tso/internal/base/stamp"
)

// On shared hosts one server after another falls short for a while, and to relieve each in full would never end. But most of a
// relief is done by its first few handovers, which take the heaviest groups across the widest gaps. So once a strained fleet has
// spent its allowance of handovers, a handover must be worth more and more, until they come no faster than steadyPace.
// A swamped server never waits, and nor does a nearly idle one. Nor does one that simply has too much, as when a zone returns.
const (
	// steadyPace is the handovers a second by which the allowance returns.
	steadyPace = 3
	// widestGap is the most that is ever demanded for a group of the mean weight, as a share of the level. So the heaviest
	// groups of a server in trouble never wait.
	widestGap = 1
	// A server that has under idleShare of the level is given groups of any worth.
	idleShare = 0.5
)

// restraint counts the handovers that strain has lately caused.
type restraint struct {
	debt float64
	at   stamp.Timestamp
}

// allowance is how many handovers are free: enough to relieve a good part of the fleet at once.
func (r *round) allowance() float64 { return float64(max(len(r.groups)/8, maxTransfers)) }

// restrains reports whether a server's handovers count against the allowance.
func (r *round) restrains(from *server) bool {
	return r.Strained && !from.Draining && from.load() <= (1+tolerance)*r.level
}

// leastWorth returns the worth below which a handover between two servers must wait.
func (r *round) leastWorth(from, to *server) float64 {
	if !r.restrains(from) || r.Swamped(from.Server) || to.load() < idleShare*r.level {
		return 0
	}
	gap := widestGap * r.level * max(r.planner.restraint.debt/r.allowance()-1, 0)
	return worth(r.level*float64(len(r.donors))/float64(len(r.groups)), gap)
}

// worth is what a handover does for the worst servers: it grows with the weight, and faster with the gap between the two.
func worth(weight, gap float64) float64 { return weight * gap * gap }

// charge counts a handover that is about to be planned.
func (r *round) charge(from *server) {
	if r.restrains(from) {
		r.planner.restraint.debt = min(r.planner.restraint.debt+1, 2*r.allowance())
	}
}

// repay returns the allowance for the time since the last round.
func (c *restraint) repay(now stamp.Timestamp) {
	c.debt, c.at = max(c.debt-steadyPace*float64(now.Apart(c.at))/float64(stamp.Second), 0), now
}
