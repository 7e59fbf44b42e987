package clientconn

import (
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/dial"
)

// A reply on a stream needs only one member's check, since a client may reach no other. But that member and the server may both
// be a thief. While such replies keep coming, the audit finds that out within the 10 s that a revocation may take. The first
// reply, and the first after a pause, have had no audit. So they wait a moment for a second member.

// secondOpinionWait allows for one handshake, which takes longer on a busy machine. It is short because a silent member adds all
// of it to a failover.
func (c *Conn) secondOpinionWait() time.Duration {
	return min(dial.HedgeDelay+4*c.streams.TimeToOpen(), 4*dial.HedgeDelay)
}

type secondOpinion struct {
	last  atomic.Int64 // When a reply on a stream last passed its check.
	until atomic.Int64 // Until when a second member is awaited, or zero.
}

// seekSecondOpinion reports whether a server's reply on a stream must wait, though it has passed its check. If so, it hurries
// the audit. A server that any member accuses waits until two others have cleared it.
func (c *Conn) seekSecondOpinion(from Source, now clock.Instant) (wait bool) {
	o := &c.audit.second
	if !clock.Instant(o.last.Load()).Within(ticket.CheckLife, now) {
		limit := c.secondOpinionWait()
		o.until.Store(int64(now.Add(limit)))
		time.AfterFunc(limit, c.checks.announce)
	}
	o.last.Store(int64(now))
	until := clock.Instant(o.until.Load())
	if until == 0 {
		return false
	}
	verdict := c.vouching.weigh(from, now.Add(-ticket.CheckLife))
	if verdict.cleared || len(verdict.accusers) == 0 && now >= until {
		o.until.Store(0)
		return false
	}
	c.audit.hurry(now)
	return true
}
