package caller

import (
	"time"

	"github.com/ledgerline/tso/internal/clock"
)

const (
	// maxRetries is the most that a client can save up: enough for all that a lost zone costs it.
	maxRetries = 64
	// reservedRetries are for first retries alone, so that a dead server's tenants cannot delay the repair of a lost packet.
	reservedRetries = 16

	// Retries are earned by time, by any answer, and most of all by a retry that helped,
	// so that they multiply with each round trip once service is back.
	retryEvery      = 100 * time.Millisecond
	earnedByAnswer  = 0.1
	earnedByRetry   = 4
	longestWithheld = 2 * time.Second
)

// budget bounds a client's retries, however many of its tenants wait. Without it an outage or an
// overload multiplies the load, and the extra load keeps the cluster down after the cause has gone.
type budget struct {
	spent float64
	at    clock.Instant // When time last paid some back.
	short bool          // A retry that is due has been withheld.
}

func (b *budget) earn(retries float64) { b.spent = max(b.spent-retries, 0) }

// allow reports whether a lane whose retry is due may have it, and if so counts it.
func (b *budget) allow(l *lane, now clock.Instant) bool {
	b.earn(float64(now.Sub(b.at)) / float64(retryEvery))
	b.at = now
	limit := float64(maxRetries)
	if l.attempts > 0 {
		limit -= reservedRetries
	}
	if b.spent+1 <= limit {
		b.spent++
		return true
	}
	return now.Sub(l.retryAt) >= longestWithheld
}

// reward earns retries for an answer, and brings forward those that were withheld.
func (c *Caller) reward(f flight) {
	if f.first || f.lane.attempts == 0 {
		c.budget.earn(earnedByAnswer)
		return
	}
	if c.budget.earn(earnedByRetry); c.budget.short {
		c.deadline = c.now
	}
}
