// Package stall adds up the time in which a process had work that was due, and did not run. Servers and members both report it.
package stall

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/msg"
)

const (
	// Least is the shortest stall. Shorter waits for a CPU are usual on any shared machine.
	Least = 20 * time.Millisecond
	// One stall counts for longest at most, so that it takes several to make a machine sick, however long they are.
	longest = msg.MaxStalled * 3 / 10
	// One part in forgiven of all time is taken off the time that stalls have cost.
	forgiven = 10
)

// Meter is one process's account. The zero Meter has seen no stall.
type Meter struct {
	clear clock.Instant // When all its stalls will have been forgiven.
}

// Add takes in a time without running that has just ended.
func (m *Meter) Add(now clock.Instant, gap time.Duration) {
	if gap >= Least {
		m.clear = now.Add(forgiven * min(m.Stalled(now)+min(gap, longest), msg.MaxStalled))
	}
}

// Stalled returns the time that has lately been lost, as in msg.Symptoms.
func (m *Meter) Stalled(now clock.Instant) time.Duration { return max(m.clear.Sub(now), 0) / forgiven }
