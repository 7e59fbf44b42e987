package lease

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

const (
	// headroom is how many times longer a lease is than the longest recent delay.
	headroom = 4
	// memory is for how many leases of the length that it called for a delay counts in full. After that it counts half
	// as much, and so on. Long delays are rarer than short ones, so they are remembered for longer.
	memory = 32
	// trial is how long a new server keeps to the cap, while it has seen too few delays to go by.
	trial = time.Second
	// backlogTrial is the same after an outage: time for the clients' next retries to arrive, and for their delay to be observed.
	backlogTrial = 400 * time.Millisecond
	// leasePerServer makes the leases of a large fleet longer, so that no member gets over 20,000 routine renewals a second.
	leasePerServer = renewalsPerLease * time.Second / 20_000
)

// Estimator chooses the length of an adaptive lease. A short lease makes a dead server cheap, because its successor
// waits for the lease to run out. But a lease that is shorter than the delays of the server, the network or the store
// keeps lapsing. So the length is a few times the longest recent delay: see Holder.Delay.
//
// Safety does not depend on the choice: a lease of any length up to the cap is as safe as any other.
type Estimator struct {
	trialEnds clock.Instant // Zero until a delay has been observed.
	wanted    time.Duration // The length that recent delays call for.
	since     clock.Instant // When wanted was last raised or halved.
}

// Observe takes in a delay that has ended. One that is longer than the cap was an outage: no lease could have lasted
// through it, so it is no reason to make later failovers slower. But a backlog follows it, of which earlier delays say nothing.
func (e *Estimator) Observe(now clock.Instant, delay time.Duration) {
	if e.trialEnds == 0 {
		e.trialEnds = now.Add(trial)
	}
	if delay > AdaptiveCap {
		e.trialEnds = max(e.trialEnds, now.Add(backlogTrial))
	}
	if !e.since.Within(memory*e.wanted, now) {
		e.wanted, e.since = e.wanted/2, now
	}
	if wanted := lengthFor(delay); wanted >= e.wanted && delay <= AdaptiveCap {
		e.wanted, e.since = wanted, now
	}
}

// Length returns the length to ask for, in a fleet of so many servers. It also counts the delay that has not ended
// yet, so that the lease grows while no round is granted.
func (e *Estimator) Length(now clock.Instant, delay time.Duration, servers int) time.Duration {
	if e.trialEnds == 0 || now < e.trialEnds {
		return AdaptiveCap
	}
	length := max(Min, e.wanted, lengthFor(delay), time.Duration(servers)*leasePerServer)
	return min(length.Round(time.Millisecond), AdaptiveCap)
}

func lengthFor(delay time.Duration) time.Duration { return headroom * min(delay, AdaptiveCap/headroom) }
