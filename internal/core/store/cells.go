package store

import (
	"maps"
	"slices"
	"strings"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/cells"
	"github.com/ledgerline/tso/internal/core/report"
)

// maxTroubleBytes bounds what another cell can put in this one's status.
const maxTroubleBytes = 600

// NoteCellTrouble takes in how the leader's latest call to another cell has ended.
func (m *Member) NoteCellTrouble(cell ids.ClusterID, err error) {
	was := m.cellTroubles[cell]
	delete(m.cellTroubles, cell)
	if err == nil {
		return
	}
	if m.cellTroubles == nil {
		m.cellTroubles = map[ids.ClusterID]string{}
	}
	trouble := strings.ReplaceAll(strings.Replace(err.Error(), "\n  ", ": ", 1), "\n  ", "; ")
	m.cellTroubles[cell] = trouble[:min(len(trouble), maxTroubleBytes)]
	if was == "" {
		m.config.Log.Warn("cannot deal with another cell", "cell", cell.Hex(), "why", m.cellTroubles[cell])
	}
}

// CellTrouble returns what NoteCellTrouble was last told, if this member leads.
func (m *Member) CellTrouble(cell ids.ClusterID) string {
	if !m.Leading() {
		return ""
	}
	return m.cellTroubles[cell]
}

// CanServeArrivals reports whether a tenant that came from another cell now would have a server.
func (m *Member) CanServeArrivals(now clock.Instant) bool {
	return m.detector.At(now, m.catalog).HearsAny()
}

func (m *Member) describeCells(status *report.Status) {
	s := &m.catalog.Cells
	status.Withheld, status.Withholding, status.Due = s.Withheld.Len(), s.Withholding, s.Due.Len()
	if len(s.Cells) > 0 && len(m.catalog.Groups) > 0 {
		status.CellID, status.CellName = s.Cells[cells.Here].ID.Hex(), s.Cells[cells.Here].Label()
	}
	for i, c := range s.Cells {
		if i == int(cells.Here) || c.Standing != cells.Linked && c.AskFrom == 0 {
			continue
		}
		var found ids.Span
		if c.Common.Count > 0 {
			found = c.Common.Own
		}
		status.Cells = append(status.Cells, report.Cell{
			Name: c.Label(), ID: c.ID.Hex(), Members: c.Members, Trouble: m.CellTrouble(c.ID), Unasked: c.AskFrom != 0,
			Offered: c.Offered.Len(), Leaving: len(c.Leaving), Reserved: len(c.Reserved), Sent: c.Sent, Received: c.Received,
			Common: c.Common.Count, FirstCommon: found.First, LastCommon: found.Last, Comparing: c.Common.Doubted() == ids.EveryTenant,
		})
	}
	for _, a := range s.Authorities {
		if a.ID == 0 {
			status.Cells = append(status.Cells, report.Cell{Name: a.Name, Members: a.Members, Trouble: report.AwaitsTrust, Unasked: s.Withholding})
		}
	}
}

// withRecollectedCells adds to a Restore the cells that servers' files name for the backup's line of clusters. The backup may be
// older than the link with them. A false word only makes the restored cluster wait for an operator.
func (m *Member) withRecollectedCells(op catalog.Operation) catalog.Operation {
	if op.Kind != catalog.Restore || op.Backup == nil || len(op.Backup.Peers) == 0 || m.catalog.CheckCellsWork() != nil {
		return op
	}
	var named []cells.Contact
	ancestry := op.Backup.Ancestry()
	for _, address := range slices.Sorted(maps.Keys(m.recollections.servers)) {
		said := m.recollections.servers[address].said
		for _, cluster := range slices.Sorted(maps.Keys(said)) {
			r := said[cluster]
			if !ancestry.HasAny(cluster, r.Line) {
				continue
			}
			for _, c := range r.Cells {
				known := func(other cells.Contact) bool { return other.ID == c.ID && other.Generation >= c.Generation }
				if len(named) < cells.MaxCells && !slices.ContainsFunc(named, known) {
					named = append(named, c)
				}
			}
		}
	}
	if len(named) > 0 {
		op.Cell = &catalog.CellOperands{Recollected: named}
	}
	return op
}
