package lease

import (
	"math/bits"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

// Round numbers one incarnation's renewals, from 1.
type Round uint64

// Nonce is drawn at random for each round, and a grant must repeat it. A server that is restored from a
// snapshot counts the same rounds a second time, and must not take the grants that were made the first time.
type Nonce uint64

// Holder is one incarnation's side of its lease.
type Holder struct {
	length   time.Duration
	majority int

	end       clock.Instant // Counted from sending a round, so a slow reply cannot stretch it.
	confirmed Round         // The latest round that a majority granted.
	next      Round
	open      []round // The rounds just before next that could still extend the lease.
}

type round struct {
	sent    clock.Instant
	nonce   Nonce
	granted uint // One bit a member, so that a repeated grant counts once.
}

// NewHolder returns a holder with no lease yet, for a store of so many members.
func NewHolder(length time.Duration, members int) *Holder {
	return &Holder{length: length, majority: Majority(members), next: 1}
}

// Begin opens a round. Send it only after this call.
func (h *Holder) Begin(now clock.Instant, nonce Nonce) Round {
	for len(h.open) > 0 && now.Sub(h.open[0].sent) >= h.length {
		h.open = h.open[1:]
	}
	h.open = append(h.open, round{sent: now, nonce: nonce})
	h.next++
	return h.next - 1
}

// CountGrant counts one member's grant, and reports whether it completed its round.
func (h *Holder) CountGrant(member int, r Round, nonce Nonce) bool {
	oldest := h.next - Round(len(h.open))
	if r < oldest || r >= h.next || h.open[r-oldest].nonce != nonce {
		return false
	}
	round := &h.open[r-oldest]
	round.granted |= 1 << member
	if bits.OnesCount(round.granted) < h.majority {
		return false
	}
	h.end, h.confirmed = round.sent.Add(h.length), r
	h.open = h.open[r-oldest+1:]
	return true
}

// Holds reports whether now lies inside the lease. Read now after the request
// arrives: an earlier reading could predate a stall in which a successor took over.
func (h *Holder) Holds(now clock.Instant) bool { return now < h.end }

// Next is the first round that will begin after this call.
func (h *Holder) Next() Round { return h.next }

// Confirmed reports whether a majority has granted r or a later round. If so, the
// incarnation had no successor when r began, whatever this machine's clock did.
func (h *Holder) Confirmed(r Round) bool { return h.confirmed >= r }

// Completed is the latest round that a majority has granted, or zero.
func (h *Holder) Completed() Round { return h.confirmed }

// Length is the lease's length.
func (h *Holder) Length() time.Duration { return h.length }
