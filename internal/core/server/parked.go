package server

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/client"
)

const (
	// maxParked bounds each list of parked requests, so that requests for a stalled tenant cannot crowd out those that only await a round.
	maxParked = 1 << 16
	// So many of those places are only for tenants that have fewer than keptForEach parked, and fewer still as they fill.
	keptPlaces, keptForEach = maxParked / 4, 4
	// While the lists hold fewer than countFrom, every tenant has room, and none is counted. Counting ends at half of that.
	countFrom = maxParked / 8
	// maxSpare bounds the memory that a burst of parked requests leaves behind.
	maxSpare = 4096
)

// parkedRequests are the requests that could not be answered on arrival.
type parkedRequests struct {
	unconfirmed []*pending // Waiting only for a renewal round.
	blocked     []*pending // Waiting for a lease, a ceiling, a change of the view or a forwarded call.
	finished    int        // How many forwarded calls have ended since dropAnswered last did its work.

	spare      []*pending     // Answered, and in no list.
	spareCalls []*client.Call // Those that such requests had, and the forwarder has forgotten.

	// byTenant is how many requests each tenant has in the lists, not yet answered. No count is zero. It is nil while the
	// lists are short: see countFrom.
	byTenant map[ids.TenantID]int

	swept    clock.Instant // When a long backlog of blocked requests was last retried.
	sweepDue bool          // A retry of that backlog was put off until the next tick.
}

func (h *parkedRequests) listFor(next nextStep) *[]*pending {
	if next == awaitRound {
		return &h.unconfirmed
	}
	return &h.blocked
}

// keep copies a request to the heap, which only a parked one needs.
func (h *parkedRequests) keep(p *pending) (kept *pending) {
	kept = takeSpare(&h.spare)
	*kept = *p
	return kept
}

// reuse takes back a request that has been answered and has left its list. The forwarder may still know one that had a call.
func (h *parkedRequests) reuse(p *pending) {
	if p.call == nil && len(h.spare) < maxSpare {
		p.asker, h.spare = nil, append(h.spare, p)
	}
}

// hasRoom reports whether a tenant may park one more request. A tenant may have only as many requests parked as the list has
// places free, like a port in a switch's shared buffer. So a flood fills half of the list. But floods that begin one after
// another would each halve what is left, so the share shrinks to nothing at keptPlaces, which are for tenants that have few.
func (h *parkedRequests) hasRoom(tenant ids.TenantID, next nextStep) bool {
	has, free := h.byTenant[tenant], maxParked-len(*h.listFor(next))
	return has < min(free, 2*(free-keptPlaces)) || has < keptForEach && has*keptPlaces < free*keptForEach
}

// adjustCounting starts or stops the count by tenant. It must not be called while a list is being retried.
func (h *parkedRequests) adjustCounting() {
	switch parked := len(h.unconfirmed) + len(h.blocked); {
	case parked < countFrom/2:
		h.byTenant = nil
	case parked >= countFrom && h.byTenant == nil:
		h.byTenant = map[ids.TenantID]int{}
		for _, p := range slices.Concat(h.unconfirmed, h.blocked) {
			if !p.answered {
				h.count(p.account, 1)
			}
		}
	}
}

func (h *parkedRequests) count(tenant ids.TenantID, change int) {
	if h.byTenant == nil {
		return
	}
	h.byTenant[tenant] += change
	if h.byTenant[tenant] == 0 {
		delete(h.byTenant, tenant)
	}
}

// dropAnswered removes answered requests from the blocked list, given how many forwarded calls have just finished. Left until the next
// tick, they would fill the list of a busy forwarder. It waits until they are an eighth of the list, so that the cost for each is constant.
// It reuses them with their calls, so the caller must be through with the forwarder's Done.
func (h *parkedRequests) dropAnswered(finished int) {
	h.finished += finished
	if finished == 0 || h.finished <= len(h.blocked)/8 {
		return
	}
	h.finished = 0
	h.blocked = slices.DeleteFunc(h.blocked, func(p *pending) bool {
		if !p.answered {
			return false
		}
		if p.call != nil && len(h.spareCalls) < maxSpare {
			h.spareCalls, p.call = append(h.spareCalls, p.call), nil
		}
		h.reuse(p)
		return true
	})
}

// takeSpare removes an item from a list of spare ones, or makes one.
func takeSpare[T any](spare *[]*T) (item *T) {
	n := len(*spare)
	if n == 0 {
		return new(T)
	}
	item, *spare = (*spare)[n-1], (*spare)[:n-1]
	return item
}

// dropValues drops the values of every parked request, because no round of a new incarnation can confirm them.
func (s *Server) dropValues() {
	for _, list := range [][]*pending{s.parked.unconfirmed, s.parked.blocked} {
		for _, p := range list {
			s.discardTaken(p)
		}
	}
}
