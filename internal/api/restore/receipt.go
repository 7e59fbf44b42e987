package restore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/durable"
	"github.com/ledgerline/tso/internal/base/entropy"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/statedir"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
)

const (
	receiptFormat = 1
	// receiptPrefix and the old cluster's ID name the receipt of the latest restore that took effect, which is the only one that
	// release 0.2.0 reads. Every other has a random part and otherSuffix too. No command overwrites another's receipt.
	receiptPrefix = ".tso-restored-"
	otherSuffix   = ".receipt"
)

// receipt records a restore. No backup of the old cluster can know of it, and the operator may forget it. So it is kept beside
// the backup, and a later restore that does not cover it is refused.
type receipt struct {
	Format int             `cbor:"1,keyasint"`
	Into   string          `cbor:"2,keyasint"` // The ID of the cluster that the restore made. All zeros if that was not yet known.
	At     stamp.Timestamp `cbor:"3,keyasint"`

	// Release 0.2.0 has only these, in place of Leads.
	Revision ids.Revision    `cbor:"4,keyasint"` // With Taken, it identifies the backup.
	Taken    stamp.Timestamp `cbor:"5,keyasint"`
	Given    Advances        `cbor:"6,keyasint"` // What a restore of the same backup must cover.
	After    Advances        `cbor:"7,keyasint"` // What a restore of another must.

	Leads   *catalog.Leads  `cbor:"8,keyasint,omitempty"`
	Lineage []ids.ClusterID `cbor:"9,keyasint,omitempty"`  // The clusters that had the same tenants before.
	Members []ids.Address   `cbor:"10,keyasint,omitempty"` // Of Into.
	Pending bool            `cbor:"11,keyasint,omitempty"` // The command did not see the restore take effect.
}

func (p plan) receipt(into string) receipt {
	return receipt{
		Format: receiptFormat, Into: into, At: p.now, Revision: p.file.Revision, Taken: p.file.Time, Given: p.givenFromDate(), After: p.after(),
		Leads: &p.leads, Lineage: p.file.Ancestry(),
	}
}

// givenFromDate returns the value that gives the plan's offsets in release 0.2.0, which counts every advance from the file's date.
func (p plan) givenFromDate() Advances {
	_, given := p.given.split(p.file.CompleteUntil())
	doubt := p.file.Time - p.file.CompleteUntil()
	if given.Any != 0 {
		given.Any += doubt
	}
	for tenant := range given.Tenants {
		given.Tenants[tenant] += doubt
	}
	return given
}

// readReceipt reads the receipt at a path.
func readReceipt(path string) (r receipt, _ error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return r, err
	}
	if err := codec.Decode(file, &r); err != nil || r.Format != receiptFormat {
		return receipt{}, fmt.Errorf("%s records an earlier restore, but is damaged or of another release's format; "+
			"see that --advanced-to covers that restore, as docs/recovery.md says, and delete the file", path)
	}
	return r, nil
}

// filed is a receipt that has been found, or why it cannot be read.
type filed struct {
	receipt
	path string
	of   ids.ClusterID // By the file's name.
	err  error
}

// clusters returns all that a receipt shows to have had the same tenants.
func (f filed) clusters() []ids.ClusterID {
	if into, _ := ids.ParseCluster(f.Into); into != 0 {
		return append([]ids.ClusterID{f.of, into}, f.Lineage...)
	}
	return append([]ids.ClusterID{f.of}, f.Lineage...)
}

// evidence returns what the receipt demands of a plan.
func (f filed) evidence(p plan) evidence {
	leads := f.leadsFor(p.file)
	leads.Groups = leads.Groups.Past(p.now.Past(f.At) / 2)
	return evidence{
		leads:  leads,
		what:   fmt.Sprintf("the restore into cluster %s, at %s, was itself an advance", f.Into, dateOf(f.At)),
		unless: fmt.Sprintf("if cluster %s never served a database, delete %s", f.Into, f.path),
	}
}

// leadsFor returns the leads that the restore gave. For a receipt of release 0.2.0 they follow from the backup that is at hand.
func (f filed) leadsFor(b *catalog.Backup) catalog.Leads {
	switch {
	case f.Leads != nil:
		return *f.Leads
	case b.Cluster != f.of && b.Time > f.At:
		return catalog.Leads{} // The backup's cluster came later, and has those leads. After would overstate them.
	case b.Cluster == f.of && b.Revision == f.Revision && b.Time == f.Taken:
		same := *b
		same.InDoubtSince = 0
		if earlier, err := newPlan(&same, f.Given, f.At); err == nil {
			return earlier.leads
		}
	}
	latest := f.At + catalog.RestoreSlack
	leads := catalog.Leads{Least: f.After.Any.Past(latest), Tenants: map[ids.TenantID]stamp.Timestamp{}}
	for tenant, to := range f.After.Tenants {
		leads.Tenants[tenant] = to.Past(latest)
	}
	return leads
}

