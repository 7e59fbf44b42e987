package cli

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/api/restore"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
)

// noteCell leaves the notes of a cell that has been linked, or with no link removes them.
func noteCell(status report.Status, name string, linked bool) {
	switch other, found := linkedCell(status, name); {
	case found && linked:
		restore.OwnNotes().NoteLink(status, other)
	case found:
		restore.OwnNotes().ForgetLink(status, other)
	}
}

// noteSentLeads notes the offsets of tenants that are about to go to a cell.
func noteSentLeads(req *draft, outline report.Status, to report.Cell, tenants []tso.TenantID) {
	if outline.Whole != nil && outline.Whole.Furthest.OffsetMS+outline.LeastOffsetMS == 0 {
		return
	}
	status, err := req.store.List(req.ctx, report.Subject{}, false)
	if err != nil {
		return
	}
	defer status.Close()
	leads := catalog.Leads{Tenants: map[ids.TenantID]stamp.Timestamp{}}
	for _, tenant := range tenants {
		if o := status.OffsetOf(ids.TenantID(tenant)); o.OffsetMS > 0 {
			leads.Tenants[o.Tenant] = stamp.Timestamp(o.OffsetMS) * stamp.Millisecond
		}
	}
	restore.OwnNotes().NoteLeads(to.ID, outline.CellID, outline.CellName, leads)
}

// prepareRemoval notes what a cell could have told this one's next restore. If it has yet to tell the last, and is to be given up,
// prepareRemoval returns an error unless that restore has covered the note.
func prepareRemoval(req *draft, status report.Status, cell report.Cell, force bool) error {
	notes := restore.OwnNotes()
	backUp := sync.OnceValues(func() (*catalog.Backup, error) {
		file, err := req.store.Backup(req.ctx)
		if err != nil {
			return nil, err
		}
		return backup.Decode(file)
	})
	if cell.Unasked && force {
		if err := notes.CheckLeadsCovered(status.CellID, cell.ID, backUp); err != nil {
			return fmt.Errorf("nothing was removed: %w", err)
		}
	}
	if b, err := backUp(); err == nil && !req.dryRun {
		notes.NoteLeads(status.CellID, cell.ID, cell.Name, b.Leads(0, b.Time))
	}
	return nil
}

// linkedCell returns the cell that has a name or an ID, unless it has never answered.
func linkedCell(status report.Status, name string) (_ report.Cell, found bool) {
	at := slices.IndexFunc(status.Cells, func(c report.Cell) bool {
		return c.ID != "" && (strings.EqualFold(c.Name, name) || strings.EqualFold(c.ID, name))
	})
	if at < 0 || status.CellID == "" {
		return report.Cell{}, false
	}
	return status.Cells[at], true
}
