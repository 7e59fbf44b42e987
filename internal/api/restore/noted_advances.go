package restore

import (
	"fmt"
	"os"
	"slices"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/entropy"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
)

const (
	advanceFormat = 1
	advancePrefix = "advance-"
)

// advanceNote records an advance, or a creation above a value. Each has a file of its own, so that commands need no lock.
type advanceNote struct {
	Format   int             `cbor:"1,keyasint"`
	Clusters []string        `cbor:"2,keyasint"` // The one that was asked, and those that had its tenants before.
	Tenants  []ids.TenantID  `cbor:"3,keyasint"`
	To       stamp.Timestamp `cbor:"4,keyasint"`
	At       stamp.Timestamp `cbor:"5,keyasint"` // By the store's clocks, before the command was sent.
}

// NoteAdvance records an advance that is about to be sent, since one whose command dies may still take effect. Call withdraw if the
// store refuses it.
func (n Notes) NoteAdvance(store report.Store, tenants []ids.TenantID, to stamp.Timestamp) (withdraw func()) {
	note := advanceNote{advanceFormat, append([]string{store.Cluster}, store.Ancestry...), tenants, to, stamp.At(store.Time)}
	if catalog.LeadOfLimit(to, note.At) == 0 { // Every restore starts above it.
		return func() {}
	}
	name := fmt.Sprintf("%s%s-%016x", advancePrefix, store.Cluster, entropy.Uint64())
	n.write(name, codec.Encode(note))
	return func() { _ = os.Remove(n.path(name)) }
}

// advances returns the evidence of the noted advances that a plan does not cover.
func (n Notes) advances(p plan) (all []evidence, _ error) {
	names, err := n.named(advancePrefix, "")
	if err != nil {
		return nil, err
	}
	ancestry := report.List(p.file.Ancestry(), ids.ClusterID.Hex)
	for _, name := range names {
		var note advanceNote
		data, err := os.ReadFile(n.path(name))
		switch {
		case isAbsent(err): // It has just been withdrawn.
		case err != nil || codec.Decode(data, &note) != nil || note.Format != advanceFormat:
			return nil, fmt.Errorf("nothing was restored: %s records an advance, but cannot be read; see that --advanced-to covers it, and delete the file", n.path(name))
		case slices.ContainsFunc(note.Clusters, func(id string) bool { return slices.Contains(ancestry, id) }):
			all = append(all, note.evidence(p, n.path(name)))
		}
	}
	return all, nil
}

// evidence demands the note's target for each tenant that the plan does not give the lead which the advance gave it. A backup from
// after the advance has that lead, even if it is in doubt since long before.
func (note advanceNote) evidence(p plan, path string) evidence {
	lead := catalog.LeadOfLimit(note.To, note.At)
	lacking := map[ids.TenantID]stamp.Timestamp{}
	for _, tenant := range note.Tenants {
		if p.leads.Of(tenant) < lead {
			lacking[tenant] = p.file.OffsetFor(note.To)
		}
	}
	return evidence{
		leads:  catalog.Leads{Tenants: lacking},
		what:   fmt.Sprintf("this machine has a note that %s was to go above %d, at %s", report.Some("tenant", note.Tenants), note.To, dateOf(note.At)),
		unless: fmt.Sprintf("if that never took effect, or no database will use those IDs again, delete %s", path),
	}
}
