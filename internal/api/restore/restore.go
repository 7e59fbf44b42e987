// Package restore is the operator's side of a restore, which `tso restore` and the public package admin share. It holds what the
// operator states against the backup, against earlier restores, and against the old cluster. Start reading at Request.Run.
package restore

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// Request holds the flags of `tso restore`, in which the operator states what has happened since the backup.
type Request struct {
	Stopped     bool
	AdvancedTo  []string
	ClocksAhead bool
	DryRun      bool
	Drill       bool
	Overrule    bool
}

// Outcome is what the operator must be told of a restore.
type Outcome struct {
	Contents backup.Contents

	// These are set only if the restore amounts to an advance.
	After      Advances // What a restore of another backup of the old cluster must be given.
	Advice     string   // The same in words, on a line of its own.
	Unrecorded error    // Why no receipt holds a later restore to that.
}

// Run restores the backup in a file into a new cluster.
func (r Request) Run(ctx context.Context, client admin.Client, path string) (Outcome, error) {
	b, given, err := r.prepare(client, path)
	if err != nil {
		return Outcome{}, err
	}
	outcome := Outcome{Contents: backup.ContentsOf(b)}
	if r.Drill {
		b.Detach()
	}
	if err := checkStopped(ctx, client, b); err != nil {
		return Outcome{}, err
	}
	own, err := r.receiptFor(ctx, client, path, b, given)
	if err != nil {
		return Outcome{}, err
	}
	if own.At != 0 {
		outcome.After, outcome.Advice = own.After, adviceAfter(own.After, b)
	}
	if r.DryRun {
		return outcome, nil
	}
	err = whileStopped(ctx, client, b, func(ctx context.Context) error {
		if r.Overrule {
			if err := client.OverruleAll(ctx); err != nil {
				return err
			}
		}
		return client.Restore(ctx, backup.Encode(b), given.Any, r.ClocksAhead)
	})
	if err == nil && own.At != 0 {
		outcome.Unrecorded = own.save(receiptPath(path, b))
	}
	return outcome, err
}

// prepare reads a backup, and adds to it what is known to have happened since.
func (r Request) prepare(client admin.Client, path string) (_ *catalog.Backup, given Advances, _ error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, given, err
	}
	b, err := backup.Decode(file)
	if err != nil {
		return nil, given, fmt.Errorf("%s: %w", path, err)
	}
	if b.Version.Check() != nil { // The file is encoded again, without any field that this build does not know.
		return nil, given, fmt.Errorf("%s is of cluster version %d, which this build does not know; use a newer tso", path, b.Version)
	}
	given, err = r.stated(b)
	if err != nil {
		return nil, given, err
	}
	if refusal := b.Advance(given.Tenants); refusal != nil {
		return nil, given, refusal
	}
	revoked, err := ticket.RevocationsKeptWith(client.Credentials)
	b.RevokedKeys = append(b.RevokedKeys, revoked...)
	return b, given, err
}

// receiptFor returns this restore's receipt, which has no date unless the restore amounts to an advance. It fails if the
// restore does not cover an earlier one.
func (r Request) receiptFor(ctx context.Context, client admin.Client, path string, b *catalog.Backup, given Advances) (receipt, error) {
	if r.Drill {
		return receipt{}, nil
	}
	own := receipt{Format: receiptFormat, Revision: b.Revision, Taken: b.Time, Given: given.since(b.Time)}
	if b.Advances(given.Any) || len(own.Given.Tenants) > 0 {
		status, err := client.Summary(ctx, "")
		if err != nil {
			return own, err
		}
		own.Into, own.At = status.Store.Cluster, stamp.At(status.Store.Time)
		own.After = given.after(b, own.At)
	}
	return own, checkReceipt(receiptPath(path, b), own, r.DryRun)
}

func adviceAfter(after Advances, b *catalog.Backup) string {
	if after.Any == 0 {
		return fmt.Sprintf(advancedSomeByRestore, after)
	}
	return adviceAfterAdvance(after.Any, b.LeastOffset)
}

// oldestBackup is the greatest age that adviceAfterAdvance allows for, in a backup that is restored later.
const oldestBackup = 10 * 365 * 24 * 3600 * stamp.Second

// adviceAfterAdvance says what a restore that amounts to an advance means for any later restore of another backup.
// That one would add the old cluster's least offset and its backup's age to the value, and refuse a sum above stamp.Max.
func adviceAfterAdvance(after, leastOffset stamp.Timestamp) string {
	if leastOffset+oldestBackup > stamp.Max.Past(after) {
		return fmt.Sprintf(advancedPastTheLimit, after)
	}
	return fmt.Sprintf(advancedByRestore, after)
}

// stated returns the value of --advanced-to. It fails unless the operator gave that flag and, but for a drill,
// --old-cluster-stopped.
func (r Request) stated(b *catalog.Backup) (Advances, error) {
	if !r.Stopped && !r.Drill || strings.Join(r.AdvancedTo, "") == "" {
		return Advances{}, fmt.Errorf(assumptions, backup.ContentsOf(b), b.Peers, backup.ContentsOf(b).Taken, catalog.RestoreSlack/stamp.Second)
	}
	given, err := parseAdvances(r.AdvancedTo)
	if err == nil && len(given.Tenants) > 0 && given.Any != 0 && given.Any < b.Time { // As in 7,8=TIMESTAMP.
		err = fmt.Errorf("--advanced-to has %d, which is no timestamp since the backup; give each tenant its own TENANT=TIMESTAMP", given.Any)
	}
	return given, err
}

const assumptions = `nothing was restored. The backup holds %s.
A restore is safe only if all of this is so, and it will not guess:

  1. The old store %v and its servers have stopped, and will never start again.
     Say so with --old-cluster-stopped. To rehearse beside a cluster that is in use, give --drill instead.
  2. You know the furthest that any tenant was advanced, or created above, after %s.
     Give --advanced-to TENANT=TIMESTAMP for each, or say --advanced-to none. If you do not know which tenants,
     give --advanced-to TIMESTAMP, which sets every tenant ahead for good.
     An earlier restore that had --advanced-to is an advance too, even if it failed. If it was of another file,
     give the value that it printed; with --dry-run it prints one again. Any advance after it counts as well.
  3. The old store's clocks were never more than %d s ahead of the new store's.
     If they were, give as --advanced-to the timestamp that they would show now,
     had they never been stopped or set right, and add --old-clocks-ahead`

const advancedByRestore = `
this restore advances every tenant: if you ever restore another backup of the old cluster, give --advanced-to %d`

const advancedSomeByRestore = `
this restore advances some tenants: if you ever restore another backup of the old cluster, give --advanced-to %v`

const advancedPastTheLimit = `
this restore amounts to an advance to %d, which a restore of another backup of the old cluster may have to refuse:
no lower value is safe, so keep this file`
