package walltime

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

const (
	someInstant = clock.Instant(time.Hour)
	someTime    = 1_800_000_000 * stamp.Second
	// fastClock is the rate of the fastest monotonic clock that the guarantees allow for, in percent.
	fastClock = 104
)

// readAll returns the clocks of a member that has just heard the other three, whose readings are late by lag. All four are right.
func readAll(c *Clocks, now clock.Instant, wall stamp.Timestamp, lag time.Duration) *Clocks {
	members := []ids.Address{"self", "a", "b", "c"}
	c.SetPeers(members, func(ids.Address) bool { return true })
	c.NoteOwn(now, wall)
	for _, other := range members[1:] {
		c.NotePeer(now, other, Reading{wall - stamp.Span(lag), someInstant}, now.Add(-lag), lag)
	}
	return c
}

// A restart lifts every floor by its time. If that were early, the entries that it has lost could have had higher ceilings.
func TestRestartAllowsForTheAgeOfFarMembersClocks(t *testing.T) {
	for _, lag := range []time.Duration{0, 800 * time.Millisecond, 2500 * time.Millisecond} {
		c := readAll(New("self"), someInstant, someTime, lag)
		latest, doubt := c.ForRestart(someInstant)
		if early := someTime.Time().Sub(latest.Time()); doubt < early || doubt > lag {
			t.Errorf("with readings %v old, the restart's time is %v early, and it waits out %v", lag, early, doubt)
		}
		restore := &catalog.Command{Submit: &catalog.Submit{Operations: []catalog.Operation{{Kind: catalog.Restore}}}}
		if !c.Stamp(someInstant, restore, new(Stopwatch)) || restore.Time < someTime {
			t.Errorf("with readings %v old, a restore has the time %v; want %v at least", lag, restore.Time.Time(), someTime.Time())
		}
	}
}

func TestFastMonotonicClockCutsNoWaitShort(t *testing.T) {
	for _, passed := range []time.Duration{time.Second, 10 * time.Minute} {
		if sure := Surely(passed * fastClock / 100); sure > passed {
			t.Errorf("after %v, %v have surely passed", passed, sure)
		}
	}
}

// The horizon moves by the time that has elapsed. The wall clocks step ahead here, so they do not limit it.
func TestFastMonotonicClockCountsNoTimeThatHasNotPassed(t *testing.T) {
	const passed = time.Second
	r := Reading{someTime, someInstant}
	elapsed := r.moveTo(Reading{someTime + stamp.Span(time.Hour), someInstant.Add(passed * fastClock / 100)})
	if elapsed == 0 || elapsed > stamp.Span(passed) {
		t.Errorf("%v counted as %d ms", passed, elapsed/stamp.Millisecond)
	}
}
