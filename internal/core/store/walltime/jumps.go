package walltime

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// Timestamps that follow a wrong time source ahead can never come back. So the store is slow to follow clocks that have jumped,
// which means that they have gained on their own machines' monotonic clocks. But clocks also jump when they are put right, and when
// frozen machines thaw. If the median has jumped, the first of these that applies decides:
//
//	some member's clock shows the new time, and has not jumped     follow at once
//	the store had got there before its clocks were set back        follow at once
//	the jump is huge, and younger than hugeJumpWait                keep to the old time
//	another clock shows the old time, and most servers' do not     keep to the old time
//	  show the new one
//	the jump is not small, and younger than jumpWait               give no time, since either may be wrong
//	otherwise                                                      follow
//
// Restarts and restores must err late, and so go by the clocks as they read. spec/jumps.pml models these rules.

const (
	// A smallJump leaves timestamps no further ahead than a restart of the store does.
	smallJump = catalog.HorizonLead
	// jumpWait is short enough for servers to hold their values back throughout.
	jumpWait = 1500 * time.Millisecond
	// No machine is frozen for a hugeJump, so service goes on by the old time. A time source has several polls to take it back.
	hugeJump     = 30 * 24 * 3600 * stamp.Second
	hugeJumpWait = 10 * time.Minute
)

// jump is how far a machine's wall clock has jumped ahead, since the store's time last reached it.
type jump struct {
	size stamp.Timestamp
	at   clock.Instant // When this member last saw it grow.
	last Reading       // The wall clock, dated by its own machine's monotonic clock.
}

func (j *jump) measure(now clock.Instant, next Reading) {
	switch expected := j.last.Wall + stamp.Span(max(next.At.Sub(j.last.At), 0)); {
	case j.last.Wall == 0 || next.At < j.last.At: // The machine has restarted.
		j.size = 0
	case next.Wall > expected+catalog.ClockSkew:
		j.size, j.at = j.size+(next.Wall-expected), now
	case expected > next.Wall+catalog.ClockSkew:
		j.size = j.size.Past(expected - next.Wall)
	}
	j.last = next
}

func agree(a, b stamp.Timestamp) bool { return a != 0 && a.Apart(b) <= catalog.ClockSkew }

// jumpTo returns the oldest jump of the members' clocks that show some time. Its size is zero unless they have all jumped there.
func (c *Clocks) jumpTo(now clock.Instant, wall stamp.Timestamp) (oldest jump) {
	for _, p := range c.members {
		switch {
		case !agree(p.latest.Extrapolate(now), wall):
		case p.jump.size == 0:
			return jump{}
		case oldest.size == 0 || p.jump.at < oldest.at:
			oldest = p.jump
		}
	}
	return oldest
}

// Time returns the store's time, erring early: the true time is no earlier. It is zero if too few members have been
// heard, or their clocks have just jumped.
func (c *Clocks) Time(now clock.Instant) stamp.Timestamp {
	median := c.median(now)
	if c.awaitsServers(now, median) {
		return 0
	}
	j := c.jumpTo(now, median)
	if j.size == 0 || c.hasReached(now, median) {
		return median
	}
	old, recent := median.Past(j.size), j.at.Within(jumpWait, now)
	least, most := c.serverMedian.least.Extrapolate(now), c.serverMedian.most.Extrapolate(now)
	disputed := agree(most, old) || slices.ContainsFunc(c.members, func(p *peerClock) bool { return agree(p.latest.Extrapolate(now), old) })
	switch {
	case j.size > hugeJump && j.at.Within(hugeJumpWait, now), disputed && !agree(least, median):
		return old
	case j.size > smallJump && recent:
		return 0
	}
	return median
}

// hasReached reports whether the store's time would have reached wall by now, had it never gone back.
func (c *Clocks) hasReached(now clock.Instant, wall stamp.Timestamp) bool {
	return c.highest.Wall != 0 && Surely(wall.Time().Sub((c.highest.Wall+catalog.ClockSkew).Time())) <= now.Sub(c.highest.At)
}

// Tick notes where the store's time stands, and forgets the jumps that it has followed.
func (c *Clocks) Tick(now clock.Instant) {
	if c.highest.Wall != 0 && c.median(now) == 0 {
		c.outOfTouch = now
	}
	followed := c.Time(now)
	if followed > c.highest.Wall {
		c.highest = Reading{followed, now}
	}
	for _, p := range c.peers {
		if wall := p.latest.Extrapolate(now); wall != 0 && wall <= followed+catalog.ClockSkew {
			p.jump.size = 0
		}
	}
}
