// Package redial decides when a client may connect to a process: on demand, one attempt at a time, and with
// exponential backoff. Every connection of the client library, for a stream or for a ticket, is made through a Loop.
package redial

import (
	"context"
	"math/rand/v2"
	"time"
)

// The pause between attempts doubles from minPause to maxPause while they fail. In an outage every client has a
// caller waiting, and their connections must not swamp a process as it returns.
const (
	minPause = 50 * time.Millisecond
	maxPause = time.Second
)

// Loop runs the attempts to connect to one address.
type Loop struct {
	requested chan struct{} // Holds a token while an attempt is wanted.
}

// New returns a Loop. The caller must call Run.
func New() *Loop { return &Loop{requested: make(chan struct{}, 1)} }

// Request asks for an attempt, and never blocks. Any number of requests are satisfied by one attempt.
func (l *Loop) Request() {
	select {
	case l.requested <- struct{}{}:
	default:
	}
}

// Withdraw cancels the requests so far.
func (l *Loop) Withdraw() {
	select {
	case <-l.requested:
	default:
	}
}

// Run calls attempt whenever one is requested, until ctx ends. An attempt lasts as long as its connection, and
// reports whether the process answered on it.
func (l *Loop) Run(ctx context.Context, attempt func() (answered bool)) {
	for pause := minPause; ; pause = min(2*pause, maxPause) {
		select {
		case <-l.requested:
		case <-ctx.Done():
			return
		}
		answered := attempt()
		if answered {
			pause = minPause
		}
		select {
		case <-time.After(pause - rand.N(pause/2)): // Randomised, so that clients fall out of step.
		case <-ctx.Done():
			return
		}
	}
}
