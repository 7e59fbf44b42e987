package admin

import (
	"context"
	"encoding/hex"
	"fmt"
	"sync"

	"github.com/ledgerline/tso"
	hedged "github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/api/restore"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
)

// The calls that deal with another cell leave notes on this machine, to which a restore is held: see restore.Notes.

func (c *Client) outlineWithCell(ctx context.Context, name string) (report.Status, error) {
	return c.storeOutline(ctx, func(seen report.Status) bool {
		_, found := seen.LinkedCell(name)
		return found
	})
}

// noteLink notes the link to a cell, and the offsets of some tenants that are about to go there.
func (c *Client) noteLink(ctx context.Context, name string, going []tso.TenantID) error {
	if c.plan != nil {
		return nil
	}
	outline, err := c.outlineWithCell(ctx, name)
	other, found := outline.LinkedCell(name)
	if err != nil || !found {
		return err
	}
	restore.OwnNotes().NoteLink(outline, other)
	if len(going) == 0 || outline.Whole != nil && outline.Whole.Furthest.OffsetMS+outline.LeastOffsetMS == 0 {
		return nil
	}
	status, err := c.list(ctx, false)
	if err != nil {
		return err
	}
	defer status.Close()
	leads := catalog.Leads{Tenants: map[ids.TenantID]stamp.Timestamp{}}
	for _, tenant := range going {
		if o := status.OffsetOf(ids.TenantID(tenant)); o.OffsetMS > 0 {
			leads.Tenants[o.Tenant] = stamp.Timestamp(o.OffsetMS) * stamp.Millisecond
		}
	}
	restore.OwnNotes().NoteLeads(other.ID, outline.CellID, outline.CellName, leads)
	return nil
}

// noteRemoval runs the removal of a cell, and notes what that cell could have told this one's next restore. If it has yet to tell
// the last, and is to be given up, that restore must have covered the note.
func (c *Client) noteRemoval(ctx context.Context, name string, force bool, remove func() error) error {
	status, err := c.outlineWithCell(ctx, name)
	if err != nil {
		return err
	}
	other, found := status.LinkedCell(name)
	switch {
	case !found && !status.Withholding:
		return remove()
	case !found: // It may be known only by name, and its bound raises the tenants all the same.
		other = report.Cell{Name: name, ID: hex.EncodeToString([]byte(name))}
	}
	notes := restore.OwnNotes()
	backUp := func() (*catalog.Backup, error) {
		file, err := call(c, func(store hedged.Client) ([]byte, error) { return store.Backup(ctx) })
		if err != nil {
			return nil, err
		}
		return backup.Decode(file)
	}
	before := sync.OnceValues(backUp)
	if other.Unasked && force {
		if err := notes.CheckLeadsCovered(status.CellID, other.ID, before); err != nil {
			return fmt.Errorf("nothing was removed: %w", err)
		}
	}
	if c.plan != nil {
		return remove()
	}
	note := func(b *catalog.Backup, err error) {
		if err == nil {
			notes.NoteLeads(status.CellID, other.ID, other.Name, b.Leads(0, b.Time))
		}
	}
	note(before()) // The removal may take effect though this call fails.
	if err := remove(); err != nil {
		return err
	}
	note(backUp()) // This has the pasts that were taken over too.
	notes.ForgetLink(status, other)
	return nil
}
