package walltime

import (
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// A machine that thaws has lost the length of the freeze on its monotonic clock, so its readings of the others' clocks are that much
// too early, and still look fresh. The one sign is that its own wall clock has jumped ahead. From that sign on, a member gives no
// time until it has read a majority of the clocks anew. If it was only its wall clock that went wrong, that costs it one exchange
// of heartbeats.

// mayHaveThawed reports whether the median may rest on readings from before a freeze.
func (c *Clocks) mayHaveThawed(now clock.Instant) bool {
	if !c.ownJump.Within(Timeout, now) {
		return false
	}
	readSince := 0
	for _, p := range c.members {
		if p.address == c.self || p.readAfter >= c.ownJump && p.beforeJump.Wall == 0 {
			readSince++
		}
	}
	return readSince < quorum.Most(len(c.members))
}

// Own returns the last reading of this machine's wall clock, for HasJumpedTo. It is zero if that clock is known to have jumped
// already, so that one which keeps jumping is simply outvoted.
func (c *Clocks) Own() Reading {
	if p := c.peerAt(c.self); p != nil && p.course != jumped {
		return p.byItself
	}
	return Reading{}
}

// HasJumpedTo reports whether a clock has jumped ahead between this reading and a later one.
func (r Reading) HasJumpedTo(now clock.Instant, wall stamp.Timestamp) bool {
	return r.Wall != 0 && ahead(wall, r.carriedTo(now))
}
