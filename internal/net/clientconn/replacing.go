package clientconn

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

// A client that has been idle may have only two vouchers, and its calls wait until two members have vouched. If one member
// answers promptly, the members have no queue, and one that stays silent is most likely down. The client then replaces its
// voucher by an exchange with another member. Slow members get no exchange this way, so a crowd cannot make them slower.
// See journal/decisions/quiet-clients.md.

const (
	// maxReplacements is for a client whose two members are the nearest, and so fail together.
	maxReplacements = 2
	// secondAnswerWait is how long a second member may take, beyond twice the first one's round trip.
	secondAnswerWait = firstCheckWait / 5
)

// replacing is the state of one search for two members that vouch.
type replacing struct {
	since     clock.Instant // When the search began.
	exchange  func()        // Begins to fetch a voucher.
	exchanges int
}

// awaitVouching waits until vouching is no longer due, or for a limit. Meanwhile it replaces the vouchers of silent members.
func (c *Conn) awaitVouching(limit time.Duration, due func(clock.Instant) bool, r *replacing) {
	deadline := clock.Now().Add(limit)
	dueWithNothingToDo := func(now clock.Instant) bool { return due(now) && !c.mayReplace(r) }
	for c.await(deadline.Sub(clock.Now()), dueWithNothingToDo) {
		grace := secondAnswerWait + 2*c.checks.answered.Load().roundTrip
		if c.await(min(grace, deadline.Sub(clock.Now())), due) || c.life.Err() != nil {
			return
		}
		r.exchange()
		r.exchanges++
	}
}

// mayReplace reports whether calls still wait, though a member has promptly answered a question of this search.
func (c *Conn) mayReplace(r *replacing) bool {
	latest := c.checks.answered.Load()
	prompt := latest.at.Sub(r.since) >= latest.roundTrip && latest.roundTrip < firstCheckWait/2
	return prompt && c.checks.waiting.Load() > 0 && r.exchanges < maxReplacements && !c.vouching.fetching.Load()
}

// exchangeForLacking begins to fetch another voucher, unless the client has enough to go on with, or nobody would vouch.
func (c *Conn) exchangeForLacking() {
	lacking, enough := c.lacksVouchers(clock.Now())
	if !enough && !c.tickets.Latest().Retired() {
		c.fetchVoucher(lacking, byExchange)
	}
}
