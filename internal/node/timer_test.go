package node

import (
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

// alarm is a core that has nothing but a deadline.
type alarm struct {
	core
	due clock.Instant
}

func (a *alarm) Deadline() clock.Instant { return a.due }

func TestReaderThatIsTheTimerTicksWhenDueAndIsWokenOnlyForAnEarlierDeadline(t *testing.T) {
	r, _ := newTestReader(t)
	s, wakes, ticks := r.shell, 0, 0
	a := &alarm{s.Core, clock.Now().Add(time.Hour)}
	s.Core, s.timer.timer, r.replier.wake = a, time.AfterFunc(time.Hour, s.onTimer), func() { wakes++ }
	s.OnTick = func(now clock.Instant) { a.due, ticks = now.Add(time.Hour), ticks+1 }

	for _, c := range []struct {
		due, wait    time.Duration
		wakes, ticks int
	}{
		{time.Hour, time.Hour, 0, 0},
		{2 * time.Hour, 2 * time.Hour, 0, 0},
		{30 * time.Minute, 30 * time.Minute, 1, 0},
		{0, time.Hour, 2, 1},
	} {
		s.Do(func(now clock.Instant) { a.due = now.Add(c.due) })
		if wait := r.RunTimers(); wait.Round(10*time.Minute) != c.wait || wakes != c.wakes || ticks != c.ticks {
			t.Fatalf("would wait %v, after %d wakes and %d ticks; want %+v", wait, wakes, ticks, c)
		}
	}
	if s.timer.timer.Stop() {
		t.Error("Go's timer is still set")
	}
}

func TestReaderWithABacklogTicksInPlaceOfTheTimer(t *testing.T) {
	r, _ := newTestReader(t)
	ticks := 0
	r.replier.wake, r.shell.timer.wakeReader, r.shell.OnTick = func() {}, func() {}, func(clock.Instant) { ticks++ }
	r.shell.Core = &alarm{r.shell.Core, clock.Now()}
	for want, backlog := range []bool{false, true} {
		if r.handle(nil, backlog); ticks != want {
			t.Errorf("after a turn with a backlog (%t) the core has had %d ticks; want %d", backlog, ticks, want)
		}
	}
}
