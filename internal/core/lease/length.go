package lease

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

const (
	// headroom is how many times longer a lease is than the longest gap that it has lately had to bridge. A gap is one
	// renewal interval, which is a sixth of the lease, plus any delay. So the lease settles at six times the delay.
	headroom = 3
	// memory is how long the longest gap counts in full. After each such time it counts half as much.
	memory = time.Second
	// leasePerServer makes the leases of a large fleet longer, so that no member gets over 20,000 routine renewals a second.
	leasePerServer = renewalsPerLease * time.Second / 20_000
)

// Estimator chooses the length that a server asks for in each round. A short lease makes a dead server cheap, because
// its successor waits for the lease to run out. But a lease that is shorter than the delays of the server, the network
// or the store keeps lapsing. So the length follows the gaps that the lease has had to bridge, each from the sending of
// one granted round until the next round is granted.
//
// Safety does not depend on the choice: a lease of any length up to the cap is as safe as any other.
type Estimator struct {
	least, cap time.Duration

	wanted time.Duration // Headroom times the longest recent gap, and no more than cap.
	since  clock.Instant // When wanted was last raised or halved.
}

// NewEstimator returns an estimator that starts at the cap. Unless it is adaptive, it stays there.
func NewEstimator(now clock.Instant, cap time.Duration, adaptive bool) Estimator {
	e := Estimator{least: cap, cap: cap, wanted: cap, since: now}
	if adaptive {
		e.least = Min
	}
	return e
}

// Observe takes in a gap. The gap may still be open, so that the lease grows even while no round is granted.
func (e *Estimator) Observe(now clock.Instant, gap time.Duration) {
	if !e.since.Within(memory, now) {
		e.wanted, e.since = e.wanted/2, now
	}
	if wanted := min(headroom*min(gap, e.cap), e.cap); wanted >= e.wanted {
		e.wanted, e.since = wanted, now
	}
}

// Length returns the length to ask for, in a fleet of so many servers. It is a whole number of milliseconds, or the cap.
func (e *Estimator) Length(servers int) time.Duration {
	length := max(e.wanted, time.Duration(servers)*leasePerServer).Round(time.Millisecond)
	return min(max(length, e.least), e.cap)
}
