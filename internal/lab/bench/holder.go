package bench

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/lab/echo"
	"github.com/ledgerline/tso/internal/lab/express"
	"github.com/ledgerline/tso/internal/net/udp"
)

// registerInterval is the time between a holder's attempts to register.
const registerInterval = 500 * time.Millisecond

// holder is a timestamp server cut down to its lease. It has a socket of its own, registers with the store, and renews as a
// server does. It has no groups and no view: it claims to have seen whatever change the last grant named.
type holder struct {
	*holders
	conn        *net.UDPConn
	address     string
	incarnation ids.Incarnation

	mu            sync.Mutex
	lease         *lease.Holder
	pacer         lease.Pacer
	gathered      gatheredRounds
	windows       []lease.Window // One for each member.
	lanes         []uint64       // Likewise.
	cluster       ids.ClusterID
	seen          ids.Position
	proposed      clock.Instant // When the holder last tried to register.
	began         clock.Instant // When the latest round began.
	answeredBegan clock.Instant // When the latest round began that noteRound has counted.
	waiting       bool          // For the pacer.
	buffer        []byte
	counts        holderCounts
}

// holders is what all the holders share.
type holders struct {
	members []netip.AddrPort
	length  time.Duration
	count   int

	confirming atomic.Bool // Each holder begins an early round as soon as its last round is granted, and its pace allows.
	echoing    atomic.Bool // Echoes have taken the members' places.
}

// holderCounts is what one holder has seen since the counts were last taken.
type holderCounts struct {
	answers    int             // Datagrams from members, or from echoes.
	lapses     int             // Routine rounds that found the lease run out.
	longestGap time.Duration   // From the start of one granted round until the next was granted. The lease must be longer.
	covered    time.Duration   // The time between the starts of the rounds that were answered.
	waited     float64         // The integral over that time of how long a request would have waited, in square seconds.
	roundTrips []time.Duration // Until a majority had granted, for each round that was granted before the next began.
}

func newHolder(all *holders) (*holder, error) {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, err
	}
	return &holder{
		holders: all, conn: conn, address: conn.LocalAddr().String(), incarnation: ids.Incarnation(rand.Uint64() | 1),
		lease: lease.NewHolder(len(all.members)), windows: make([]lease.Window, len(all.members)), lanes: make([]uint64, len(all.members)),
	}, nil
}

// run renews until ctx ends.
func (h *holder) run(ctx context.Context) {
	defer h.conn.Close()
	go h.read()
	interval := lease.Interval(h.length)
	_ = sleep(ctx, rand.N(interval)) // Real servers do not renew in step.
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for ; ctx.Err() == nil; <-ticker.C {
		h.tick()
	}
}

func (h *holder) tick() {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := clock.Now()
	switch {
	case h.echoing.Load():
		for _, member := range h.members {
			h.buffer = echo.Request(h.buffer, 1)
			_, _ = h.conn.WriteToUDPAddrPort(h.buffer, member)
		}
		return
	case h.lease.Completed() == 0:
		h.register(now)
	case !h.lease.Holds(now):
		h.counts.lapses++
	}
	h.locateStore()
	h.beginRound(now, false)
}

func (h *holder) register(now clock.Instant) {
	if h.cluster != 0 && h.proposed.TryReset(registerInterval, now) {
		proposal := &catalog.Proposal{Server: ids.Address(h.address), Incarnation: h.incarnation, Register: &catalog.Register{Seen: h.seen, Build: version.Named("")}}
		h.send(h.members[rand.N(len(h.members))], (&msg.Message{Cluster: h.cluster, Proposal: proposal}).Encode())
	}
}

