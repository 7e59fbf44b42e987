package clientconn

import (
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/rate"
)

// Every client asks the same few members, and all find them slow at once. If each then asked many times as often, the members
// would never catch up. So a few repeats are quick, to get round a lost datagram or a dead member, and the rest are slow.
// See journal/bugs/crowd-at-the-members.md.

const (
	// The wait before a question is repeated doubles between these limits, while repeats are quick.
	firstCheckWait, longestCheckWait = 50 * time.Millisecond, 200 * time.Millisecond
	// slowRepeat is the mean wait after that. A client that is answered asks half as often.
	slowRepeat = checkInterval / 2
	// quickChecks is enough to try each of six members, and quickVouchings to try each in pairs.
	quickChecks, quickVouchings = 5, 3

	// dialInterval is the mean time between a client's dials to members that are slow to answer, after the first quickDials.
	dialInterval, quickDials = doubtInterval, 2
)

// pace spaces the repeats of one goroutine's questions.
type pace struct {
	quick   int // How many repeats in a row can be quick.
	repeats rate.Bucket
	wait    time.Duration
	latest  *answer
}

// answer is a member's answer in a datagram.
type answer struct {
	at        clock.Instant
	roundTrip time.Duration
}

// begin says that the next question is no repeat.
func (p *pace) begin() { p.wait = 0 }

// next records a question, and returns how long to wait for its answer.
func (p *pace) next(now clock.Instant, latest *answer) time.Duration {
	if latest != p.latest && latest.roundTrip < firstCheckWait { // The members have no queue, so the rest were lost on the way.
		p.repeats.Forgive(now)
	}
	p.latest = latest
	if p.wait > 0 {
		p.repeats.Spend(now, slowRepeat)
	}
	p.wait = min(max(2*p.wait, firstCheckWait), longestCheckWait)
	return max(dial.Jitter(p.wait), min(latest.roundTrip*3/2, slowRepeat)) + max(p.repeats.Debt(now)-time.Duration(p.quick-1)*slowRepeat, 0)
}

// slow reports whether more than one repeat has lately been needed.
func (p *pace) slow(now clock.Instant) bool { return p.repeats.Debt(now) > slowRepeat }

// dialBudget bounds the connections to which a client turns when its datagrams to members go unanswered.
type dialBudget struct {
	mu    sync.Mutex
	dials rate.Bucket
}

// take reports whether a dial is allowed, and if so counts it.
func (b *dialBudget) take(now clock.Instant) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.dials.Debt(now) > (quickDials-1)*dialInterval {
		return false
	}
	b.dials.Spend(now, dialInterval)
	return true
}

// mayDial reports whether to dial a member now, and if so counts that. A client whose datagrams no server answers, or no
// member, may have no other way. So it has no budget to keep to, which dead members would use up.
func (c *Conn) mayDial() bool {
	now := clock.Now()
	return c.tickets == nil || !c.sparesStore(now) || !c.checks.answered.Load().at.Within(dialInterval, now) || c.dials.take(now)
}

// mayStreamTo is like mayDial, but a stream that exists costs nothing.
func (c *Conn) mayStreamTo(member ids.Address) bool {
	return c.streams.Has(member, trust.Store) || c.mayDial()
}
