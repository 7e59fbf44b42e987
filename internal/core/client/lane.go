package client

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
)

const (
	// maxBatches is how many requests one tenant has out before its callers start to share one.
	maxBatches = 4
	// maxFlights is how many of a tenant's requests are remembered, retries included: a late reply is still good.
	maxFlights = 32
	// maxQueues bounds the cache of tenants. Forgetting one costs a redirect.
	maxQueues = 1 << 16
)

// tenantQueue is one tenant's route and waiting calls.
type tenantQueue struct {
	tenant ids.TenantID
	route  *route
	seen   ids.Position // Of the view that put the tenant in its route's group.

	calls   []*Call // By number.
	asked   uint64  // Calls up to this number have been asked for.
	flights []wire.RequestID

	place    int           // In Caller.waiting.
	since    clock.Instant // Since when it has waited without success.
	sent     clock.Instant // Of the request that is being timed.
	retryAt  clock.Instant // Zero while no call has been asked for.
	attempts int           // Timeouts since the last success.
	standby  int           // Its route's, as of before those, so that its neighbours cannot upset its turns.
	refused  wire.Reason
}

// flight is a request that awaits its reply. It is for the calls that were
// waiting, within a range of numbers, when it was sent; no later call can join it.
type flight struct {
	id                  wire.RequestID
	queue               *tenantQueue // Nil if it only refreshes an anchor.
	firstCall, lastCall uint64
	peer                *peer
	sent                clock.Instant
	leased              bool
	retry               bool
	direct              bool // To the primary, which seldom holds a request, so its round trip tells of the way there.
}

func (c *Core) queueOf(tenant ids.TenantID) *tenantQueue {
	l := c.queues[tenant]
	if l == nil {
		if len(c.queues) >= maxQueues+len(c.waiting) {
			c.forget()
		}
		l = &tenantQueue{tenant: tenant}
		c.queues[tenant] = l
	}
	return l
}

// forget drops all that idle tenants have taught us.
func (c *Core) forget() {
	clear(c.queues)
	clear(c.routes)
	for _, l := range c.waiting {
		c.queues[l.tenant] = l
	}
}

// find returns the place of the first call whose number is at least this.
func (l *tenantQueue) find(number uint64) int {
	at, _ := slices.BinarySearchFunc(l.calls, number, func(call *Call, n uint64) int { return cmp.Compare(call.number, n) })
	return at
}

// pump asks for calls that nobody has asked for. While a tenant's requests go
// unanswered, new calls wait for the next retry instead, so recovery is no stampede.
func (c *Core) pump(l *tenantQueue) {
	if p := l.primary(); p != nil {
		p.fade(c.now)
	}
	for l.attempts == 0 && len(l.flights) < maxBatches && len(l.calls) > 0 && l.calls[len(l.calls)-1].number > l.asked {
		if gap := l.gap(); gap > 0 && !l.overflows() {
			if len(l.flights) > 0 {
				return // One at a time, so that a slower server is asked less often.
			}
			if gathered := l.calls[l.find(l.asked+1)].began.Add(gap); c.now < gathered {
				c.wake(gathered)
				return
			}
		}
		c.ask(l)
	}
}

// overflows reports whether the calls that have not been asked for are too many for one request. Gathering then saves nothing.
func (l *tenantQueue) overflows() bool {
	var count uint32
	for _, call := range l.calls[l.find(l.asked+1):] {
		if count += call.Count; count > stamp.MaxCount {
			return true
		}
	}
	return false
}

// askAgain sends one request for all the waiting calls, and starts the timer afresh.
func (c *Core) askAgain(l *tenantQueue) {
	if len(l.calls) > 0 {
		l.asked, l.retryAt = 0, 0
		c.ask(l)
	}
}

// ask sends for the next calls that have not been asked for, as many as fit one request.
func (c *Core) ask(l *tenantQueue) {
	calls := l.calls[l.find(l.asked+1):]
	f := flight{queue: l, firstCall: calls[0].number, retry: l.attempts > 0}
	request := wire.Request{Tenant: l.tenant}
	for _, call := range calls {
		if request.Count+call.Count > stamp.MaxCount {
			break
		}
		request.Count += call.Count
		f.lastCall, call.asked = call.number, c.now
	}
	l.asked = f.lastCall
	c.dispatch(f, request)
	if l.retryAt == 0 {
		c.time(l, c.now, l.timing().backoff(l.attempts, c.config.Rand))
	}
}

// time sets a lane's timer for a request.
func (c *Core) time(l *tenantQueue, sent clock.Instant, timeout time.Duration) {
	l.sent, l.retryAt = sent, sent.Add(timeout)
	c.wake(l.retryAt)
}

// launch sends one request under a new ID.
func (c *Core) launch(f flight, to *peer, request wire.Request) wire.RequestID {
	request.ID, request.Cluster = c.newID(), c.cluster
	f.id, f.peer, f.sent, f.leased = request.ID, to, c.now, request.Leased
	c.flights[f.id] = f
	c.Sends = append(c.Sends, Send{to.address, request})
	if l := f.queue; l != nil {
		if len(l.flights) >= maxFlights {
			c.land(c.flights[l.flights[0]])
		}
		l.flights = append(l.flights, f.id)
	}
	if to.owedSince == 0 {
		to.owedSince = c.now
	}
	return f.id
}

// newID draws an ID that no flight has. A counter would not do: a client restored
// from a snapshot would count the same IDs again, and take the old replies to them.
func (c *Core) newID() wire.RequestID {
	for {
		id := wire.RequestID(c.config.Rand.Uint64())
		if _, taken := c.flights[id]; !taken {
			return id
		}
	}
}

// land forgets a flight, so that no further reply to it counts.
func (c *Core) land(f flight) {
	delete(c.flights, f.id)
	if l := f.queue; l != nil {
		at := slices.Index(l.flights, f.id)
		l.flights = slices.Delete(l.flights, at, at+1)
	}
}

// finish ends a run of calls, with consecutive values from first or with an error.
func (c *Core) finish(l *tenantQueue, from, to int, first stamp.Timestamp, err error) {
	for _, call := range l.calls[from:to] {
		call.number, call.Err = 0, err
		if err == nil {
			call.First = first
			first += stamp.Timestamp(call.Count)
		}
		c.Done = append(c.Done, call)
	}
	l.calls = slices.Delete(l.calls, from, to)
	c.tidy(l)
}

// tidy drops the flights that no call needs any more, and carries on with the calls that remain.
func (c *Core) tidy(l *tenantQueue) {
	l.flights = slices.DeleteFunc(l.flights, func(id wire.RequestID) bool {
		f := c.flights[id]
		useless := l.find(f.firstCall) == l.find(f.lastCall+1)
		if useless {
			delete(c.flights, id)
		}
		return useless
	})
	if len(l.calls) == 0 {
		c.rest(l)
		return
	}
	switch {
	case l.attempts > 0:
	case len(l.flights) == 0 && l.calls[0].number > l.asked:
		l.retryAt = 0
	default:
		c.time(l, l.calls[0].asked, l.timing().timeout())
	}
	c.pump(l)
}

func (c *Core) rest(l *tenantQueue) {
	last := c.waiting[len(c.waiting)-1]
	c.waiting[l.place], last.place = last, l.place
	c.waiting = c.waiting[:len(c.waiting)-1]
	l.retryAt, l.attempts, l.refused = 0, 0, 0
	if len(c.waiting) == 0 {
		c.deadline = clock.Never
	}
}
