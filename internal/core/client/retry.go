package client

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

const (
	// maxRetries is the most that a client can save up. A retry that asks several processes counts for each.
	maxRetries = 64
	// maxEarly is the most of those that may go before maxBackoff. They mend a lost packet quickly,
	// but if the packet was only queued they lengthen the queue, and so bring on more of their kind.
	maxEarly = 8
	// freeRetries are a tenant's first, which take it to each standby however many others wait, if any server is serving.
	freeRetries = 2

	// urgentAfter is the wait after which a tenant that gets no service at all is held back by the budget alone, and not by the gap.
	urgentAfter = 2 * time.Second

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

// allows reports whether another retry would be within a limit.
func (b *budget) allows(limit float64, now clock.Instant) bool {
	earned := float64(now.Sub(b.at)) / float64(retryEvery)
	late := min(earned, max(b.spent-maxEarly, 0))
	b.earn(late + (earned-late)*earlyByTime)
	b.at = now
	return b.spent+1 <= limit
}

// retry asks again for a lane's calls if it is time to, and otherwise sets the deadline.
func (c *Core) retry(l *tenantQueue) {
	switch due, early := l.due(c.now), l.sent.Within(maxBackoff, c.now); {
	case c.now < due:
		c.wake(min(due, c.now.Add(maxBackoff))) // A reply to another may show that it was lost.
	case early && !c.budget.allows(maxEarly, c.now):
		c.wake(l.sent.Add(maxBackoff))
	case !early && (c.spared(l) || !due.Within(longestWithheld, c.now)):
		l.attempts++
		c.askAgain(l)
	case c.budget.allows(maxRetries, c.now):
		before := len(c.Sends)
		l.attempts++
		c.askAgain(l)
		c.budget.spent += float64(len(c.Sends) - before)
	default:
		c.budget.short = true
		c.wake(c.now.Add(retryEvery))
	}
}

// spared reports whether a lane's retry is so likely to help that it costs nothing.
func (c *Core) spared(l *tenantQueue) bool {
	anyServing := c.guides.server != nil && c.guides.server.serving(c.now)
	return l.served(c.now) || l.attempts < freeRetries && anyServing
}

// due is when a lane's request counts as lost. Where there are signs of a queue, that is later than its timer says.
func (l *tenantQueue) due(now clock.Instant) clock.Instant {
	due, p := l.retryAt, l.primary()
	if p == nil {
		return due
	}
	if p.reached > l.sent { // It was overtaken, so it is in no queue.
		due = min(due, l.sent.Add(maxBackoff))
	}
	if p.pace.gap > 0 {
		due = max(due, l.sent.Add(maxBackoff))
	}
	// Where a third of all messages is lost, a try each gap would leave the unluckiest tenant waiting beyond the promise.
	if !l.unlucky(now) && (l.served(now) || l.since.Within(urgentAfter, now)) {
		due = max(due, l.sent.Add(p.pace.gap))
	}
	if p.reached < l.sent { // It may still be working through those that went before.
		due = max(due, min(p.answered.Add(p.timing.timeout()), l.sent.Add(maxTimeout)))
	}
	return due
}

// reward earns retries for an answer, and brings forward those that were withheld.
func (c *Core) reward(f flight) {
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
