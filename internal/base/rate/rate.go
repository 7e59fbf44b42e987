// Package rate limits how fast something may happen, by the generic cell rate algorithm. It reads no clock, so cores
// may use it.
package rate

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

// Bucket is a leaky bucket that holds time. Each event costs its share of a second, and the debt drains as time passes.
// The caller allows an event while the debt is within the burst that it tolerates. The zero Bucket is empty.
type Bucket struct {
	empty clock.Instant // When all that has been spent will have drained.
}

// EmptyAt returns a bucket whose debt ends at an instant.
func EmptyAt(at clock.Instant) Bucket { return Bucket{at} }

// Cost returns what an amount takes of a limit of so many a second.
func Cost[N int | uint32](amount, perSecond N) time.Duration {
	return time.Duration(amount) * time.Second / time.Duration(perSecond)
}

// Empty returns the instant at which the debt ends.
func (b Bucket) Empty() clock.Instant { return b.empty }

// Debt returns how long the bucket needs to drain.
func (b Bucket) Debt(now clock.Instant) time.Duration { return max(b.empty, now).Sub(now) }

// Spend adds a cost. Time that went unused before since is forfeit, so an instant in the past gives credit.
func (b *Bucket) Spend(since clock.Instant, cost time.Duration) {
	b.empty = max(b.empty, since).Add(cost)
}

// Refund takes back a cost.
func (b *Bucket) Refund(cost time.Duration) { b.empty = b.empty.Add(-cost) }

// Forgive drops whatever debt would outlast an instant.
func (b *Bucket) Forgive(after clock.Instant) { b.empty = min(b.empty, after) }
