package client

import (
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
)

// Old disks can start a second store, with processes at addresses that the client still uses. It lacks a change of members
// that has settled, which no restart of the real store does. So every request carries a milestone: the last such change that
// the client knows of. A process whose history lacks it gives the client nothing of its own. spec/milestone.pml models this.
//
// The client learns milestones from the members' lists, and with values, because it may be served without hearing any member.
// A false one would strand it, and no member can refute one: a second store's would say the same of a true one. So a server's
// milestone counts only with values that the shell believes, and the shell takes it back if a thief may have sent them (see
// package clientconn). A server's list of members brings none, since the shell checks no list.

// history is what the client knows of the settled changes of its store's members.
type history struct {
	named  ids.Milestone // The highest that a member has named.
	served ids.Milestone // The highest that has come with values.
}

// milestone returns the one that requests carry.
func (h *history) milestone() ids.Milestone { return h.named.OrLater(h.served) }

// admits reports whether a reply is known to be from a history that has passed the client's milestone. It takes the milestones
// of the request and of the reply. If the request had an earlier one, a second store may have answered.
func (h *history) admits(asked, answered ids.Milestone) bool {
	return asked == h.milestone() || answered == h.milestone()
}

// Origin says where a call's values came from.
type Origin struct {
	Milestone ids.Milestone // The latest that their primary's history is known to have passed.
	Forwarded bool

	asked ids.Milestone // The request's.
}

// Accepts reports whether values may go to their caller. If not, the shell begins the call again.
func (c *Core) Accepts(o Origin) bool { return c.history.admits(o.asked, o.Milestone) }

// Knows reports whether values have the milestone that a member and earlier values have both given, as they usually do. They
// are then accepted, and the shell need not call NoteServed.
func (c *Core) Knows(o Origin) bool { return c.history == history{o.Milestone, o.Milestone} }

// NoteServed takes in the milestone of values that the core accepts and the shell believes, before their caller has them.
func (c *Core) NoteServed(o Origin) { c.history.served = c.history.served.OrLater(o.Milestone) }

// ReliesOnServers reports whether the client's milestone is one that no member has named.
func (c *Core) ReliesOnServers() bool { return c.history.milestone() != c.history.named }

// ForgetServed drops the milestone that came with values, because a thief may have made it up.
func (c *Core) ForgetServed() { c.history.served = 0 }

// KeepMilestone gives a new core the milestone of the core that it replaces. A thief with a member's key may have named it,
// so from now on it counts only as one that came with values, which the shell can take back.
func (c *Core) KeepMilestone(old *Core) { c.history.served = old.history.milestone() }

// namedAfter returns the highest milestone that a member has named, once the client has taken in a member's list.
func (c *Core) namedAfter(reply *wire.Reply) ids.Milestone {
	if c.cluster == 0 {
		return c.history.named
	}
	return c.history.named.OrLater(ids.Milestone(reply.Route.Group))
}
