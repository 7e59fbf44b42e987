package dial

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"
)

// The pause between dials doubles from MinPause to maxPause while they fail. In an outage every client has a caller
// waiting, and their connections must not swamp a process as it returns.
const (
	MinPause = 50 * time.Millisecond
	maxPause = time.Second
)

// Backoff is an exponential backoff with jitter. The zero value is for a client.
type Backoff struct {
	Max  time.Duration // Replaces maxPause.
	last time.Duration
}

// Next returns the pause after a dial.
func (b *Backoff) Next(succeeded bool) time.Duration {
	b.last = min(2*b.last, cmp.Or(b.Max, maxPause))
	if succeeded || b.last == 0 {
		b.last = MinPause
	}
	return Jitter(b.last)
}

// Jitter returns a random time from half of d to d, so that clients that began together fall out of step.
func Jitter(d time.Duration) time.Duration { return d - rand.N(max(d/2, 1)) }

// Sleep reports whether it slept for all of d before ctx ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// Signal wakes one goroutine. Any number of calls of Raise before the next receive count as one.
type Signal chan struct{}

// NewSignal returns a signal that is not raised.
func NewSignal() Signal { return make(Signal, 1) }

// Raise never blocks.
func (s Signal) Raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Clear cancels the calls of Raise so far.
func (s Signal) Clear() {
	select {
	case <-s:
	default:
	}
}

// Loop calls attempt whenever wanted is raised, with a Backoff between the calls, until ctx ends. An attempt lasts as
// long as its connection, and reports whether the process answered on it.
func Loop(ctx context.Context, wanted Signal, attempt func() (answered bool)) {
	var backoff Backoff
	for {
		select {
		case <-wanted:
			Sleep(ctx, backoff.Next(attempt()))
		case <-ctx.Done():
			return
		}
	}
}
