package restore

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/cells"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/net/convert"
)

// A backup from before two cells were linked knows nothing of the other. If it is restored on new machines, at new addresses, then
// only the operator's own machine may remember. So the commands that deal with a cell leave a note there for either side, and a
// restore adds to the new store the cells that its notes name.

// linkNote is what one cell should know of another.
type linkNote struct {
	Name    string   `json:"name"`
	ID      string   `json:"id"`
	Members []string `json:"members"`
}

const linkSuffix = ".json"

func linkPrefix(of string) string      { return "cell-" + of + "-knows-" }
func linkName(of, about string) string { return linkPrefix(of) + about + linkSuffix }

// NoteLink records that the cluster of a status is linked to another cell.
func (n Notes) NoteLink(status report.Status, other report.Cell) {
	write := func(of string, note linkNote) { n.write(linkName(of, note.ID), assert.Must(json.Marshal(note))) }
	write(status.CellID, linkNote{other.Name, other.ID, convert.Strings[string](other.Members)})
	write(other.ID, linkNote{status.CellName, status.CellID, convert.Strings[string](membersOf(status.Store))})
}

// ForgetLink records that the cluster of a status has removed another cell.
func (n Notes) ForgetLink(status report.Status, other report.Cell) {
	_ = os.Remove(n.path(linkName(status.CellID, other.ID)))
}

// addNotedCells tells the new store of the cells that notes name, and that a backup lacks or has as removed.
func (a *attempt) addNotedCells(ctx context.Context, b *catalog.Backup) error {
	names, err := a.notes.named(linkPrefix(b.Line().Hex()), linkSuffix)
	if err != nil {
		return refusal(err)
	}
	for _, name := range names {
		var note linkNote
		path := a.notes.path(name)
		if data, err := os.ReadFile(path); err != nil || json.Unmarshal(data, &note) != nil {
			return refusal(fmt.Errorf("nothing was restored: %s names a cell that may have some of the tenants, but cannot be read; add that cell with `tso cell add`, and delete the file", path))
		}
		id, _ := ids.ParseCluster(note.ID)
		if at, known := b.Cells.WithID(id); known && b.Cells.Cells[at].Standing != cells.Removed {
			continue
		}
		if err := a.addNotedCell(ctx, note); err != nil {
			return fmt.Errorf("nothing was restored: the backup is older than the link with cell %s, which may have some of its tenants, and cannot be asked: %w\n"+
				"start that cell, or give the new store its addresses with `tso cell add`. If it is gone for good, delete %s", note.Name, err, path)
		}
	}
	return nil
}

func (a *attempt) addNotedCell(ctx context.Context, note linkNote) error {
	hasIt := func() (bool, error) {
		status, err := a.into.Summary(ctx, "")
		return len(status.Groups) > 0 || slices.ContainsFunc(status.Cells, func(c report.Cell) bool { return c.ID == note.ID }), err
	}
	if has, err := hasIt(); has || err != nil || a.DryRun {
		return err
	}
	if err := a.into.addCell(ctx, note.Name, note.Members); err != nil {
		return err
	}
	if has, err := hasIt(); has || err != nil {
		return err
	}
	return fmt.Errorf("it is not at %s", strings.Join(note.Members, ","))
}
