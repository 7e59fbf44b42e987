package store

import (
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/budget"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/feed"
	"github.com/ledgerline/tso/internal/core/view"
)

// raiseLife is how long after a raise was asked for its ceilings can still be of use: catalog.Lead, and the lag that is promised.
const raiseLife = 4 * time.Second

// localSpacing is how often a Local delta goes to every server at once. A stream of them would otherwise cost a pass over the fleet each.
const localSpacing = lease.AdaptiveCap

// publish adds a change to the feed, and sends it to the servers whose upstream this member is.
func (m *Member) publish(d *view.Delta) {
	m.tickAt = min(m.tickAt, m.now.Add(tickInterval)) // The member is no longer idle.
	m.feed.Publish(m.now, m.catalog, d)
	m.servers().NoteChange(d, m.feed.Transit(m.catalog, d.Previous))
	for i := range d.Servers {
		m.expectRenewals(&d.Servers[i])
	}
	m.replica.Published(d.Servers, m.feed.DeliveredBy())
	m.recordServerChanges(d)
	m.surveys.Note(d)
	if d.Local() && !m.contacts.told.TryReset(localSpacing, m.now) {
		m.tellPrimaries(d)
	} else {
		m.tellFollowers(d)
	}
}

// tellPrimaries sends a Local delta to the servers that wait for it. The others get it after their next renewals.
func (m *Member) tellPrimaries(d *view.Delta) {
	for i := range d.Groups {
		s := m.catalog.Servers[d.Groups[i].Primary]
		if s == nil {
			continue
		}
		if c := m.contacts.byIncarnation[s.Incarnation]; c != nil {
			m.sendNew(c)
		}
	}
}

func (m *Member) tellFollowers(d *view.Delta) {
	concerned := feed.ConcernedBy(d)
	for _, server := range m.detector.All() {
		c := m.contacts.byIncarnation[server.Incarnation]
		if !c.follower.Follows {
			continue
		}
		if c.follower.Confirmed() && m.deltasAreDue(c) || concerned[c.Address] {
			m.sendNew(c)
		}
		// A dismissed server that is running takes a new incarnation, and would get every delta twice.
		if s := m.catalog.Incarnation(c.Address, c.Incarnation); c.Registered != 0 && (s == nil || s.State == view.Dismissed) {
			c.follower.Follows = false
		}
	}
}

// deltasAreDue reports whether a server may be sent deltas that do not concern it. A stream of those goes to a large fleet
// in batches. Members and keys concern every server.
func (m *Member) deltasAreDue(c *contact) bool {
	//plant:deltas-unspaced value = true
	return c.follower.View.Before(m.kept) || !c.follower.SentAt.Within(m.spacingOf(budget.Deltas), m.now)
}

// transitTo returns the time to allow for the deltas that a server lacks, with their wait for the budget.
func (m *Member) transitTo(c *contact) time.Duration {
	if !c.follower.View.Before(m.catalog.Changed) {
		return 0
	}
	return m.feed.Transit(m.catalog, c.follower.View) + m.spacingOf(budget.Deltas)
}

// sendNew sends a server the deltas that it has not been sent, if this member is its upstream.
func (m *Member) sendNew(c *contact) {
	if c.follower.Follows && m.Serving() {
		length := m.servers().LeaseOf(c.Server, m.catalog.Incarnation(c.Address, c.Incarnation))
		m.sendDeltas(c, m.feed.SendNew(m.now, m.catalog, &c.follower, lease.Interval(length)))
	}
}

// sendDeltas is send for messages that all servers share, and that must not be changed.
func (m *Member) sendDeltas(c *contact, messages []*msg.Message) {
	for _, message := range messages {
		m.Outbox.Send(c.Address, message)
	}
}

// announceRecovery tells the servers that a disk which has held up the store works again. Their callers had better wait for new
// ceilings from now on than take late values, though the first commit may be an election away.
func (m *Member) announceRecovery() {
	for _, server := range m.detector.All() {
		if server.Heard.Within(lease.Max, m.now) {
			era := ids.Position{Term: m.catalog.Applied.Term}
			m.replica.Send(server.Address, &msg.Message{Raised: &msg.Raised{Incarnation: server.Incarnation, Position: era}})
		}
	}
}

// sendRaised tells a server which of its ceilings were saved. Only the server that asked is told: sending every raise
// to every server would cost the square of the fleet's size. A member that has lately passed on a raise answers too: a server
// keeps changing its upstream while the store is slow, and each might apply the entry while another is the upstream.
func (m *Member) sendRaised(raise *catalog.Proposal, saved catalog.Ceilings, proposed stamp.Timestamp) {
	c := m.contacts.byIncarnation[raise.Incarnation]
	if c == nil {
		return
	}
	c.raised = m.now
	if c.follower.Follows || c.raiseAsked.Within(raiseLife, m.now) {
		age := max(m.time().Time().Sub(proposed.Time()), 0)
		m.replica.Send(c.Address, &msg.Message{Raised: &msg.Raised{
			Incarnation: raise.Incarnation, Position: m.catalog.Applied, Ceilings: saved.Raised, Blanket: saved.Blanket,
			Age: age, Asked: raise.Asked, Round: c.Round,
		}})
	}
}
