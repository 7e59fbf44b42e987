// Package allocator is one group's counter. Its part in the proof is the rule
// "between floor and ceiling": it issues only rising values, above every floor
// it has been given and at or below a ceiling that the store has saved.
package allocator

import (
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

const (
	// reservePeriods is how many raises a group should be able to miss at its present rate.
	reservePeriods = 16
	maxReserve     = catalog.Lead / 2
)

// Allocator serves one epoch of one group. Make a new one for the next.
type Allocator struct {
	last    stamp.Timestamp // The highest value issued, or the floor. Invariant: last <= ceiling.
	ceiling stamp.Timestamp // Rises only once the store has saved it.

	// reserve is the room below the ceiling that only counting may enter. The clock
	// stays out of it, so that the group can go on serving while the store cannot save.
	reserve stamp.Timestamp
	issued  stamp.Timestamp // Values since the last call of Want.
}

// New returns an allocator that starts above floor.
func New(floor, ceiling stamp.Timestamp) *Allocator {
	a := &Allocator{reserve: catalog.MinReserve}
	a.Lift(floor, ceiling)
	return a
}

// Lift takes in a floor and a ceiling that the store has saved. Stale ones change nothing.
func (a *Allocator) Lift(floor, ceiling stamp.Timestamp) {
	a.last, a.ceiling = max(a.last, floor), max(a.ceiling, ceiling)
	assert.That(a.last <= a.ceiling, "a floor lies above its ceiling")
}

// Issue returns the first of count values, as near to real time as the rules
// allow; or false if they would pass the ceiling.
func (a *Allocator) Issue(realTime stamp.Timestamp, count uint32) (first stamp.Timestamp, ok bool) {
	assert.That(count > 0, "asked for no values")
	first = max(a.last+1, min(realTime, a.ceiling.Past(a.reserve)))
	last := first + stamp.Timestamp(count) - 1
	if last > a.ceiling {
		return 0, false
	}
	a.last = last
	a.issued += stamp.Timestamp(count)
	return first, true
}

// Low reports whether counting has used so much of the reserve that a raise should not wait its turn.
func (a *Allocator) Low() bool { return a.ceiling-a.last < a.reserve/2 }

// PlanRaise sizes the reserve to the group's rate, and returns the ceiling that would hold it.
// The store adds the lead over real time by its own clocks.
func (a *Allocator) PlanRaise() stamp.Timestamp {
	a.reserve = min(max(a.issued*reservePeriods, a.reserve/2, catalog.MinReserve), maxReserve)
	a.issued = 0
	return a.last + a.reserve
}
