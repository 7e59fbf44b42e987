package restore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/ledgerline/tso/internal/base/codec"
	"github.com/ledgerline/tso/internal/base/durable"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

const receiptFormat = 1

// receipt records the last restore that amounted to an advance. No backup of the old cluster can know of it, and the operator
// may forget it. So it is kept beside the backups, and a later restore that does not cover it is refused.
type receipt struct {
	Format   int             `cbor:"1,keyasint"`
	Into     string          `cbor:"2,keyasint"` // The ID of the cluster that the restore made.
	At       stamp.Timestamp `cbor:"3,keyasint"`
	Revision ids.Revision    `cbor:"4,keyasint"` // With Taken, it identifies the backup.
	Taken    stamp.Timestamp `cbor:"5,keyasint"`
	Given    Advances        `cbor:"6,keyasint"` // What a restore of the same backup must cover.
	After    Advances        `cbor:"7,keyasint"` // What a restore of another must.
}

func receiptPath(file string, b *catalog.Backup) string {
	return filepath.Join(filepath.Dir(file), ".tso-restored-"+b.Cluster.Hex())
}

// save writes the receipt, unless the restore was only a repeat: what the first printed must stay enough.
func (r receipt) save(path string) error {
	if earlier, err := readReceipt(path); err != nil || earlier.Into == r.Into {
		return err
	}
	return durable.WriteFile(path, codec.Encode(r), 0o644)
}

// readReceipt returns the zero receipt if there is no file.
func readReceipt(path string) (r receipt, _ error) {
	file, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return r, nil
	}
	if err != nil {
		return r, err
	}
	if err := codec.Decode(file, &r); err != nil || r.Format != receiptFormat {
		return r, fmt.Errorf("%s records an earlier restore, but is damaged or of another release's format; "+
			"see that --advanced-to covers that restore, as docs/recovery.md says, and delete the file", path)
	}
	return r, nil
}

// checkReceipt returns an error if the receipt at path, if any, shows that the next restore would send timestamps back.
func checkReceipt(path string, next receipt, dryRun bool) error {
	earlier, err := readReceipt(path)
	if err != nil {
		return err
	}
	need := earlier.unmetBy(next, dryRun)
	if need == "" {
		return nil
	}
	return fmt.Errorf("nothing was restored: the restore into cluster %s, at %s, was itself an advance, and timestamps would go back\n"+
		"give --advanced-to %s; or if that cluster never served a database, delete %s", earlier.Into, earlier.At.Time().UTC().Format(time.RFC3339), need, path)
}

// unmetBy says what the next restore must be given as --advanced-to, or returns "" if it has been.
func (r receipt) unmetBy(next receipt, dryRun bool) string {
	same, fromTheFuture := r.Revision == next.Revision && r.Taken == next.Taken, r.Taken > r.At+catalog.RestoreSlack
	repeat := next.Into == r.Into || dryRun // A dry run of the earlier command is how to learn what that one printed.
	switch {
	case same && fromTheFuture && !repeat && next.Given.Any <= r.Given.Any:
		return r.Given.String() + ", plus the time since then"
	case same && !next.Given.covers(r.Given):
		return r.Given.String()
	case !same && !next.Given.covers(r.After):
		return r.After.String()
	}
	return ""
}
