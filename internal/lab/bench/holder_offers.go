package bench

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/lab/express"
)

const (
	// A holder is never cloned, so all its rounds have onlyLink. Its offers list as many others as a busy server's.
	onlyLink lease.Nonce = 1
	// busyGap is the time between the rounds of a server that is asked 50,000 times a second.
	busyGap = 350 * time.Microsecond
)

// gatheredRounds is the state of a holder's early rounds, in a fleet that is large enough for gatherers.
type gatheredRounds struct {
	roster   msg.Roster
	offers   lease.Offers
	latest   clock.Instant
	began    [64]clock.Instant // By the round's number.
	receipts msg.Receipts
}

// locateStore asks which entry made the store's members, until the holder knows.
func (h *holder) locateStore() {
	if h.gathered.roster == 0 && h.cluster != 0 {
		h.send(h.members[0], (&msg.Message{Cluster: h.cluster, Requests: []wire.Request{{ID: 1, Count: 1, Mode: wire.Locate}}}).Encode())
	}
}

func (h *holder) takeLocation(datagram []byte) {
	payload, err := express.OpenOrdinary(datagram)
	if err != nil {
		return
	}
	message, err := msg.Decode(payload)
	if err != nil || len(message.Replies) == 0 || message.Replies[0].Verdict != wire.Redirected {
		return
	}
	var members []ids.Address
	for _, member := range h.members {
		members = append(members, ids.Address(member.String()))
	}
	slices.Sort(members)
	h.gathered.roster = msg.RosterOf(message.Replies[0].Route.Seen, members)
}

func (h *holder) gatherer() int {
	return int(uint64(h.incarnation>>1) % uint64(len(h.members)))
}

func (h *holder) gathers() bool {
	return h.confirming.Load() && h.gathered.roster != 0 && h.count >= lease.GatherFrom && h.lanes[h.gatherer()] >= lease.GathererLanes
}

// offerWhenDue begins a gathered round as soon as a busy server would.
func (h *holder) offerWhenDue(now clock.Instant) {
	g := &h.gathered
	g.offers.Settle(h.lease.Completed())
	switch due := max(g.offers.Due(), g.latest.Add(busyGap)); {
	case !h.gathers() || due == clock.Never:
	case now < due:
		h.after(due.Sub(now), h.offerWhenDue)
	default:
		h.offer(now)
		h.offerWhenDue(now)
	}
}

func (h *holder) offer(now clock.Instant) {
	offer := msg.Offer{Incarnation: h.incarnation, Round: h.lease.Skip(), Members: 1<<len(h.members) - 1, Link: onlyLink}
	copy(offer.Earlier[:], []lease.Nonce{onlyLink + 2, onlyLink + 1, onlyLink})
	g := &h.gathered
	g.offers.NoteBegun(now, offer.Round)
	g.latest, g.began[int(offer.Round)%len(g.began)] = now, now
	var buffer [256]byte
	message := msg.Message{Cluster: h.cluster, Offer: &msg.Offers{Roster: g.roster, KeysAt: h.seen.Revision, List: []msg.Offer{offer}}}
	h.send(h.members[h.gatherer()], message.AppendLease(buffer[:0]))
}

func (h *holder) takeReceipts(member int, payload []byte) {
	g := &h.gathered
	if _, err := g.receipts.Decode(payload); err != nil {
		return
	}
	rounds := make([]lease.Round, len(h.members), view.MaxMembers)
	for _, receipt := range g.receipts.List {
		rounds[receipt.Member] = receipt.Round
	}
	now, round := clock.Now(), quorum.Highest(rounds)
	h.noteRound(now, g.began[int(round)%len(g.began)])
	g.offers.NoteAnswered(now, round, int(g.receipts.Sharing), h.lanes[member])
	g.offers.Settle(round)
	h.offerWhenDue(now)
}
