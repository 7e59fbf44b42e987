package clientconn

import (
	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/base/clock"
)

// The member that passes a server's check may be a thief too. So a reply on a stream is believed only while two members have
// lately given lists that lack its server. The audit of the first member's answers usually keeps a second one's fresh.

// secondOpinionDue is the age at which that audit is late. The rest of ticket.CheckLife is for finding another member.
const secondOpinionDue = 2 * checkInterval

// isClearedByTwo reports whether two members have lately cleared a server. It has members asked again if that is due.
func (c *Conn) isClearedByTwo(server Source, now clock.Instant) bool {
	if c.vouching.weigh(server, now.Add(-secondOpinionDue)).cleared {
		return true
	}
	c.audit.hurry(now)
	if c.tickets != nil && c.tickets.Latest() != nil && c.checks.streamed.Load() == nil {
		c.isVouched(c.tickets.Latest(), now) // A check in a datagram names no member, so it starts no audit.
	}
	return c.vouching.weigh(server, now.Add(-ticket.CheckLife)).cleared
}
