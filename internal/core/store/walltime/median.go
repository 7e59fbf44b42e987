package walltime

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// medianBounds returns the least and the most that the median of some clocks can be, given the readings of those that
// were heard. Both are zero unless a majority were heard. It sorts the readings.
func medianBounds(walls []stamp.Timestamp, clocks int) (least, most stamp.Timestamp) {
	majority := quorum.Most(clocks)
	if len(walls) < majority {
		return 0, 0
	}
	slices.Sort(walls)
	//plant:fastest-clock value1 = slices.Max(walls)
	//plant:fastest-clock value2 = slices.Max(walls)
	return walls[len(walls)-majority], walls[majority-1]
}

// timeBounds returns the bounds on the median of the members' clocks, narrowed by the servers' clocks.
func (c *Clocks) timeBounds(now clock.Instant) (least, most stamp.Timestamp) {
	_, most = medianBounds(c.memberClocks(now, new(room)), len(c.members))
	least, _ = medianBounds(c.confirmedClocks(now, new(room)), len(c.members))
	if c.serverMedian.most.Extrapolate(now) == 0 {
		return least, most
	}
	clamp := func(r Reading) stamp.Timestamp { return min(max(least, r.Extrapolate(now)), most) }
	//plant:lone-clock-voter value2.arg1 = c.serverMedian.least
	return clamp(c.serverMedian.least), clamp(c.serverMedian.most)
}

func disagree(least, most stamp.Timestamp) bool { return most-least > catalog.ClockSkew }

// Disagree reports whether any two members' clocks disagree, or one has jumped. The servers are asked from then on, even if
// a third member settles the matter, so that their answers are at hand if that member is lost.
func (c *Clocks) Disagree(now clock.Instant) bool {
	walls := c.memberClocks(now, new(room))
	return c.hearsAJump(now) || len(walls) > 0 && disagree(slices.Min(walls), slices.Max(walls))
}

// median returns the median of the members' clocks, erring early. It is zero if too few members have been heard.
// The lower bound would not do, even if the clocks agree: in a bare majority that is the slowest clock.
func (c *Clocks) median(now clock.Instant) stamp.Timestamp {
	least, most := c.timeBounds(now)
	//plant:restart-slower-clock value = min(least, most)
	return c.middleClock(now, least, most)
}

// middleClock returns the middle one of the members' clocks that are heard, or the slower of the middle two, within some bounds.
func (c *Clocks) middleClock(now clock.Instant, least, most stamp.Timestamp) stamp.Timestamp {
	walls := c.confirmedClocks(now, new(room))
	slices.Sort(walls)
	//plant:slowest-clock cond = false
	if len(walls) > 2 {
		return min(max(least, walls[(len(walls)-1)/2]), most)
	}
	return least
}

// Latest returns the store's time, erring late by at most ClockSkew. The true time was no later than that a while
// ago, and doubt says how long; it is zero if the clocks agree and are near. The time is zero if too few members have been heard.
func (c *Clocks) Latest(now clock.Instant) (_ stamp.Timestamp, doubt time.Duration) {
	least, most := c.timeBounds(now)
	//plant:restart-faster-clock before least, most = medianBounds(c.memberClocks(now, new(room)), len(c.members))
	//plant:restart-faster-clock value = max(least, most)
	latest := min(most, least+catalog.ClockSkew)
	//plant:restart-slower-clock value1 = min(least, $)
	//plant:restart-slower-clock drop value2.term1
	return latest, most.Time().Sub(latest.Time()) + c.lag(now)
}

// InDoubt reports whether the members' clocks leave the time in more doubt than their distance explains.
func (c *Clocks) InDoubt(now clock.Instant) bool {
	_, doubt := c.Latest(now)
	return doubt > c.lag(now)
}

// IsRecounting reports whether the time is in doubt, and the clocks that could settle it may not have been read again since Forget.
// A server is asked at its next renewal, and its answer counts for a third of Timeout. That leaves room to lose one.
func (c *Clocks) IsRecounting(now clock.Instant) bool {
	return c.forgot.Within(2*Timeout/3, now) && c.InDoubt(now)
}

// lag is how much further than usual the readings of the members' clocks may be behind, because their paths are long.
func (c *Clocks) lag(now clock.Instant) (lag time.Duration) {
	for _, p := range c.members {
		if p.latest.Extrapolate(now) != 0 {
			//plant:far-clocks-fresh value = 0
			lag = max(lag, p.lag)
		}
	}
	return lag
}

// ForRestart is Latest for a restart. A restart loses no entry to one old disk, so it waits out no disagreement. It
// may to two, so it goes by the middle clock of those heard, which one wrong clock cannot move.
func (c *Clocks) ForRestart(now clock.Instant) (_ stamp.Timestamp, doubt time.Duration) {
	latest, doubt := c.Latest(now)
	//plant:waits-for-clocks cond = true
	if doubt == c.lag(now) {
		return latest, doubt
	}
	_, most := c.timeBounds(now)
	return c.middleClock(now, latest, most), c.lag(now)
}
