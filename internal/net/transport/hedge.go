package transport

import (
	"net"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/rate"
	"github.com/ledgerline/tso/internal/base/tunnel"
)

// It takes about eight round trips to give up on a connection and put a tunnel in its place, and on a long path some
// messages cannot wait that long. So a message can have a hedge: a copy, which is sent in datagrams if its link is
// stuck. A link is stuck once it has had nothing acknowledged for a round trip and dial.HedgeDelay, and until it has again.

const (
	// maxHedges is how many of a link's latest messages keep their hedges.
	maxHedges = 64
	// hedgeBytesPerSecond limits a link's hedges, with a burst of a second's worth. Its trouble may be congestion.
	hedgeBytesPerSecond = 4 * maxFragmentedBytes
	// progressInterval is how often a link with hedges is looked at.
	progressInterval = dial.HedgeDelay / 2
)

// hedging is a link's part in this. Endpoint.mu guards it.
type hedging struct {
	socket   net.Conn // Beneath TLS. Nil while the link has no connection.
	bulky    bool     // A large message may still be on its way: see bulkStallTimeout.
	hedges   []hedge  // Oldest first.
	watching bool     // A goroutine is in watchProgress.

	acknowledged uint64        // The socket's bytes, as last seen.
	moved        clock.Instant // When the link was last seen to make progress, or to have none to make.
	stuck        bool
	spent        rate.Bucket
}

type hedge struct {
	payload []byte
	queued  clock.Instant
}

// progress is what is known of a connection's data. The zero value is that of one which has carried none, or has ended.
type progress struct {
	acknowledged uint64 // In bytes.
	idle         bool   // All is acknowledged. The peer may still have to read it, but no hedge would help with that.
	roundTrip    time.Duration
}

// SendHedged is like Send, but if the link is stuck or soon becomes so, a message of up to maxFragmentedBytes goes in datagrams
// too. The peer may then get it twice, and out of order. A peer of release 0.1.0 drops those datagrams.
func (e *Endpoint) SendHedged(to string, payload []byte) {
	e.Send(to, payload)
	e.mu.Lock()
	defer e.mu.Unlock()
	l := e.links[to]
	if l == nil || len(payload) > maxFragmentedBytes {
		return
	}
	l.keepHedge(clock.Now(), payload)
	if !l.watching {
		l.watching = true
		go l.watchProgress()
	}
}

// PostHedge sends a message in datagrams at once, within the limits on hedges. The caller has sent it on the link too.
func (e *Endpoint) PostHedge(to string, payload []byte) {
	e.mu.Lock()
	l := e.links[to]
	allowed := l != nil && len(payload) <= maxFragmentedBytes && l.trySpend(clock.Now(), payload)
	e.mu.Unlock()
	if allowed {
		e.postFragments(to, payload)
	}
}

func (h *hedging) trySpend(now clock.Instant, payload []byte) bool {
	if h.spent.Debt(now) >= time.Second {
		return false
	}
	h.spent.Spend(now, rate.Cost(len(payload), hedgeBytesPerSecond))
	return true
}

func (l *link) setSocket(socket net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.socket = socket
}

// watchProgress runs until each hedge has been used or dropped.
func (l *link) watchProgress() {
	for {
		p := l.progress()
		l.mu.Lock()
		due := l.takeDue(clock.Now(), p)
		more := len(l.hedges) > 0
		l.watching = more
		l.mu.Unlock()
		for _, h := range due {
			l.postFragments(l.peer, h.payload)
		}
		if !more || !dial.Sleep(l.life, progressInterval) {
			return
		}
	}
}

func (l *link) progress() progress {
	l.mu.Lock()
	socket := l.socket
	l.mu.Unlock()
	switch socket := socket.(type) {
	case *net.TCPConn:
		return progressOf(socket)
	case *tunnel.Conn: // Where its datagrams are lost, so would a hedge's be.
		return progress{idle: !socket.Ended()}
	}
	return progress{}
}

func (h *hedging) keepHedge(now clock.Instant, payload []byte) {
	if len(h.hedges) == 0 { // Nobody has been looking at the link.
		h.moved = now
	}
	h.hedges = append(h.hedges[max(len(h.hedges)+1-maxHedges, 0):], hedge{payload, now})
}

// takeDue returns the hedges that are needed, and drops those that never will be.
func (h *hedging) takeDue(now clock.Instant, p progress) (due []hedge) {
	overdue := func(since clock.Instant) bool { return now.Sub(since) >= p.roundTrip+dial.HedgeDelay }
	switch {
	case p.idle || p.acknowledged != 0 && p.acknowledged != h.acknowledged:
		h.acknowledged, h.moved, h.stuck = p.acknowledged, now, false
		h.hedges = slices.DeleteFunc(h.hedges, func(old hedge) bool { return overdue(old.queued) })
	case h.stuck || overdue(h.moved):
		for _, next := range h.hedges {
			if h.trySpend(now, next.payload) {
				due = append(due, next)
			}
		}
		h.hedges, h.stuck = nil, true
	}
	return due
}
