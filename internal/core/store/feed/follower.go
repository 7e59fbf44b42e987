package feed

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/view"
)

// Follower is how far one incarnation of a server has followed the feed.
type Follower struct {
	Address ids.Address
	View    ids.Position  // How far the server says that it has followed the catalog.
	Follows bool          // This member is the server's upstream: the member that sends it deltas.
	SentAt  clock.Instant // When it last did.

	sent     ids.Position  // How far the deltas sent to the server go.
	resendAt clock.Instant // When deltas that the server has not confirmed count as lost.
	waiting  clock.Instant // Since when some have been unconfirmed.
}

// Confirmed reports whether the server has confirmed all that it was sent.
//
// As in Nagle's algorithm, a server that has not gets a change with its next renewal, in one message with any others, unless the
// change concerns that server. Otherwise a change to every server, such as a restart of the store makes, would cost messages in
// proportion to the square of the fleet's size.
func (to *Follower) Confirmed() bool { return !to.View.Before(to.sent) }

// resendDelay is how long a repeat is put off at a time, while the link to the server still has much to deliver.
const resendDelay = time.Second

// backoff is the least time until a repeat. A server that stays behind may have a queue, which repeats would feed. So they
// slow down, until they are as far apart as under the longest lease.
func (to *Follower) backoff(now clock.Instant) time.Duration {
	return min(now.Sub(to.waiting)/4, lease.Interval(lease.Max))
}

// AllowForLink puts off a repeat that is due, if the deltas are still being sent. Their link is then thinner than Transit allows for.
func (to *Follower) AllowForLink(now clock.Instant, sending func() bool) {
	if !to.Confirmed() && now >= to.resendAt && sending() {
		to.resendAt = now.Add(resendDelay)
	}
}

// ConcernedBy returns the servers that a delta changes, and the members of the groups that it changes.
func ConcernedBy(d *view.Delta) map[ids.Address]bool {
	concerned := map[ids.Address]bool{}
	for i := range d.Servers {
		concerned[d.Servers[i].Address] = true
	}
	for i := range d.Groups {
		for _, member := range d.Groups[i].Members {
			concerned[member] = true
		}
	}
	for _, s := range d.Successions {
		for _, member := range s.Members {
			concerned[member] = true
		}
	}
	for _, members := range d.PromotedMembers() {
		for _, member := range members {
			concerned[member] = true
		}
	}
	return concerned
}

// SendNew returns the deltas that a server has not been sent. Interval is the time between its renewals.
func (f *Feed) SendNew(now clock.Instant, c *catalog.Catalog, to *Follower, interval time.Duration) []*msg.Message {
	return f.send(now, c, to, ids.Later(to.View, to.sent), interval)
}

// Copy returns all the deltas that a server has not confirmed, whoever has sent them already. It returns none if their transit time
// is over a limit, since a copy would then only compete with the original.
func (f *Feed) Copy(c *catalog.Catalog, to *Follower, limit time.Duration) []*msg.Message {
	deltas, ok := f.deltasAfter(c, to.View)
	if !ok || f.Transit(c, to.View) > limit {
		return nil
	}
	return batchAll(deltas, to.Address)
}

// CatchUp is like SendNew, but also repeats the deltas that can no longer be on their way.
func (f *Feed) CatchUp(now clock.Instant, c *catalog.Catalog, to *Follower, interval time.Duration) []*msg.Message {
	if now < to.resendAt {
		return f.SendNew(now, c, to, interval)
	}
	return f.send(now, c, to, to.View, interval)
}

func (f *Feed) send(now clock.Instant, c *catalog.Catalog, to *Follower, from ids.Position, interval time.Duration) []*msg.Message {
	deltas := f.prepareDeltas(c, from)
	if len(deltas) == 0 {
		return nil
	}
	if to.Confirmed() {
		to.waiting = now
	}
	// The server should confirm deltas with the first renewal after their transit time. Only sending all that it lacks
	// restarts the timer, or a stream of new deltas would keep putting off the resending of a lost one.
	if from == to.View {
		to.resendAt = now.Add(max(interval, to.backoff(now)))
	}
	to.resendAt, to.sent, to.SentAt = to.resendAt.Add(f.Transit(c, from)), c.Changed, now
	return batchAll(deltas, to.Address)
}

func batchAll(deltas []encoded, server ids.Address) (messages []*msg.Message) {
	for len(deltas) > 0 {
		var message *msg.Message
		message, deltas = batch(deltas, server)
		messages = append(messages, message)
	}
	return messages
}