// receiptDirs returns where a backup's receipts are: beside the file, beside its name if that is a symbolic link, and among this
// machine's notes. Those are for a backup that comes from a pipe, or is copied without its receipts.
func receiptDirs(backup string, notes Notes) (dirs []string) {
	if info, err := os.Stat(backup); err == nil && info.Mode().IsRegular() {
		typed, _ := filepath.Split(backup) // Dir would cancel ".." against a name that may be a link.
		if file, err := filepath.EvalSymlinks(backup); err == nil {
			dirs = append(dirs, filepath.Dir(file))
		}
		if dir, err := filepath.EvalSymlinks(typed + "."); err == nil {
			dirs = append(dirs, dir)
		}
	}
	if notes != "" {
		_ = statedir.Make(string(notes)) // If it cannot be made, it has no receipts, and the restore says that it left none.
		dirs = append(dirs, string(notes))
	}
	return slices.Compact(dirs)
}

// receiptsIn reads all the receipts in a directory.
func receiptsIn(dir string) (found []filed, _ error) {
	entries, err := os.ReadDir(dir)
	if err != nil && !isAbsent(err) {
		return nil, fmt.Errorf("nothing was restored, since the receipts of earlier restores cannot be looked for: %w", err)
	}
	for _, entry := range entries {
		name := entry.Name()
		if !strings.HasPrefix(name, receiptPrefix) {
			continue
		}
		id, suffix, _ := strings.Cut(strings.TrimPrefix(name, receiptPrefix), ".")
		f := filed{path: filepath.Join(dir, name)}
		f.of, _ = ids.ParseCluster(id)
		f.receipt, f.err = readReceipt(f.path)
		unfinished := f.err != nil && suffix != "" && !strings.HasSuffix(name, otherSuffix) // A write that was cut short.
		if !unfinished && !errors.Is(f.err, fs.ErrNotExist) {
			found = append(found, f)
		}
	}
	return found, nil
}

// findReceipts returns the receipts of all the clusters that have had a backup's tenants, before or since.
func findReceipts(dirs []string, b *catalog.Backup) (related []filed, _ error) {
	var rest []filed
	for _, dir := range dirs {
		found, err := receiptsIn(dir)
		if err != nil {
			return nil, err
		}
		rest = append(rest, found...)
	}
	for clusters := b.Ancestry(); len(clusters) > 0; clusters = clusters[1:] {
		for i := len(rest) - 1; i >= 0; i-- {
			f := rest[i]
			if !slices.Contains(f.clusters(), clusters[0]) {
				continue
			}
			if f.err != nil {
				return nil, f.err
			}
			related, clusters, rest = append(related, f), append(clusters, f.clusters()...), slices.Delete(rest, i, i+1)
		}
	}
	return related, nil
}

// withoutCalledOff leaves out the receipts of restores that never took effect: their cluster is still empty, or took another restore.
func withoutCalledOff(all []filed, empty report.Status) []filed {
	return slices.DeleteFunc(slices.Clone(all), func(f filed) bool {
		into, _ := ids.ParseCluster(f.Into)
		tookAnother := slices.ContainsFunc(all, func(other filed) bool { return other.Into == f.Into && !other.Pending })
		return f.Pending && into != 0 && (tookAnother || f.Into == empty.Store.Cluster && !empty.Unconfirmed)
	})
}

// confirm records that a cluster's restore took effect, if all its receipts are pending. It keeps their leads, since the repeat
// that has seen the effect may name fewer advances.
func confirm(receipts []filed) (err error) {
	if slices.ContainsFunc(receipts, func(f filed) bool { return !f.Pending }) {
		return nil
	}
	for _, f := range receipts {
		f.Pending = false
		err = errors.Join(err, durable.WriteFile(f.path, codec.Encode(f.receipt), 0o644))
	}
	return err
}

// draft is the receipt of a restore that is under way. It is written first, since a command that fails may still take effect.
type draft struct {
	path   string
	latest string // The name that it takes once the restore has taken effect.
}

func newDraft(dir string, b *catalog.Backup) *draft {
	latest := filepath.Join(dir, receiptPrefix+b.Cluster.Hex())
	return &draft{path: otherName(latest), latest: latest}
}

func otherName(latest string) string {
	return fmt.Sprintf("%s.%016x%s", latest, entropy.Uint64(), otherSuffix)
}

func (d *draft) write(r receipt) error {
	if err := durable.WriteFile(d.path, codec.Encode(r), 0o644); err != nil || r.Pending {
		return err
	}
	// The receipt counts under either name, so any of these steps may fail. A link, unlike a rename, replaces nothing.
	_ = os.Rename(d.latest, otherName(d.latest))
	if os.Link(d.path, d.latest) == nil {
		_ = os.Remove(d.path)
	}
	return nil
}

// withdraw takes back the receipt of a restore that was refused. If that fails, a later restore is only asked for too much.
func (d *draft) withdraw() { _ = os.Remove(d.path) }
