package store

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
)

const (
	// A server further behind than this gets the whole view.
	maxFeedDeltas = 1024
	maxFeedBytes  = 4 << 20

	// Deltas count as lost after this long, plus their transit.
	resendTimeout = 50 * time.Millisecond
	// A byte's transit is a server's time to take it up or, in a large fleet, the store's to send it to them all.
	transitPerByte = 500 * time.Nanosecond
	transitPerCopy = 5 * time.Nanosecond
	// maxTransit bounds what size can add to the wait for a server that will never catch up.
	maxTransit = 5 * time.Second

	// A delta larger than this always goes by itself, and so is never encoded again.
	maxBatchedBytes = 8 << 10
)

// feed is the recent changes of the view, for servers to follow.
type feed struct {
	deltas []encoded // Each follows the one before; the last is the catalog's Changed.
	bytes  int
	whole  encoded // Kept for as long as deltas reach back to it: a fleet may start at once.
}

// encoded is one delta as a message that all who follow it share.
type encoded struct {
	previous, position ids.Position
	message            *msg.Message
	bytes              int
}

func encode(d *catalog.Delta) encoded {
	message := &msg.Message{Cluster: d.Cluster, Deltas: []catalog.Delta{*d}}
	return encoded{d.Previous, d.Position, message, message.Freeze()}
}

// transitOf is how long a server is given to take up some deltas, for their size.
func (m *Member) transitOf(deltas ...encoded) time.Duration {
	bytes := 0
	for _, d := range deltas {
		bytes += d.bytes
	}
	return m.transitOfBytes(bytes)
}

func (m *Member) transitOfBytes(bytes int) time.Duration {
	perByte := max(transitPerByte, time.Duration(len(m.catalog.Servers))*transitPerCopy)
	return min(time.Duration(bytes)*perByte, maxTransit)
}

// transitFor is how long a server is given to take up all that it lacks. Only its source encodes a whole view
// to find out: grants wait meanwhile, so if every member did, each new server would hold up every lease.
func (m *Member) transitFor(c *contact) time.Duration {
	_, hasDeltas := m.deltasAfter(c.view)
	if !c.follows && !hasDeltas && c.view.Before(m.catalog.Changed) {
		return m.transitOfBytes(m.catalog.ApproximateBytes())
	}
	return m.transitOf(m.lacking(c.view)...)
}

// publish sends a change to the servers that follow this member.
func (m *Member) publish(d *catalog.Delta) {
	f := &m.feed
	latest := encode(d)
	f.deltas, f.bytes = append(f.deltas, latest), f.bytes+latest.bytes
	m.contacts.excuse(m.now, m.transitOf(latest))
	for len(f.deltas) > maxFeedDeltas || f.bytes > maxFeedBytes && len(f.deltas) > 1 {
		f.bytes -= f.deltas[0].bytes
		f.deltas[0], f.deltas = encoded{}, f.deltas[1:]
	}
	for i := range d.Servers {
		m.expect(&d.Servers[i])
	}
	m.narrate(d)
	m.narrateOffsets(d)
	for _, c := range m.contacts.all {
		if c.follows && m.serving() && c.heard.Within(time.Second, m.now) {
			m.sendDeltas(c, ids.Later(c.view, c.sent))
		}
	}
}

// catchUp sends what a server lacks, unless that is still on its way.
func (m *Member) catchUp(c *contact) {
	if m.now >= c.resendAt || !c.view.Before(c.sent) {
		m.sendDeltas(c, c.view)
	}
}

func (m *Member) sendDeltas(c *contact, from ids.Position) {
	deltas := m.lacking(from)
	if len(deltas) == 0 {
		return
	}
	// A stream of changes must not keep putting off the repair of a lost one.
	if from == c.view {
		c.resendAt = m.now.Add(resendTimeout)
	}
	c.resendAt, c.sent = c.resendAt.Add(m.transitOf(deltas...)), m.catalog.Changed
	for len(deltas) > 0 {
		var message *msg.Message
		message, deltas = batch(deltas)
		m.Outbox.Send(c.address, message)
	}
}

// batch takes one message's worth off the front of deltas.
func batch(deltas []encoded) (_ *msg.Message, rest []encoded) {
	small := slices.IndexFunc(deltas, func(d encoded) bool { return d.bytes > maxBatchedBytes })
	if small < 0 {
		small = len(deltas)
	}
	if small <= 1 {
		return deltas[0].message, deltas[1:]
	}
	message := &msg.Message{Cluster: deltas[0].message.Cluster}
	for _, d := range deltas[:small] {
		message.Deltas = append(message.Deltas, d.message.Deltas...)
	}
	return message, deltas[small:]
}

// lacking returns what brings a view up to date: the changes since, or else a whole view first.
func (m *Member) lacking(view ids.Position) []encoded {
	if !view.Before(m.catalog.Changed) {
		return nil
	}
	if deltas, ok := m.deltasAfter(view); ok {
		return deltas
	}
	rest, ok := m.deltasAfter(m.feed.whole.position)
	// A server never goes back, so one that has seen entries which a restart lost needs a whole from the new era.
	if !ok || !view.Before(m.feed.whole.position) {
		m.feed.whole, rest = encode(m.catalog.Whole()), nil
	}
	return append([]encoded{m.feed.whole}, rest...)
}

// deltasAfter returns the changes since a view, if the feed has them all.
func (m *Member) deltasAfter(view ids.Position) ([]encoded, bool) {
	if view == m.catalog.Changed {
		return nil, true
	}
	for i, d := range slices.Backward(m.feed.deltas) {
		if d.previous == view && view != (ids.Position{}) {
			return m.feed.deltas[i:], true
		}
	}
	return nil, false
}

// tellRaised answers a raise, to its writer alone: sent to all, raises would cost servers times servers.
func (m *Member) tellRaised(incarnation ids.Incarnation, ceilings []catalog.Raise) {
	if c := m.contacts.byIncarnation[incarnation]; c != nil && c.follows {
		m.send(c.address, &msg.Message{Raised: &msg.Raised{Incarnation: incarnation, Position: m.catalog.Applied, Ceilings: ceilings}})
	}
}
