package detector

import (
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/view"
)

// unsealing is an entry that has ended a seal. Until a server's view has it, that server can neither serve the tenants nor send them on.
type unsealing struct {
	position ids.Position
	since    clock.Instant
}

// NoteUnsealed takes in that the entry which has just been applied is such a one.
func (j Judge) NoteUnsealed(c *Server) {
	if !c.View.Before(c.unsealing.position) {
		c.unsealing.since = j.now
	}
	c.unsealing.position = j.catalog.Changed
}

// excuseSharedLag begins a server's wait anew while most servers lack that entry too. The change is then slow for all, and a successor
// would lack it too.
func (j Judge) excuseSharedLag(c *Server) {
	overdue := c.View.Before(c.unsealing.position) && c.behind() > 0 && !c.unsealing.since.Within(lease.Min, j.now)
	if overdue && j.most(func(other *Server) bool { return other.View.Before(c.unsealing.position) }) {
		c.unsealing.since = j.now
	}
}

// holdsUpTenants reports whether its tenants have waited for as long as they would for a dead primary. The server keeps its lease, so
// it has had grants that left after the leader's copies of the entry. A short lease has no room for a repeat or another upstream.
func (j Judge) holdsUpTenants(c *Server, s *view.Server) bool {
	//plant:deadline-from-before-a-carry value = c.behind()
	waited := min(c.behind(), c.Heard.Sub(c.unsealing.since))
	//plant:no-deadline-for-a-carry value = false
	return c.Ready && c.View.Before(c.unsealing.position) && waited > max(j.LeaseOf(c, s), lease.AdaptiveCap)
}
