package cli

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/api/restore"
	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/durable"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/statedir"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
)

// A cell that is restored from before a tenant's arrival learns the tenant's offset from the source. Once the source is retired,
// only the operator's machine may remember. So a transfer notes the offsets that it sends, and the removal of a cell notes all that
// the remaining one has. A restore is held to such a note once the note of the link is gone, and so is `tso cell remove --force`.

const leadsFormat = 1

type leadsNote struct {
	Format int           `cbor:"1,keyasint"`
	Cell   string        `cbor:"2,keyasint"`
	Leads  catalog.Leads `cbor:"3,keyasint"`
}

const leadsInfix = "-leads-"

func leadsPath(of, about string) string {
	return filepath.Join(statedir.Defaults()[0], "cell-"+of+leadsInfix+about)
}

func readLeads(path string) (restore.Noted, error) {
	var note leadsNote
	data, err := os.ReadFile(path)
	if err == nil && (codec.Decode(data, &note) != nil || note.Format != leadsFormat) {
		err = fmt.Errorf("%s records advanced tenants that have come from another cell, but is damaged or of another release's format; "+
			"see that --advanced-to covers those, and delete the file", path)
	}
	return restore.Noted{Leads: note.Leads, Cell: note.Cell, Path: path}, err
}

// noteLeads adds to what one cell should know in place of another. A note that cannot be written is only one witness fewer.
func noteLeads(of, about, name string, leads catalog.Leads) {
	if leads.Least == 0 && len(leads.Tenants) == 0 || statedir.Make(statedir.Defaults()[0]) != nil {
		return
	}
	earlier, _ := readLeads(leadsPath(of, about))
	for tenant, offset := range earlier.Leads.Tenants {
		leads.Tenants[tenant] = max(leads.Tenants[tenant], offset)
	}
	leads.Groups, leads.Least = 0, max(leads.Least, earlier.Leads.Least)
	_ = durable.WriteFile(earlier.Path, codec.Encode(leadsNote{leadsFormat, name, leads}), 0o600)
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
	noteLeads(to.ID, outline.CellID, outline.CellName, leads)
}

// prepareRemoval notes what a cell could have told this one's next restore. If it has yet to tell the last, and is to be given up,
// prepareRemoval returns an error unless that restore has covered the note.
func prepareRemoval(req *draft, status report.Status, cell report.Cell, force bool) error {
	noted, unread := readLeads(leadsPath(status.CellID, cell.ID))
	mustCover := cell.Unasked && force && !os.IsNotExist(unread)
	file, err := req.store.Backup(req.ctx)
	b, undecoded := backup.Decode(file)
	err = cmp.Or(err, undecoded)
	switch {
	case mustCover && cmp.Or(unread, err) != nil:
		return fmt.Errorf("nothing was removed: %w", cmp.Or(unread, err))
	case err != nil:
		return nil // One witness fewer.
	case mustCover:
		if err := noted.CheckCovered(b); err != nil {
			return fmt.Errorf("nothing was removed. Unless that cell can answer, restore the backup again, into an empty store, since %w", err)
		}
	}
	if !req.dryRun {
		noteLeads(status.CellID, cell.ID, cell.Name, b.Leads(0, b.Time))
	}
	return nil
}

// leadsOfGoneCells returns the notes of the cells that a restore of b has no note to ask.
func leadsOfGoneCells(b *catalog.Backup) (all []restore.Noted, _ error) {
	paths, _ := filepath.Glob(leadsPath(b.Line().Hex(), "*"))
	for _, path := range paths {
		about := path[strings.LastIndex(path, leadsInfix)+len(leadsInfix):]
		if _, err := ids.ParseCluster(about); err != nil { // A write that was cut short.
			continue
		}
		if _, err := os.Stat(notePath(b.Line().Hex(), about)); err == nil {
			continue
		}
		noted, err := readLeads(path)
		if err != nil {
			return nil, fmt.Errorf("nothing was restored: %w", err)
		}
		all = append(all, noted)
	}
	return all, nil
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