func (h *holder) beginRound(now clock.Instant, early bool) {
	renew := msg.Renew{
		Incarnation: h.incarnation, Length: h.length, Nonce: lease.Nonce(rand.Uint64()), Completed: h.lease.Completed(), View: h.seen, Ready: true,
		AsksLanes: true, Links: lease.Links{onlyLink},
	}
	renew.Round, h.began = h.lease.Begin(now, renew.Nonce, h.length), now
	h.pacer.NoteBegun(now, h.count)
	var buffer [256]byte
	payload := (&msg.Message{Cluster: h.cluster, Renew: &renew}).AppendLease(buffer[:0])
	for i, member := range h.members {
		if !early || !h.windows[i].Full(0) {
			h.windows[i].NoteSent(renew.Round)
			h.send(member, payload)
		}
	}
}

func (h *holder) send(to netip.AddrPort, payload []byte) {
	h.buffer = express.Append(h.buffer[:0], h.address, payload)
	_, _ = h.conn.WriteToUDPAddrPort(h.buffer, to) // A loss shows in the figures.
}

func (h *holder) read() {
	for buffer := make([]byte, udp.MaxPacketBytes); ; {
		size, from, err := h.conn.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		h.receive(slices.Index(h.members, from), buffer[:size])
	}
}

func (h *holder) receive(member int, datagram []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.counts.answers++
	payload, err := express.Open(datagram)
	if err != nil || member < 0 {
		h.takeLocation(datagram)
		return
	}
	if msg.IsReceipts(payload) {
		h.takeReceipts(member, payload)
		return
	}
	var grant msg.Grant
	cluster, err := grant.Decode(payload)
	if err != nil {
		return
	}
	h.cluster, h.seen = cluster, ids.Later(h.seen, grant.Changed)
	h.windows[member].NoteGranted(grant.Round)
	h.lanes[member] = grant.Lanes
	now := clock.Now()
	gap := lease.Interval(h.length) + h.lease.Delay(now)
	completed := h.lease.CountGrant(now, member, grant.Round, grant.Nonce)
	if !completed {
		return
	}
	h.counts.longestGap = max(h.counts.longestGap, gap)
	if grant.Round != h.lease.Next()-1 {
		return
	}
	if h.gathers() {
		h.offerWhenDue(now)
		return
	}
	h.noteRound(now, h.began)
	h.renewEarly(now)
}

// noteRound counts a round that a majority has answered. A request that came just after the round before has waited for this one.
func (h *holder) noteRound(now, began clock.Instant) {
	h.counts.roundTrips = append(h.counts.roundTrips, now.Sub(began))
	if gap := began.Sub(h.answeredBegan); h.answeredBegan != 0 {
		h.counts.covered += gap
		h.counts.waited += gap.Seconds() * (gap/2 + now.Sub(began)).Seconds()
	}
	h.answeredBegan = began
}

// renewEarly begins an early round when the pacer allows, if the last round has been granted by then.
func (h *holder) renewEarly(now clock.Instant) {
	switch wait := max(h.pacer.Due(), h.pacer.Paused(1)).Sub(now); {
	case !h.confirming.Load() || !h.lease.Confirmed(h.lease.Next()-1):
	case wait <= 0:
		h.beginRound(now, true)
	default:
		h.after(wait, h.renewEarly)
	}
}

// after calls then under the lock after some time, unless the holder is already waiting.
func (h *holder) after(wait time.Duration, then func(clock.Instant)) {
	if h.waiting {
		return
	}
	h.waiting = true
	time.AfterFunc(wait, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.waiting = false
		then(clock.Now())
	})
}

func (h *holder) hasHadLease() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.lease.Completed() != 0
}

// moveCountsTo adds the holder's counts to a sum, and starts them afresh.
func (h *holder) moveCountsTo(sum *holderCounts) {
	h.mu.Lock()
	defer h.mu.Unlock()
	sum.answers += h.counts.answers
	sum.longestGap = max(sum.longestGap, h.counts.longestGap)
	sum.covered += h.counts.covered
	sum.waited += h.counts.waited
	sum.lapses += h.counts.lapses
	sum.roundTrips = append(sum.roundTrips, h.counts.roundTrips...)
	h.counts = holderCounts{}
}
