package catalog

import (
	"math"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/view"
)

// The catalog bounds the timestamps of all tenants, with no help from a clock. Ceilings bound the past. Floors do not bound the
// future, since a primary may serve on without having heard that its floor has risen. So each group records what it has Passed,
// which rises only when a primary is named, or by that primary's own word. spec/bounds.pml models this.

// Bounds returns a value below all that calls will get if they begin from now on, and one that no tenant's values have exceeded.
// The second is true only of a catalog that has applied every committed entry. There must be a group.
func (c *Catalog) Bounds() (low, high stamp.Timestamp) {
	//plant:bounds-without-past drop arg2
	low, high = math.MaxUint64, max(c.Watermark, c.HighestPast)
	for _, g := range c.inOrder {
		low, high = min(low, g.Passed), max(high, g.Ceiling)
	}
	//plant:bounds-without-offsets drop arg2
	offset := max(c.LeastOffset, c.highestOffset)
	for tenant := range c.announced { // A suspended tenant may have been served with it, by an entry that a restart lost.
		offset = max(offset, c.Offsets[tenant].Announced)
	}
	return low + c.LeastOffset, max(high+offset, c.Cells.Forgotten, highestOf(c.lostPasts(), nil))
}

// notePassed takes in the word of g's primary that it will issue nothing up to a value. That primary's key may have been stolen,
// so its word counts only as far as the store's time.
func (c *Catalog) notePassed(g *view.Group, passed stamp.Timestamp) {
	if c.Version >= version.Bounds {
		g.Passed = max(g.Passed, min(passed, g.Ceiling, c.Time))
	}
}

// passFloor counts g's floor as passed, unless g has a primary that may know only a lower one.
func (c *Catalog) passFloor(g *view.Group) {
	//plant:unheard-floor drop term2
	if c.Version >= version.Bounds && (g.Primary == "" || g.Promoted == c.Applied.Revision) {
		g.Passed = max(g.Passed, g.Floor)
	}
}
