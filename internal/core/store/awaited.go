package store

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/view"
)

// The entry that ends a seal is of no use to its tenants until two servers have it: their new primary, and the old one, which
// sends their parked requests there. Either server's upstream may be slow, and so may its connection. But the leader has just
// shown that it is not, by committing the entry. So it sends both servers a copy in datagrams, and repeats that until they have it.
// A server that still lacks it after a lease is suspected: see awaited.go in package detector.
//
// The leader sends the seal likewise. No tenant waits for that, but the relief of a slow server does. spec/seals.pml models all this.

// awaited is the latest entry that a transfer needs a server to have.
type awaited struct {
	position      ids.Position
	since, copied clock.Instant
}

// tellAwaited sends an entry that has just been published to the servers for which its transfers wait.
func (m *Member) tellAwaited(result *catalog.Result) {
	for i, address := range slices.Concat(result.Unsealed, result.Sealed) {
		s := m.catalog.Servers[address]
		if s == nil || s.State != view.Live {
			continue
		}
		c := m.contacts.byIncarnation[s.Incarnation]
		if c == nil || c.awaited.position == result.Delta.Position {
			continue
		}
		if i < len(result.Unsealed) {
			m.servers().NoteUnsealed(c.Server)
		}
		c.awaited = awaited{position: result.Delta.Position, since: m.now}
		m.sendNew(c) // The delta may not name the old primary.
		//plant:carry-by-upstream drop
		m.copyAwaited(c)
	}
}

// copyAwaitedAgain repeats a copy that has had no effect. The server may have a queue, so each repeat waits twice as long.
func (m *Member) copyAwaitedAgain(c *contact) {
	a := &c.awaited
	if c.View.Before(a.position) && !a.copied.Within(max(a.copied.Sub(a.since), lease.Interval(c.Length), tickInterval), m.now) {
		m.copyAwaited(c)
	}
}

func (m *Member) copyAwaited(c *contact) {
	c.awaited.copied = m.now
	if !m.Leading() || !m.Serving() {
		return
	}
	for _, message := range m.feed.Copy(m.catalog, &c.follower, tickInterval) {
		if !c.follower.Follows {
			m.Outbox.Send(c.Address, message)
		}
		m.Outbox.Hedge(c.Address, message)
	}
}
