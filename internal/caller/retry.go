package caller

import (
	"time"

	"github.com/ledgerline/tso/internal/clock"
)

const (
	// maxRetries is the most that a client can save up.
	maxRetries = 64
	// maxEarly is the most of those that may go before maxBackoff. They mend a lost packet quickly,
	// but if the packet was only queued they lengthen the queue, and so bring on more of their kind.
	maxEarly = 8
	// freeRetries are a tenant's first, which take it to each standby however many others wait.
	freeRetries = 2

	// Retries are earned by time and by any answer. One that helped is paid back, and
	// several times over if it found service again, so that they multiply with each round trip.
	retryEvery       = 100 * time.Millisecond
	earnedByAnswer   = 0.05
	earnedByRecovery = 4
	longestWithheld  = 2 * time.Second
	// Time earns early ones at only this share of its rate, or a fleet of quiet clients could double its load with them.
	earlyByTime = 0.05
)

// budget bounds a client's retries, however many of its tenants wait. Without it an outage or an
// overload multiplies the load, and the extra load keeps the cluster down after the cause has gone.
type budget struct {
	spent float64
	at    clock.Instant // When time last paid some back.
	short bool          // A retry that is due has been withheld.
}

func (b *budget) earn(retries float64) { b.spent = max(b.spent-retries, 0) }

// spend counts a retry, unless that would go beyond a limit.
func (b *budget) spend(limit float64, now clock.Instant) bool {
	earned := float64(now.Sub(b.at)) / float64(retryEvery)
	late := min(earned, max(b.spent-maxEarly, 0))
	b.earn(late + (earned-late)*earlyByTime)
	if b.at = now; b.spent+1 > limit {
		return false
	}
	b.spent++
	return true
}

// retry asks again for a lane's calls if it is time to, and otherwise sets the deadline.
func (c *Caller) retry(l *lane) {
	early, sends := l.sent.Within(maxBackoff, c.now), len(c.Sends)
	switch due := l.due(); {
	case c.now < due:
		c.wake(due)
	case early && !c.budget.spend(maxEarly, c.now):
		c.wake(l.sent.Add(maxBackoff))
	case early, l.attempts < freeRetries, l.served(c.now), c.budget.spend(maxRetries, c.now), !due.Within(longestWithheld, c.now):
		l.attempts++
		if c.askAgain(l); early && len(c.Sends) > sends+1 {
			c.budget.spent++ // For the standby's copy.
		}
	default:
		c.budget.short = true
		c.wake(c.now.Add(retryEvery))
	}
}

// due is when a lane's request counts as lost. Where there are signs of a queue, that is later than its timer says.
func (l *lane) due() clock.Instant {
	due, p := l.retryAt, l.primary()
	if p == nil {
		return due
	}
	if p.pace.gap > 0 {
		due = max(due, l.sent.Add(max(p.pace.gap, maxBackoff)))
	}
	if p.reached < l.sent { // It may still be working through those that went before.
		due = max(due, min(p.answered.Add(p.timing.timeout()), l.sent.Add(maxTimeout)))
	}
	return due
}

// reward earns retries for an answer, and brings forward those that were withheld.
func (c *Caller) reward(f flight) {
	switch {
	case !f.retry:
		c.budget.earn(earnedByAnswer)
	case f.peer.serving(c.now):
		c.budget.earn(1)
	default:
		if c.budget.earn(earnedByRecovery); c.budget.short {
			c.wake(c.now)
		}
	}
}
