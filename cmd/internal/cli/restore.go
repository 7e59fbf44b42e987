package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/api/backup"
	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// restoration holds the flags of `tso restore`, in which the operator states what has happened since the backup.
type restoration struct {
	stopped     bool
	advancedTo  []string
	clocksAhead bool
	dryRun      bool
	drill       bool
	overrule    bool
}

func init() {
	var r restoration
	cmd := &cobra.Command{
		Use:   "restore FILE [--old-cluster-stopped --advanced-to none|TIMESTAMP|TENANT=TIMESTAMP]",
		Short: "Make a new cluster the successor of a lost one",
		Long: `Restore takes the place of tso init. Start a new store on empty disks, and its
servers, at any addresses; then restore a backup into it. Every tenant continues
above anything that the old cluster can have issued, however long it served on.
It takes at least 15 s, in which the clock passes those timestamps.

Two things cannot be learned from a backup, so you must state them. Run it
without them to see what the file holds, and what is assumed.

The new members then keep calling the old members' addresses, so that the old store
waits for an operator if it starts again within their reach. To rehearse, give --drill.`,
		Example: `  tso restore tso.backup
  tso restore tso.backup --store A,B,C,D --old-cluster-stopped --advanced-to none
  tso restore tso.backup --store A,B,C,D --old-cluster-stopped --advanced-to 42=471600000000000000
  tso restore tso.backup --store A,B,C,D --drill --advanced-to none`,
	}
	// No restore runs without --old-cluster-stopped; there is nothing to measure. It is off so that the operator must
	// say it: the oracle cannot tell a stopped cluster from one that is cut off, and two would issue duplicates. Give
	// it once you have checked. See journal/decisions/restore.md.
	cmd.Flags().BoolVar(&r.stopped, "old-cluster-stopped", false, "you vouch that all of the old cluster has stopped, and will never start again")
	cmd.Flags().StringArrayVar(&r.advancedTo, "advanced-to", nil,
		"the `TARGETS` of \"tenant advance\" and \"tenant create --above\" since the backup: TENANT=TIMESTAMP,..., or the highest for every tenant, or \"none\"")
	// A drill restores beside the live cluster, and does not halt it; there is nothing to measure. It is off because the
	// result repeats that cluster's timestamps. Turn it on only to rehearse. See journal/decisions/successor-witness.md.
	cmd.Flags().BoolVar(&r.drill, "drill", false, "rehearse while the backup's cluster runs on; no database may ever use the result")
	cmd.MarkFlagsMutuallyExclusive("drill", "old-cluster-stopped")
	// --old-clocks-ahead spares the wait until real time reaches the backup's date; the gain was not measured. It is
	// off because the file looks the same if the new clocks are slow, and then timestamps would go back. Turn it on
	// once you know that the old clocks were the wrong ones. See journal/bugs/future-backup.md.
	cmd.Flags().BoolVar(&r.clocksAhead, "old-clocks-ahead", false, "accept a backup from the future; --advanced-to must cover what the old clocks would show now")
	// A dry run finds a bad file or a live old cluster beforehand; there is nothing to measure. It is off because it
	// restores nothing. Turn it on to rehearse. journal/decisions/operator-code.md says why it was kept.
	cmd.Flags().BoolVar(&r.dryRun, "dry-run", false, "check the file and look for the old cluster, but change nothing")
	cmd.Flags().BoolVar(&r.overrule, "overrule", false, overruleUsage)
	root.AddCommand(operate(cmd, func(ctx context.Context, store admin.Client, args []string) (result, error) {
		return r.run(ctx, store, args[0], cmd.ErrOrStderr())
	}))
}

func (r restoration) run(ctx context.Context, client admin.Client, path string, warnings io.Writer) (result, error) {
	b, given, err := r.prepare(client, path)
	if err != nil {
		return result{}, err
	}
	report, summary := contentsJSON(b), contents(b)
	if r.drill {
		b.Detach()
	}
	if err := checkStopped(ctx, client, b); err != nil {
		return result{}, err
	}
	own, err := r.receiptFor(ctx, client, path, b, given)
	if err != nil {
		return result{}, err
	}
	if own.At != 0 {
		report["advanced_to"] = own.After.String()
		summary += adviceAfter(own.After, b)
	}
	if r.dryRun {
		report["dry_run"] = true
		return result{"dry run: nothing has changed\nwould have restored " + summary, report}, nil
	}
	err = whileStopped(ctx, client, b, func(ctx context.Context) error {
		if r.overrule {
			if err := client.OverruleAll(ctx); err != nil {
				return err
			}
		}
		return client.Restore(ctx, backup.Encode(b), given.Any, r.clocksAhead)
	})
	if err == nil && own.At != 0 {
		if err := own.save(receiptPath(path, b)); err != nil {
			fmt.Fprintf(warnings, "The restore is done, but a later one will not be checked against it: %v\n", err)
		}
	}
	if r.drill {
		return result{fmt.Sprintf(drilled, summary), report}, err
	}
	return result{fmt.Sprintf(restored, summary), report}, err
}

// prepare reads a backup, and adds to it what is known to have happened since.
func (r restoration) prepare(client admin.Client, path string) (_ *catalog.Backup, given advances, _ error) {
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
func (r restoration) receiptFor(ctx context.Context, client admin.Client, path string, b *catalog.Backup, given advances) (receipt, error) {
	if r.drill {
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
	return own, checkReceipt(receiptPath(path, b), own, r.dryRun)
}

func adviceAfter(after advances, b *catalog.Backup) string {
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
func (r restoration) stated(b *catalog.Backup) (advances, error) {
	if !r.stopped && !r.drill || strings.Join(r.advancedTo, "") == "" {
		return advances{}, fmt.Errorf(assumptions, contents(b), b.Peers, taken(b), catalog.RestoreSlack/stamp.Second)
	}
	given, err := parseAdvances(r.advancedTo)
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

const drilled = `restored %s
this is a drill: the cluster repeats the timestamps of the one that was backed up, so let no database use it`

const advancedPastTheLimit = `
this restore amounts to an advance to %d, which a restore of another backup of the old cluster may have to refuse:
no lower value is safe, so keep this file`

const restored = `restored %s
next:
  - make again any tenant created since; it will continue above its past
  - delete again any tenant deleted since
  - revoke again any key revoked since, unless it is in your revoked.crt or the members'
  - restart clients, which refuse a cluster with a new ID
  - take a backup of this cluster
  - destroy the old members' disks, and then run tso member forget-replaced; until then this cluster keeps the stopped
    store from starting again. If this was only a rehearsal, run it now`
