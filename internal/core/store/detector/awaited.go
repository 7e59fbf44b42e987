package detector

import (
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/view"
)

// arrivals are the tenants that a server is to serve, and cannot until its view has an entry.
type arrivals struct {
	position ids.Position
	since    clock.Instant
}

// NoteArrivals takes in that the entry which has just been applied ends a seal, and gives its tenants to a server.
func (j Judge) NoteArrivals(c *Server) {
	if !c.View.Before(c.arrivals.position) {
		c.arrivals.since = j.now
	}
	c.arrivals.position = j.catalog.Changed
}

// holdsUpTenants reports whether such tenants have waited for as long as they would for a dead primary. The server keeps its lease, so
// it has had grants that left after the leader's copies of the entry. A short lease has no room for a repeat or another upstream.
func (j Judge) holdsUpTenants(c *Server, s *view.Server) bool {
	//plant:deadline-from-before-a-carry value = c.behind()
	waited := min(c.behind(), c.Heard.Sub(c.arrivals.since))
	//plant:no-deadline-for-a-carry value = false
	return c.Ready && c.View.Before(c.arrivals.position) && waited > max(j.LeaseOf(c, s), lease.AdaptiveCap)
}
