package store

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/cells"
	"github.com/ledgerline/tso/internal/core/wire"
)

// absence returns the answer for a tenant that a current catalog lacks. Package cellsearch relies on its first two cases.
func (m *Member) absence(request wire.Request) wire.Reply {
	c := m.replica.ServedCatalog()
	switch w := c.Cells.Find(request.Tenant); {
	case w.Expected:
		return wire.Reply{Verdict: wire.Refused, Reason: wire.Arriving}
	case w.Left:
		return request.TellMoved(&wire.MovedTo{Name: w.Cell.Label(), Founder: w.Cell.ID, Store: w.Cell.Members})
	case !c.IsDrill() && !m.detector.At(m.now, m.catalog).HearsAny():
		return wire.Reply{Verdict: wire.UnknownTenant, Reason: wire.NoPrimary}
	}
	return wire.Reply{Verdict: wire.UnknownTenant}
}

// isLinkedTo reports whether an ID is that of a cell with which this one exchanges tenants. Only agents of release 0.4.0 ask.
func (m *Member) isLinkedTo(cluster ids.ClusterID) bool {
	named := func(c cells.Contact) bool { return c.ID == cluster || c.Cluster == cluster }
	return !m.catalog.IsDrill() && slices.ContainsFunc(m.catalog.Cells.Others(), named)
}

// neighborsFor returns what a client of several cells has asked for, or nil. A member that is not serving may have any old catalog.
func (m *Member) neighborsFor(request wire.Request) *wire.Neighbors {
	if request.Mode != wire.Locate || !request.ForNoTenant() || !m.Serving() && !m.replica.IsProvisional() {
		return nil
	}
	c := m.replica.ServedCatalog()
	return &wire.Neighbors{Vacant: m.Serving() && len(c.Groups) == 0, Cells: c.Neighbors(), Former: formerClusters(c), Runs: c.Cells.DoubtedRuns()}
}

// formerClusters returns the clusters whose tenants a catalog has taken over. A drill has taken over none.
func formerClusters(c *catalog.Catalog) []ids.ClusterID {
	if c.IsDrill() {
		return nil
	}
	former := c.Ancestry()
	for _, cell := range c.Cells.Cells {
		if cell.IsFormer() {
			former = append(former, cell.ID, cell.Cluster)
		}
	}
	return former
}
