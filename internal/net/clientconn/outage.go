package clientconn

import (
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
)

// When the store is down, every client finds it silent at once. When it returns, their tickets and vouchers still work, so they
// can be served with no handshake. Their dials would only take the CPU that the backlog needs.
//
// So while servers answer under its ticket, a client spares the store. It doubts the ticket once in doubtInterval, since the
// members may have lost its secret with their disks. While the fetch that follows reaches no member, nothing else dials one.
// It opens a stream for a request to a member only if the doubt has not helped.

const (
	// doubtInterval is the longest time between those tries. It leaves half of the promised 10 s.
	doubtInterval = 5 * time.Second
	// A process that is short of CPU adds so many times the last try's wait for it. Its handshakes would time out.
	turnWaits = 10
)

// outage is what a client knows of a silent store.
type outage struct {
	accepted  atomic.Int64 // When a server last answered under a ticket, if only to refuse.
	fromStore atomic.Int64 // When a member last did.
	asked     atomic.Int64 // When the core last sent a member a datagram.
	nextDoubt atomic.Int64
	spared    atomic.Pointer[sparing]
}

func (o *outage) lastDatagram() clock.Instant {
	return clock.Instant(max(o.accepted.Load(), o.fromStore.Load()))
}

// sparing says when some members were last found silent.
type sparing struct {
	members []ids.Address
	at      clock.Instant
}

// sparesStore reports whether servers answer under the ticket. If they have restarted too, a new one is needed at once.
func (c *Conn) sparesStore(now clock.Instant) bool {
	silence := min(askAgainAfter+turnWaits*c.tickets.TurnWait(), doubtInterval)
	return clock.Instant(c.outage.accepted.Load()).Within(silence, now)
}

// doubtTicket asks for a new ticket if that is due, because the members answer no datagram under the present one.
func (c *Conn) doubtTicket(now clock.Instant) {
	if c.sparesStore(now) && now < clock.Instant(c.outage.nextDoubt.Load()).Add(turnWaits*c.tickets.TurnWait()) {
		return
	}
	if c.tickets.Doubt() {
		c.outage.nextDoubt.Store(int64(now.Add(dial.Jitter(doubtInterval))))
	}
}

// awaitsTicket reports whether a new stream to a member would be wasted. It needs the same handshake as a ticket, so it
// would fail where a fetch has failed, and slow down one that is under way.
func (c *Conn) awaitsTicket() bool {
	switch {
	case c.lacksTicket():
		return true
	case c.tickets == nil || c.checks.streamed.Load() != nil || !c.sparesStore(clock.Now()):
		return false
	}
	return c.tickets.Fetching() || c.tickets.Failing() || c.tickets.Latest().Age() < doubtAfter
}

// silentMembers returns the members that need not be dialled, because a doubt has just reached none by UDP or by TCP. Nor need
// any while a doubt waits for its turn: other dials would only lengthen the line, and connect when the store is busiest.
func (c *Conn) silentMembers() []ids.Address {
	if c.tickets == nil {
		return nil
	}
	if c.tickets.InLine() && c.sparesStore(clock.Now()) {
		return *c.store.Load()
	}
	return c.tickets.Silent(doubtInterval + turnWaits*c.tickets.TurnWait())
}

// spareMembers is like silentMembers, but goes on for doubtAfter more. Members that have just come back get that long to
// answer datagrams.
func (c *Conn) spareMembers(now clock.Instant) []ids.Address {
	if silent := c.silentMembers(); silent != nil {
		c.outage.spared.Store(&sparing{silent, now})
	}
	if last := c.outage.spared.Load(); last != nil && last.at.Within(doubtAfter, now) {
		return last.members
	}
	return nil
}
