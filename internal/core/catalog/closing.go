package catalog

import (
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/view"
)

// A group's ceiling runs up to Lead ahead of its values, so tenants that continue above it jump by seconds. A primary that
// stops in good order can spare them that, by saying what it has taken. The entry that gives them a new issuer then saves and
// carries a closing ceiling, which is just above all that they can have received. spec/closing.pml models this.
// If a primary fails, the store's members speak for it: see taken.go.

// Closing is a primary's report of how far its groups have counted. It goes with Fenced, for the groups that are sealed up to
// there, and with Leave, for all.
type Closing struct {
	// Taken is the highest value that the primary has taken in each group, even for a request that it has not answered.
	// It has taken none in a group that the report concerns and does not list.
	Taken map[ids.GroupID]stamp.Timestamp `cbor:"1,keyasint,omitempty"`
}

// No report takes a closing ceiling below where a primary is likely to be, so a renewal need not list such values.
const (
	// timeMargin, beyond the store's time, covers a group that follows the clock.
	//plant:closing-ahead term1 = 60
	timeMargin = 10 * stamp.Millisecond
	// floorMargin, beyond its floor, covers a group that is ahead of the clock and is not busy. The clock gains as much in a
	// quarter of a millisecond, which is less than a transfer takes, so the margins of successive transfers do not add up.
	floorMargin = 1 << 16
)

// closingCeiling returns a value that no tenant which g's primary has stopped serving can have passed. Without a report, that
// is the group's ceiling.
func (c *Catalog) closingCeiling(g *view.Group, report *Closing) stamp.Timestamp {
	//plant:missing-report before if report == nil { report = new(Closing) }
	if report == nil || c.Version < version.ClosingCeilings {
		return g.Ceiling
	}
	// The floor stands for earlier issuers, of which the primary may not have heard. Passed matters if clocks were set back.
	//plant:report-below-floor drop arg2.arg2
	//plant:closing-ignores-taken drop arg2.arg1
	//plant:below-bounds drop arg4
	return min(g.Ceiling, max(report.Taken[g.ID], g.Floor+floorMargin, c.Time+timeMargin, g.Passed))
}

// closingCeilingOf returns the closing ceiling of a fenced transfer's tenants.
func (c *Catalog) closingCeilingOf(t *Transfer) stamp.Timestamp {
	source := c.Groups[t.Source]
	if source.Promoted >= t.Sealed && c.Version >= version.ClosingCeilings {
		//plant:closing-without-floor drop term1
		return source.Floor + 1 // The last primary to be named has never seen the tenants unsealed.
	}
	//plant:ignored-report arg2 = nil
	return c.closingCeiling(source, t.report)
}

// closeGroups saves the closing ceilings of a server that leaves. A ceiling may be lowered only as its epoch ends, since
// an allocator keeps the highest that it has been told.
func (c *Catalog) closeGroups(s *view.Server, report *Closing) {
	for _, g := range c.led[s.Address] {
		if g.Primary == s.Address {
			g.Ceiling = c.closingCeiling(g, report)
		}
	}
}
