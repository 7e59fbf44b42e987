package store

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/catalog"
	"github.com/ledgerline/tso/internal/codec"
	"github.com/ledgerline/tso/internal/wire"
)

const (
	// A server further behind than this gets the whole view.
	maxFeedDeltas = 1024
	maxFeedBytes  = 4 << 20

	// Deltas count as lost after this long, plus a little for each byte.
	resendTimeout = 50 * time.Millisecond
	resendPerByte = 500 * time.Nanosecond
)

// feed is the recent changes of the view, encoded, for servers to follow.
type feed struct {
	deltas []encoded // Each follows the one before; the last is the catalog's Changed.
	bytes  int
	whole  encoded // Kept for as long as deltas reach back to it: a fleet may start at once.
}

type encoded struct {
	previous, position catalog.Position
	data               []byte
}

func encode(d *catalog.Delta) encoded { return encoded{d.Previous, d.Position, codec.Encode(d)} }

// publish sends a change to the servers that follow this member.
func (m *Member) publish(d *catalog.Delta) {
	f := &m.feed
	f.deltas = append(f.deltas, encode(d))
	f.bytes += len(f.deltas[len(f.deltas)-1].data)
	for len(f.deltas) > maxFeedDeltas || f.bytes > maxFeedBytes && len(f.deltas) > 1 {
		f.bytes -= len(f.deltas[0].data)
		f.deltas = f.deltas[1:]
	}
	for i := range d.Servers {
		m.expect(&d.Servers[i])
	}
	m.narrate(d)
	for _, c := range m.contacts.all {
		if c.follows && m.serving() && c.heard.Within(time.Second, m.now) {
			m.sendDeltas(c, catalog.Later(c.view, c.sent))
		}
	}
}

// catchUp sends what a server lacks, unless that is still on its way.
func (m *Member) catchUp(c *contact) {
	if m.now >= c.resendAt || !c.view.Before(c.sent) {
		m.sendDeltas(c, c.view)
	}
}

func (m *Member) sendDeltas(c *contact, from catalog.Position) {
	if !from.Before(m.catalog.Changed) {
		return
	}
	deltas, ok := m.deltasAfter(from)
	if !ok {
		if _, ok := m.deltasAfter(m.feed.whole.position); !ok {
			m.feed.whole = encode(m.catalog.Whole())
		}
		rest, _ := m.deltasAfter(m.feed.whole.position)
		deltas = append([]encoded{m.feed.whole}, rest...)
	}
	message, timeout := new(wire.Message), resendTimeout
	for _, d := range deltas {
		message.Deltas = append(message.Deltas, d.data)
		timeout += time.Duration(len(d.data)) * resendPerByte
	}
	// A stream of changes must not keep putting off the repair of a lost one.
	if from == c.view {
		c.resendAt = m.now.Add(timeout)
	}
	c.sent = m.catalog.Changed
	m.send(c.address, message)
}

// deltasAfter returns the changes since a view, if the feed has them all.
func (m *Member) deltasAfter(view catalog.Position) ([]encoded, bool) {
	if view == m.catalog.Changed {
		return nil, true
	}
	for i, d := range slices.Backward(m.feed.deltas) {
		if d.previous == view && view != (catalog.Position{}) {
			return m.feed.deltas[i:], true
		}
	}
	return nil, false
}

// tellRaised answers a raise, to its writer alone: sent to all, raises would cost servers times servers.
func (m *Member) tellRaised(incarnation catalog.Incarnation, ceilings []catalog.Raise) {
	if c := m.contacts.byIncarnation[incarnation]; c != nil && c.follows {
		m.send(c.address, &wire.Message{Raised: &wire.Raised{Incarnation: incarnation, Position: m.catalog.Applied, Ceilings: ceilings}})
	}
}
