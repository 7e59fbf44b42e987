package walltime

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// Timestamps that follow a wrong time source ahead can never come back. So each member carries the store's last time forward, as
// the old time, and doubts a median that has jumped ahead of it. But clocks also jump when they are put right, and when frozen
// machines thaw. The first of these that applies decides:
//
//	the store had got there before its clocks were set back        follow at once
//	a member's clock got there from the old time with no jump      follow at once
//	other clocks show the old time, and most servers' do not       keep to the old time, as those clocks show it
//	  show the new one
//	the jump is huge, and unopposed for less than hugeJumpWait     keep to the old time
//	it is not small, and unopposed for less than jumpWait          give no time, since either may be wrong
//	otherwise                                                      follow
//
// A member that has just started or thawed learns the old time from the others' heartbeats. Restarts and restores of the store
// must err late, and so go by the clocks as they read. spec/jumps.pml models these rules.

const (
	// A smallJump leaves timestamps no further ahead than a restart of the store does.
	smallJump = catalog.HorizonLead
	// jumpWait is short enough for servers to hold their values back throughout.
	jumpWait = 1500 * time.Millisecond
	// No store is frozen for a hugeJump, so service goes on by the old time. A time source has several polls to take it back.
	hugeJump     = 30 * 24 * 3600 * stamp.Second
	hugeJumpWait = 10 * time.Minute
)

// course is what a wall clock has done since it last showed the store's time, judged by its own machine's monotonic clock.
type course int

const (
	unknown course = iota
	steady
	jumped // Ahead.
)

// noteCourse takes in a reading that is dated by the clock's own machine, and reports whether the clock has just jumped ahead.
func (p *peerClock) noteCourse(next Reading) bool {
	last := p.byItself
	p.byItself = next
	restarted := last.Wall == 0 || next.At < last.At
	switch expected := last.carriedTo(next.At); {
	case !restarted && ahead(next.Wall, expected):
		p.course = jumped
		return true
	case p.course == steady && (restarted || ahead(expected, next.Wall)):
		p.course = unknown
	}
	return false
}

func agree(a, b stamp.Timestamp) bool { return a != 0 && a.Apart(b) <= catalog.ClockSkew }
func ahead(a, b stamp.Timestamp) bool { return a > b+catalog.ClockSkew }

// Time returns the store's time, erring early: the true time is no earlier. It is zero if too few members have been
// heard, or their clocks have just jumped.
func (c *Clocks) Time(now clock.Instant) stamp.Timestamp {
	median := c.median(now)
	if c.awaitsServers(now, median) || c.mayHaveThawed(now) {
		return 0
	}
	old, opposed := c.judgeJump(now, median)
	size, age := median.Past(max(old, c.logged)), now.Sub(cmp.Or(c.unopposed, now))
	switch {
	case opposed, size > hugeJump && age < hugeJumpWait:
		return old
	case size > smallJump && age < jumpWait:
		return 0
	}
	return median
}

// judgeJump returns the old time, and whether enough clocks still show it to oppose the median. If there is no jump to doubt,
// it returns the median.
func (c *Clocks) judgeJump(now clock.Instant, median stamp.Timestamp) (old stamp.Timestamp, opposed bool) {
	old = c.last.carriedTo(now)
	if old == 0 || !ahead(median, old) || c.hasReached(now, median) || c.logHasReached(old, median) {
		return median, false
	}
	var stayed []stamp.Timestamp // What the members' clocks that kept the old time read.
	var jumpers, backers int     // Backers show the median, and nobody saw how they got there.
	for _, p := range c.members {
		switch wall := p.latest.Extrapolate(now); {
		case p.course == jumped && !ahead(median, wall):
			jumpers++
		case agree(wall, old), p.course == steady && wall > old && ahead(median, wall): // This member may have been frozen.
			stayed = append(stayed, wall)
		case p.course == steady && agree(wall, median):
			return median, false
		case agree(wall, median):
			backers++
		}
	}
	least, most := c.serverMedian.least.Extrapolate(now), c.serverMedian.most.Extrapolate(now)
	slices.Sort(stayed)
	if len(stayed) > 0 {
		old = stayed[(len(stayed)-1)/2]
	} else if agree(least, old) && agree(most, old) {
		old = least
	}
	opposed = !agree(least, median) && (agree(most, old) || len(stayed) > backers)
	if jumpers == 0 || !opposed && backers >= jumpers && median.Past(old) > hugeJump {
		return median, false
	}
	return old, opposed
}

// hasReached reports whether the store's time would have reached wall by now, had it never gone back.
func (c *Clocks) hasReached(now clock.Instant, wall stamp.Timestamp) bool {
	return c.highest.Wall != 0 && Surely(wall.Time().Sub((c.highest.Wall+catalog.ClockSkew).Time())) <= now.Sub(c.highest.At)
}

// logHasReached is hasReached for a member that started while the clocks were set back. Only its log shows where the store would be.
func (c *Clocks) logHasReached(old, wall stamp.Timestamp) bool {
	return ahead(c.logged, old) && wall.Past(c.logged) <= smallJump
}

// hearsAJump reports whether the clock of a member that is heard has jumped ahead of the store's time.
func (c *Clocks) hearsAJump(now clock.Instant) bool {
	return slices.ContainsFunc(c.members, func(p *peerClock) bool { return p.course == jumped && p.latest.Extrapolate(now) != 0 })
}

// OldTime returns the old time while this member has not followed a jump, and otherwise zero. Heartbeats carry it. A jump that
// is outvoted counts too, since a member that starts may complete its majority.
func (c *Clocks) OldTime(now clock.Instant) stamp.Timestamp {
	if !c.doubts && !c.hearsAJump(now) {
		return 0
	}
	return c.last.carriedTo(now)
}

// NoteOldTime takes in another member's OldTime.
func (c *Clocks) NoteOldTime(now clock.Instant, old stamp.Timestamp) {
	switch {
	case old != 0 && c.last.Wall == 0: // This member has started since the jump, so any clock may have been part of it.
		c.last, c.doubts = Reading{old, now}, true
		for _, p := range c.peers {
			p.course = jumped
		}
	case c.unopposed != 0 && ahead(old, c.last.carriedTo(now)): // It has been frozen since.
		c.last = Reading{old, now}
	}
}

// Tick notes where the store's time stands, and which clocks show it. Logged is the log's catalog.Horizon.Reached.
func (c *Clocks) Tick(now clock.Instant, logged stamp.Timestamp) {
	c.logged = logged
	median := c.median(now)
	if median == 0 {
		if c.highest.Wall != 0 {
			c.outOfTouch = now
		}
		return
	}
	old, opposed := c.judgeJump(now, median)
	c.doubts, c.unopposed = old != median, cmp.Or(c.unopposed, now)
	if opposed || !c.doubts {
		c.unopposed = 0
	}
	given := c.Time(now)
	if given == 0 {
		return
	}
	if given != c.last.carriedTo(now) { // Each carry rounds down, and that must not add up.
		c.last = Reading{given, now}
	}
	if given > c.highest.Wall {
		c.highest = Reading{given, now}
	}
	for _, p := range c.peers {
		switch wall := p.latest.Extrapolate(now); {
		case agree(wall, given):
			p.course = steady
		case wall == 0, c.outOfTouch.Within(Timeout, now): // After a thaw, it may be the store's time that is out of date.
		case p.course == steady, wall < given:
			p.course = unknown
		}
	}
}
