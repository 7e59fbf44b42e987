package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	public "github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/api/restore"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/durable"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/statedir"
	"github.com/ledgerline/tso/internal/core/cells"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/net/convert"
)

// A backup from before two cells were linked knows nothing of the other. If it is restored on new machines, at new addresses, then
// only the operator's own machine may remember. So the commands that deal with a cell leave a note there for either side, and a
// restore adds to the new store the cells that its notes name. A note that cannot be written is only one witness fewer.

// cellNote is what one cell should know of another.
type cellNote struct {
	Name    string   `json:"name"`
	ID      string   `json:"id"`
	Members []string `json:"members"`
}

func notePath(of, about string) string {
	return filepath.Join(statedir.Defaults()[0], "cell-"+of+"-knows-"+about+".json")
}

// noteCell leaves the notes of a cell that has been linked, or with no link removes them.
func noteCell(status report.Status, name string, linked bool) {
	other, found := linkedCell(status, name)
	if !found {
		return
	}
	if !linked {
		_ = os.Remove(notePath(status.CellID, other.ID))
		return
	}
	write := func(of string, note cellNote) {
		if statedir.Make(statedir.Defaults()[0]) == nil {
			_ = durable.WriteFile(notePath(of, note.ID), assert.Must(json.Marshal(note)), 0o600)
		}
	}
	write(status.CellID, cellNote{other.Name, other.ID, convert.Strings[string](other.Members)})
	own := report.List(status.Store.Members, func(m report.Member) string { return string(m.Address) })
	write(other.ID, cellNote{status.CellName, status.CellID, own})
}

// addNotedCells tells a new store of the cells that notes name, and its backup lacks or has as removed. It gives the restore the
// notes of those that are gone.
func addNotedCells(ctx context.Context, store admin.Client, r *restore.Request, file string) error {
	notes, _ := filepath.Glob(filepath.Join(statedir.Defaults()[0], "cell-*"))
	if info, err := os.Stat(file); len(notes) == 0 || err != nil || !info.Mode().IsRegular() || r.Drill || !r.Stopped {
		return nil // The restore itself says what is wrong with a file, and a pipe can be read only once.
	}
	data, _ := os.ReadFile(file)
	b, err := backup.Decode(data)
	if err != nil || statedir.Make(statedir.Defaults()[0]) != nil {
		return nil
	}
	notes, _ = filepath.Glob(notePath(b.Line().Hex(), "*"))
	for _, path := range notes {
		var note cellNote
		data, _ := os.ReadFile(path)
		if err := json.Unmarshal(data, &note); err != nil {
			return fmt.Errorf("nothing was restored: %s names a cell that may have some of the tenants, but cannot be read; add that cell with `tso cell add`, and delete the file", path)
		}
		id, _ := ids.ParseCluster(note.ID)
		if at, known := b.Cells.WithID(id); known && b.Cells.Cells[at].Standing != cells.Removed {
			continue
		}
		if err := addNotedCell(ctx, store, note, r.DryRun); err != nil {
			return fmt.Errorf("nothing was restored: the backup is older than the link with cell %s, which may have some of its tenants, and cannot be asked: %w\n"+
				"start that cell, or give the new store its addresses with `tso cell add`. If it is gone for good, delete %s", note.Name, err, path)
		}
	}
	r.Noted, err = leadsOfGoneCells(b)
	return err
}

func addNotedCell(ctx context.Context, store admin.Client, note cellNote, dryRun bool) error {
	hasIt := func() (bool, error) {
		status, err := store.Summary(ctx, "")
		return len(status.Groups) > 0 || slices.ContainsFunc(status.Cells, func(c report.Cell) bool { return c.ID == note.ID }), err
	}
	if has, err := hasIt(); has || err != nil || dryRun {
		return err
	}
	if err := public.Over(store).AddCell(ctx, public.AddCellOptions{}, note.Name, note.Members...); err != nil {
		return err
	}
	if has, err := hasIt(); has || err != nil {
		return err
	}
	return fmt.Errorf("it is not at %s", strings.Join(note.Members, ","))
}
