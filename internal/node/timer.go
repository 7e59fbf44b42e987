package node

import (
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

// coreTimer has the core ticked at its deadline. It begins as one of Go's timers. Those wake another thread, and one that is due
// in under a millisecond takes a whole one. So in a server on Linux the first reader takes over: see RunTimers.
//
// The core's lock guards the fields, except that the reader reads the atomic ones without it.
type coreTimer struct {
	timer   *time.Timer
	armed   clock.Instant // The deadline that timer is set for.
	stopped bool

	wakeReader func()       // Nil unless a reader has taken over.
	deadline   atomic.Int64 // The core's, as of the last event, for that reader.
	idle       atomic.Bool  // A server's Idle, likewise.
}

// set is called after every event.
func (t *coreTimer) set(now, deadline clock.Instant) {
	switch {
	case t.wakeReader != nil:
		before := clock.Instant(t.deadline.Swap(int64(deadline)))
		if deadline < before {
			t.wakeReader()
		}
	case deadline < t.armed && !t.stopped:
		t.armed = deadline
		t.timer.Reset(deadline.Sub(now))
	}
}

func (t *coreTimer) stop() {
	t.stopped = true
	t.timer.Stop()
}

func (s *Shell) onTimer() {
	s.Do(func(now clock.Instant) {
		s.timer.armed = clock.Never
		s.OnTick(now)
	})
}

// Idle implements transport.Requests.
func (r *reader) Idle() bool { return r.shell.timer.idle.Load() }

// RunTimers implements transport.Requests. From the first call on, this reader is the core's timer. So a routine renewal may wait
// for one turn, as its grants do, but not for a turn of every reader: see Finish.
func (r *reader) RunTimers() time.Duration {
	s := r.shell
	if !r.isTimer {
		r.isTimer = true
		s.Do(func(clock.Instant) {
			s.timer.stop()
			s.timer.wakeReader = r.replier.wake
		})
	}
	return r.tickIfDue()
}

// tickIfDue ticks the core if its deadline has passed, and returns the time until the next.
func (r *reader) tickIfDue() time.Duration {
	s := r.shell
	left := func() time.Duration { return clock.Instant(s.timer.deadline.Load()).Sub(clock.Now()) }
	if wait := left(); wait > 0 {
		return wait
	}
	lockSoon(&s.mu)
	r.answers = s.step(r.answers[:0], s.OnTick)
	deliver(r.answers, &r.replier)
	return left()
}
