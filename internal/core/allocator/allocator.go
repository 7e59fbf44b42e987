// Package allocator is the counter from which a primary issues one group's values. The package keeps the safety rule
// "between floor and ceiling": an Allocator issues only rising values, above every floor that it has been given, and
// at or below a ceiling that the store has saved. Start with Issue. share.go keeps one tenant from taking the values of
// the others.
package allocator

import (
	"errors"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

const (
	// reservePeriods is how many routine raises a group should be able to miss at its present rate.
	reservePeriods = 60
	maxReserve     = catalog.Lead / 2
	// Whatever its rate, a group sets aside one of so many parts of the time that a new ceiling covers. A routine raise can
	// still be lost, and the next be half a second late, before any value lags.
	asideParts = 6
)

// The reasons for which Take issues nothing.
var (
	ErrCeiling   = errors.New("the values must wait for a higher ceiling")
	ErrOverShare = errors.New("the tenant has taken its share of the group's values")
)

// Allocator serves one epoch of one group. Each epoch needs a new Allocator.
type Allocator struct {
	last    stamp.Timestamp // The highest value issued, or the floor. Invariant: last <= ceiling.
	ceiling stamp.Timestamp // Rises only once the store has saved it.
	given   stamp.Timestamp // The room that its latest rise left.

	// reserve is the room below the ceiling that values enter only one by one, never by jumping to real time. The
	// group can therefore keep serving while the store cannot save a higher ceiling. It grows as soon as the rate does.
	reserve stamp.Timestamp
	issued  stamp.Timestamp // How many values were issued since the last call of EndPeriod.
	// aside is a least reserve, for calls that begin only once the store has stopped saving. It comes out of the room that
	// the group has anyway, so no ceiling is higher for it.
	aside      stamp.Timestamp
	asideUnder stamp.Timestamp // The ceiling for which aside was worked out.

	shares shares
}

// New returns an allocator that starts above floor.
func New(floor, ceiling stamp.Timestamp) *Allocator {
	a := &Allocator{reserve: catalog.MinReserve}
	a.Lift(floor, ceiling)
	return a
}

// InheritLead counts the floor's lead over real time as values that the group has lately taken. Otherwise each new primary or group
// would give greedy tenants a whole budget, and their leads would add up. Enough stays free for the calls that waited for this one.
func (a *Allocator) InheritLead(now clock.Instant, realTime stamp.Timestamp) {
	if lead := a.last.Past(realTime); lead <= catalog.HorizonLead { // A greater lead is no tenant's doing, but a restart's.
		period := max(periodOf(now), a.shares.group.period)
		a.shares.group = usage{max(a.shares.group.asOf(period), min(lead, budget-catalog.MinReserve)), period}
	}
}

// Lift raises the floor and the ceiling to values that the store has saved. Lower values change nothing.
func (a *Allocator) Lift(floor, ceiling stamp.Timestamp) {
	a.last = max(a.last, floor)
	if ceiling > a.ceiling {
		a.ceiling, a.given = ceiling, ceiling.Past(a.last)
	}
	assert.That(a.last <= a.ceiling, "a floor lies above its ceiling")
}

// SetAside must follow each rise of the ceiling. It keeps a part of the room from being skipped. A slow store's ceilings
// bring less room, and the group then needs nearly all of it to follow real time.
func (a *Allocator) SetAside(realTime stamp.Timestamp) {
	if a.asideUnder < a.ceiling {
		a.aside, a.asideUnder = min(a.ceiling.Past(realTime), catalog.Lead)/asideParts, a.ceiling
	}
}

// Take is Issue for one tenant of the group, which gets no more than its share.
func (a *Allocator) Take(now clock.Instant, realTime stamp.Timestamp, tenant ids.TenantID, count uint32) (stamp.Timestamp, error) {
	room := a.ceiling - (a.next(realTime) - 1)
	if stamp.Timestamp(count) > room {
		return 0, ErrCeiling
	}
	if err := a.shares.take(now, tenant, stamp.Timestamp(count), room, min(a.given, a.reserve)/keptParts); err != nil {
		return 0, err
	}
	first, ok := a.Issue(realTime, count)
	assert.That(ok, "the values had room, and were refused")
	return first, nil
}

// next returns the next value to issue.
func (a *Allocator) next(realTime stamp.Timestamp) stamp.Timestamp {
	return max(a.last+1, min(realTime, a.ceiling.Past(max(a.reserve, a.aside))))
}

// Issue returns the first of count consecutive values, as near to real time as floor and ceiling allow. If the values
// would pass the ceiling, Issue issues nothing and returns false.
func (a *Allocator) Issue(realTime stamp.Timestamp, count uint32) (first stamp.Timestamp, ok bool) {
	assert.That(count > 0, "asked for no values")
	first = a.next(realTime)
	last := first + stamp.Timestamp(count) - 1
	if last > a.ceiling {
		return 0, false
	}
	a.last = last
	a.issued += stamp.Timestamp(count)
	a.reserve = max(a.reserve, a.neededReserve())
	return first, true
}

// SkipTo gives up the values below the next that Issue would return. An earlier realTime then does not bring them back.
func (a *Allocator) SkipTo(realTime stamp.Timestamp) { a.last = a.next(realTime) - 1 }

// Last returns the highest value that has been taken or skipped, or the floor if that is higher.
func (a *Allocator) Last() stamp.Timestamp { return a.last }

// Ceiling returns the highest value that may be issued.
func (a *Allocator) Ceiling() stamp.Timestamp { return a.ceiling }

// Lag returns how far the ceiling would keep the next value behind real time.
func (a *Allocator) Lag(realTime stamp.Timestamp) stamp.Timestamp {
	return realTime.Past(a.next(realTime))
}

// Low reports whether half of the reserve is used, so that the group should not wait for the next routine raise.
func (a *Allocator) Low() bool { return a.ceiling-a.last < a.reserve/2 }

// WantedCeiling returns the ceiling to ask the store for. The store adds the lead over real time by its own clocks.
func (a *Allocator) WantedCeiling() stamp.Timestamp { return a.last + a.reserve }

// EndPeriod lets the reserve shrink toward what the group has needed since the last call. It comes with each routine
// raise. Early raises can follow each other within milliseconds, and would make a busy group look idle.
func (a *Allocator) EndPeriod() {
	a.reserve = max(a.reserve/2, a.neededReserve())
	a.issued = 0
	a.shares.forgetIdle()
}

func (a *Allocator) neededReserve() stamp.Timestamp {
	return min(max(a.issued*reservePeriods, catalog.MinReserve), maxReserve)
}
