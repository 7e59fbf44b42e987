package restore

import (
	"fmt"
	"os"
	"strings"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// A cell that is restored from before a tenant's arrival learns the tenant's offset from the source. Once the source is retired,
// only the operator's machine may remember. So a transfer notes the offsets that it sends, and the removal of a cell notes all that
// the remaining one has. A restore is held to such a note once the note of the link is gone, and so is `tso cell remove --force`.

const leadsFormat = 1

// leadsNote is how far ahead a cell's tenants were when another sent them there, or was removed.
type leadsNote struct {
	Format int           `cbor:"1,keyasint"`
	Cell   string        `cbor:"2,keyasint"` // The other cell's name.
	Leads  catalog.Leads `cbor:"3,keyasint"`
}

func leadsPrefix(of string) string { return "cell-" + of + "-leads-" }

// readLeads returns what one cell should know in place of another, which is nothing if there is no note.
func (n Notes) readLeads(of, about string) (evidence, error) {
	var note leadsNote
	path := n.path(leadsPrefix(of) + about)
	data, err := os.ReadFile(path)
	if isAbsent(err) {
		return evidence{}, nil
	}
	if err != nil || codec.Decode(data, &note) != nil || note.Format != leadsFormat {
		return evidence{}, fmt.Errorf("%s records advanced tenants that have come from another cell, but is damaged or of another release's format; "+
			"see that --advanced-to covers those, and delete the file", path)
	}
	return evidence{
		leads:  note.Leads,
		what:   fmt.Sprintf("this machine has a note of advanced tenants, which cell %s can no longer tell of", note.Cell),
		unless: fmt.Sprintf("if no database will use those IDs again, delete %s", path),
	}, nil
}

// NoteLeads adds to what one cell should know in place of another, which has a name. A note that cannot be read is left as it is,
// so that it still holds a restore.
func (n Notes) NoteLeads(of, about, name string, leads catalog.Leads) {
	earlier, err := n.readLeads(of, about)
	if err != nil || leads.Least == 0 && len(leads.Tenants) == 0 {
		return
	}
	for tenant, offset := range earlier.leads.Tenants {
		leads.Tenants[tenant] = max(leads.Tenants[tenant], offset)
	}
	leads.Groups, leads.Least = 0, max(leads.Least, earlier.leads.Least)
	n.write(leadsPrefix(of)+about, codec.Encode(leadsNote{leadsFormat, name, leads}))
}

// CheckLeadsCovered returns an error unless a restored cell gives every tenant the lead that is noted in place of another cell. It
// calls backup only if there is a note.
func (n Notes) CheckLeadsCovered(of, about string, backup func() (*catalog.Backup, error)) error {
	noted, err := n.readLeads(of, about)
	if err != nil || noted.what == "" {
		return err
	}
	b, err := backup()
	if err != nil {
		return err
	}
	p, err := newPlan(b, Advances{Tenants: map[ids.TenantID]stamp.Timestamp{}}, b.Time)
	if err != nil {
		return err
	}
	if err := p.lacks([]evidence{noted}); err != nil {
		return refusal(fmt.Errorf("unless that cell can answer, restore the backup again, into an empty store, since %w", err))
	}
	return nil
}

// leadsOfGoneCells returns the notes of the cells that a restore of b has no note to ask.
func (n Notes) leadsOfGoneCells(b *catalog.Backup) (all []evidence, _ error) {
	of := b.Line().Hex()
	names, err := n.named(leadsPrefix(of), "")
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		about := strings.TrimPrefix(name, leadsPrefix(of))
		if _, err := os.Stat(n.path(linkName(of, about))); err == nil {
			continue
		}
		noted, err := n.readLeads(of, about)
		if err != nil {
			return nil, fmt.Errorf("nothing was restored: %w", err)
		}
		all = append(all, noted)
	}
	return all, nil
}
