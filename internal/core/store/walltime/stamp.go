package walltime

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// Stopwatch is the time up to which one leader's commands have counted Command.Elapsed. A new leader starts with the zero value.
//
// The leader also resets it after a pause or a jump of its own of Timeout or more. If its wall clock jumped too, that may have
// been one bound on the store's time before, and be the other now, so that both have moved.
type Stopwatch struct{ time, most Reading }

// Stamp puts the time on a command that the leader is about to propose, and reports whether the time is known.
func (c *Clocks) Stamp(now clock.Instant, command *catalog.Command, counted *Stopwatch) bool {
	command.Time = c.timeFor(now, command)
	if command.Time == 0 {
		return false
	}
	// The store's time may be by this member's own clock. If that is wrong, the other bound is by another's.
	_, most := c.timeBounds(now)
	command.Elapsed = min(counted.time.moveTo(Reading{c.Time(now), now}), counted.most.moveTo(Reading{most, now}))
	return true
}

// timeFor returns the time that a command must carry, or zero if that is not known well enough.
func (c *Clocks) timeFor(now clock.Instant, command *catalog.Command) stamp.Timestamp {
	//plant:restore-in-doubt cond = true
	if !command.BoundsThePast() {
		return c.Time(now)
	}
	if command.Restart != nil { // Its proposer has waited the doubt out.
		latest, _ := c.ForRestart(now)
		return latest
	}
	latest, doubt := c.Latest(now)
	if latest == 0 || c.InDoubt(now) {
		return 0
	}
	return latest + stamp.Span(doubt) // No later restart can forget a restore, so a restore may err late.
}

// wobble is the most that the store's time can fall back while no wall clock does: the leader's monotonic clock
// extrapolates the others' readings, and may be wrong.
const wobble = stamp.Timestamp(Timeout/time.Millisecond)*stamp.Millisecond + catalog.ClockSkew

// moveTo makes r the later reading, and returns the time that has surely passed between the two. That takes both
// clocks' word, since either may jump or run fast. The same stretch of wall time is not counted twice unless the wall
// clocks have been set back.
func (r *Reading) moveTo(next Reading) (elapsed stamp.Timestamp) {
	if next.Wall <= r.Wall && r.Wall-next.Wall <= wobble {
		return 0
	}
	if r.Wall != 0 {
		elapsed = stamp.Timestamp(Surely(max(next.At.Sub(r.At), 0)).Microseconds()) * stamp.Millisecond / 1000
	}
	elapsed, *r = min(elapsed, next.Wall.Past(r.Wall)), next
	return elapsed
}
