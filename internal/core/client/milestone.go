package client

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// Old disks can start a second store, with processes at addresses that the client still uses. It lacks a change of members
// that was committed, which no restart of the real store does. So every request carries a milestone: the last such change that
// the client knows of. A process whose history lacks it gives the client nothing of its own. spec/milestone.pml models this.
//
// The client learns milestones from the members' lists, and with values, because it may be served without hearing any member.
// A thief can make one up, and every process then refuses the client. But the members sign true milestones, under a key that
// a second store has too (see ids.MilestoneKey). So one rule takes a milestone back: a member says that it is not signed. No
// store says that of a true one, whatever it lacks and whatever it has revoked.

// history is what the client knows of the changes of its store's members.
type history struct {
	// kept has every milestone that the client has taken, since any may turn out to be the last true one. Their numbers rise,
	// and are at most ids.MaxChanges.
	kept  []ids.Milestone
	named ids.Milestone // The last of them that a member has named.

	doubted uint64 // The number of the last that the client has asked about, after another proved false.

	// shelved has what earlier cores kept, by cluster. A client that starts over before it has returned a value chooses its
	// cluster again, and may choose the same.
	shelved map[ids.ClusterID][]ids.Milestone
}

// milestone returns the one that requests carry.
func (h *history) milestone() ids.Milestone {
	if len(h.kept) == 0 {
		return ids.Milestone{}
	}
	return h.kept[len(h.kept)-1]
}

// isLater reports whether a milestone could be true, and is later than the client's.
func (h *history) isLater(m ids.Milestone) bool {
	return m.Number() > h.milestone().Number() && m.Number() <= ids.MaxChanges
}

func (h *history) keep(m ids.Milestone) {
	if h.isLater(m) {
		h.kept = append(h.kept, m)
	}
}

// find returns where in kept a number is, or would be.
func (h *history) find(number uint64) (index int, found bool) {
	return slices.BinarySearchFunc(h.kept, number, func(m ids.Milestone, n uint64) int { return cmp.Compare(m.Number(), n) })
}

// remove reports whether the milestone was kept.
func (h *history) remove(m ids.Milestone) bool {
	i, found := h.find(m.Number())
	if !found || h.kept[i] != m {
		return false
	}
	h.kept = slices.Delete(h.kept, i, i+1)
	if h.named == m {
		h.named = ids.Milestone{}
	}
	return true
}

// admits reports whether a reply is known to be from a history that has passed the client's milestone. It takes the milestones
// of the request and of the reply. If the request had an earlier one, a second store may have answered.
func (h *history) admits(asked, answered ids.Milestone) bool {
	return asked == h.milestone() || answered == h.milestone()
}

// Origin says where a call's values came from.
type Origin struct {
	Milestone ids.Milestone // The latest that their primary's history is known to have passed.

	asked ids.Milestone // The request's.
}

// Accepts reports whether values may go to their caller. If not, the shell begins the call again.
func (c *Core) Accepts(o Origin) bool {
	ofEarlierCore := c.cluster == 0 && c.history.shelved != nil // This one cannot tell which milestones apply.
	return !ofEarlierCore && c.history.admits(o.asked, o.Milestone)
}

// Knows reports whether values have the client's milestone, and a member has named it, as is usual. They are then accepted,
// and the shell need not call NoteServed.
func (c *Core) Knows(o Origin) bool {
	return o.Milestone == c.history.milestone() && !c.ReliesOnServers()
}

// NoteServed takes in the milestone of values that the core accepts and the shell believes, before their caller has them.
func (c *Core) NoteServed(o Origin) { c.history.keep(o.Milestone) }

// ReliesOnServers reports whether the client's milestone is one that no member has named.
func (c *Core) ReliesOnServers() bool { return c.history.milestone() != c.history.named }

// KeepMilestones gives a new core the milestones of the core that it replaces.
func (c *Core) KeepMilestones(old *Core) {
	h := &c.history
	h.shelved = map[ids.ClusterID][]ids.Milestone{}
	maps.Copy(h.shelved, old.history.shelved)
	h.shelved[old.cluster] = old.history.kept
	h.kept = slices.Clone(h.shelved[c.cluster])
}

// joinCluster makes the choice of a cluster final.
func (c *Core) joinCluster(cluster ids.ClusterID) {
	c.cluster = cluster
	for _, m := range c.history.shelved[cluster] {
		c.history.keep(m)
	}
}

// namesNews reports whether a member's list has a milestone that no member has named yet, and that the client can use.
func (c *Core) namesNews(reply *wire.Reply) bool {
	return c.cluster != 0 && (c.history.isLater(reply.Milestone) || reply.Milestone == c.history.milestone() && c.ReliesOnServers())
}

// DropMilestone takes in a member's word that the milestone of a request is false, and reports whether the client had it still.
// The shell must believe that member, and call Receive afterwards.
func (c *Core) DropMilestone(now clock.Instant, refusal *wire.Reply) bool {
	c.now = now
	h := &c.history
	g, index := c.datagrams[firstID(refusal.ID)], int(refusal.ID%wire.MaxRequests)
	if g == nil || index >= len(g.entries) || refusal.Cluster != c.cluster || !h.remove(g.entries[index].Milestone) {
		return false
	}
	if !g.entries[index].doubts {
		h.doubted = 0
	}
	c.locator.tenant = g.entries[index].Tenant
	for range min(doubtsPerDrop, len(h.kept)) {
		c.askIfSigned(g.address, h.nextToDoubt())
	}
	return true
}

// doubtsPerDrop is how many other milestones the client asks about when one proves false. A thief can give it ids.MaxChanges,
// with true ones among them, so each needs an answer of its own. This doubles the questions in each round trip.
const doubtsPerDrop = 2

// nextToDoubt goes through the kept milestones from the latest down. It then begins again, since questions get lost.
func (h *history) nextToDoubt() ids.Milestone {
	above, _ := h.find(h.doubted)
	m := h.kept[cmp.Or(above, len(h.kept))-1]
	h.doubted = m.Number()
	return m
}

func (c *Core) askIfSigned(member ids.Address, m ids.Milestone) {
	g := c.newDatagram(c.store, member)
	c.addLocateRequest(g)
	g.entries[0].Milestone, g.entries[0].doubts = m, true
	c.launchLocate(g)
}
