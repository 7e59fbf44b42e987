package catalog

import (
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/view"
)

// SharedRaise is the blanket raises of all the servers that rest, in one entry. spec/blanket.pml models this.
type SharedRaise struct {
	Incarnations []ids.Incarnation `cbor:"1,keyasint"`
	// View and Passed are the least that any of them has given, which holds for them all.
	View   ids.Revision    `cbor:"2,keyasint"`
	Passed stamp.Timestamp `cbor:"3,keyasint"`
}

// Add takes in one more server's raise.
func (r *SharedRaise) Add(incarnation ids.Incarnation, seen ids.Revision, passed stamp.Timestamp) {
	if len(r.Incarnations) == 0 {
		r.View, r.Passed = seen, passed
	}
	//plant:shared-raise-by-most value3 = max(r.Passed, passed)
	//plant:shared-raise-by-latest-view value2 = max(r.View, seen)
	r.Incarnations, r.View, r.Passed = append(r.Incarnations, incarnation), min(r.View, seen), min(r.Passed, passed)
}

// raiseShared raises the listed servers that are still live, and names those in the result.
func (c *Catalog) raiseShared(r *SharedRaise) {
	if c.Version < version.Rests {
		return
	}
	listed := make(map[ids.Incarnation]bool, len(r.Incarnations))
	for _, incarnation := range r.Incarnations {
		listed[incarnation] = true
	}
	for _, s := range c.ServersWhere(func(s *view.Server) bool { return s.State == view.Live && listed[s.Incarnation] }) {
		c.change.result.Blanket = c.raiseAll(s, r.View, r.Passed)
		c.change.result.Shared = append(c.change.result.Shared, s.Incarnation)
	}
}

// HasCeilingBelow reports whether a server leads a group whose ceiling is below some value.
func (c *Catalog) HasCeilingBelow(server ids.Address, value stamp.Timestamp) bool {
	for _, g := range c.led[server] {
		if g.Primary == server && g.Ceiling < value {
			return true
		}
	}
	return false
}
