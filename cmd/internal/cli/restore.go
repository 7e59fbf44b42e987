package cli

import (
	"context"
	"fmt"
	"os"
	"strconv"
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
	advancedTo  string
	clocksAhead bool
	dryRun      bool
	overrule    bool
}

func init() {
	var r restoration
	cmd := &cobra.Command{
		Use:   "restore FILE [--old-cluster-stopped --advanced-to none|TIMESTAMP]",
		Short: "Make a new cluster the successor of a lost one",
		Long: `Restore takes the place of tso init. Start a new store on empty disks, and its
servers, at any addresses; then restore a backup into it. Every tenant continues
above anything that the old cluster can have issued, however long it served on.
It takes at least 15 s, in which the clock passes those timestamps.

Two things cannot be learned from a backup, so you must state them. Run it
without them to see what the file holds, and what is assumed.`,
		Example: `  tso restore tso.backup
  tso restore tso.backup --store A,B,C,D --old-cluster-stopped --advanced-to none`,
	}
	// No restore runs without --old-cluster-stopped; there is nothing to measure. It is off so that the operator must
	// say it: the oracle cannot tell a stopped cluster from one that is cut off, and two would issue duplicates. Give
	// it once you have checked. See journal/decisions/restore.md.
	cmd.Flags().BoolVar(&r.stopped, "old-cluster-stopped", false, "you vouch that all of the old cluster has stopped, and will never start again")
	cmd.Flags().StringVar(&r.advancedTo, "advanced-to", "", `the highest "tenant advance --to" or "tenant create --above" since the backup, or "none"`)
	// --old-clocks-ahead spares the wait until real time reaches the backup's date; the gain was not measured. It is
	// off because the file looks the same if the new clocks are slow, and then timestamps would go back. Turn it on
	// once you know that the old clocks were the wrong ones. See journal/bugs/future-backup.md.
	cmd.Flags().BoolVar(&r.clocksAhead, "old-clocks-ahead", false, "accept a backup from the future; --advanced-to must cover what the old clocks would show now")
	// A dry run finds a bad file or a live old cluster beforehand; there is nothing to measure. It is off because it
	// restores nothing. Turn it on to rehearse. journal/decisions/operator-code.md says why it was kept.
	cmd.Flags().BoolVar(&r.dryRun, "dry-run", false, "check the file and look for the old cluster, but change nothing")
	cmd.Flags().BoolVar(&r.overrule, "overrule", false, overruleUsage)
	root.AddCommand(operate(cmd, func(ctx context.Context, store admin.Client, args []string) (result, error) {
		return r.run(ctx, store, args[0])
	}))
}

func (r restoration) run(ctx context.Context, client admin.Client, path string) (result, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return result{}, err
	}
	b, err := backup.Decode(file)
	if err != nil {
		return result{}, fmt.Errorf("%s: %w", path, err)
	}
	if b.Version.Check() != nil { // The file is encoded again below, without any field that this build does not know.
		return result{}, fmt.Errorf("%s is of cluster version %d, which this build does not know; use a newer tso", path, b.Version)
	}
	advancedTo, err := r.stated(b)
	if err != nil {
		return result{}, err
	}
	if survivors := client.Survivors(ctx, b); len(survivors) > 0 {
		return result{}, fmt.Errorf("the old cluster is still running, at %s; two clusters would issue the same timestamps\n"+
			"stop all of it for good, then retry", strings.Join(survivors, ", "))
	}
	revoked, err := ticket.RevocationsKeptWith(client.Credentials)
	if err != nil {
		return result{}, err
	}
	b.RevokedKeys = append(b.RevokedKeys, revoked...) // Some may have been revoked after the backup was taken.
	report, advance := contentsJSON(b), ""
	if b.Advances(advancedTo) {
		status, err := client.Summary(ctx, "")
		if err != nil {
			return result{}, err
		}
		after := b.AdvancedToAfter(advancedTo, stamp.At(status.Store.Time))
		report["advanced_to"], advance = strconv.FormatUint(uint64(after), 10), adviceAfterAdvance(after, b.LeastOffset)
	}
	if r.dryRun {
		report["dry_run"] = true
		return result{"dry run: nothing has changed\nwould have restored " + contents(b) + advance, report}, nil
	}
	if r.overrule {
		if err := client.OverruleAll(ctx); err != nil {
			return result{}, err
		}
	}
	return result{fmt.Sprintf(restored, contents(b)+advance), report}, client.Restore(ctx, backup.Encode(b), advancedTo, r.clocksAhead)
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

// stated returns the value of --advanced-to. It fails unless the operator gave both that flag and
// --old-cluster-stopped.
func (r restoration) stated(b *catalog.Backup) (stamp.Timestamp, error) {
	switch {
	case !r.stopped || r.advancedTo == "":
		return 0, fmt.Errorf(assumptions, contents(b), b.Peers, taken(b), catalog.RestoreSlack/stamp.Second)
	case r.advancedTo == "none":
		return 0, nil
	}
	to, err := strconv.ParseUint(r.advancedTo, 10, 64)
	if err != nil {
		return 0, fmt.Errorf(`--advanced-to is %q; it takes a timestamp in decimal, or "none"`, r.advancedTo)
	}
	if stamp.Timestamp(to) > stamp.Max {
		return 0, fmt.Errorf("--advanced-to is %d, and the limit is %d\nif a restore printed it, a lower value could send timestamps back: "+
			"restore that one's file again, as docs/recovery.md says, or a backup of the cluster that it made", to, stamp.Max)
	}
	return stamp.Timestamp(to), nil
}

const assumptions = `nothing was restored. The backup holds %s.
A restore is safe only if all of this is so, and it will not guess:

  1. The old store %v and its servers have stopped, and will never start again.
     Say so with --old-cluster-stopped.
  2. You know the furthest that any tenant was advanced, or created above, after %s.
     Give it with --advanced-to TIMESTAMP, which advances every tenant, or say --advanced-to none.
     An earlier restore that had --advanced-to is an advance too, even if it failed. If it was of another file,
     give the value that it printed; with --dry-run it prints one again. Any advance after it counts as well.
  3. The old store's clocks were never more than %d s ahead of the new store's.
     If they were, give as --advanced-to the timestamp that they would show now,
     had they never been stopped or set right, and add --old-clocks-ahead`

const advancedByRestore = `
this restore advances every tenant: if you ever restore another backup of the old cluster, give --advanced-to %d`

const advancedPastTheLimit = `
this restore amounts to an advance to %d, which a restore of another backup of the old cluster may have to refuse:
no lower value is safe, so keep this file`

const restored = `restored %s
next:
  - make again any tenant created since; it will continue above its past
  - delete again any tenant deleted since
  - revoke again any key revoked since, unless it is in your revoked.crt or the members'
  - restart clients, which refuse a cluster with a new ID
  - take a backup of this cluster`
