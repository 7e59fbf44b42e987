package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/api/restore"
)

func init() {
	var r restore.Request
	cmd := &cobra.Command{
		Use:   "restore FILE [--old-cluster-stopped --advanced-to none|TIMESTAMP|TENANT=TIMESTAMP]",
		Short: "Make a new cluster the successor of a lost one",
		Long: `Restore takes the place of tso init. Start a new store on empty disks, and its
servers, at any addresses; then restore a backup into it. Every tenant continues
above anything that the old cluster can have issued, however long it served on.
It takes at least 15 s, in which the clock passes those timestamps.

Two things cannot be learned from a backup, so you must state them. Run it
without them to see what the file holds, and what is assumed.

It looks for the old cluster throughout. If it finds that, or cannot tell what answers
at an old address, it restores nothing. Nor does it if this command ends during the wait.

The new members then keep calling the old members' addresses, so that the old store
waits for an operator if it starts again within their reach. To rehearse, give --drill.

A cell serves no tenant until every other cell has said which have moved since the
backup. If the backup is older than "tso cell add", run that on the new store first.`,
		Example: `  tso restore tso.backup
  tso restore tso.backup --store A,B,C,D --old-cluster-stopped --advanced-to none
  tso restore tso.backup --store A,B,C,D --old-cluster-stopped --advanced-to 42=471600000000000000
  tso restore tso.backup --store A,B,C,D --drill --advanced-to none`,
	}
	// No restore runs without --old-cluster-stopped; there is nothing to measure. It is off so that the operator must
	// say it: the oracle cannot tell a stopped cluster from one that is cut off, and two would issue duplicates. Give
	// it once you have checked. See journal/decisions/restore.md.
	cmd.Flags().BoolVar(&r.Stopped, "old-cluster-stopped", false, "you vouch that all of the old cluster has stopped, and will never start again")
	cmd.Flags().StringArrayVar(&r.AdvancedTo, "advanced-to", nil,
		"the `TARGETS` of \"tenant advance\" and \"tenant create --above\" since the backup: TENANT=TIMESTAMP,..., or the highest for every tenant, or \"none\"")
	// A drill restores beside the live cluster, and does not halt it; there is nothing to measure. It is off because the
	// result repeats that cluster's timestamps. Turn it on only to rehearse. See journal/decisions/successor-witness.md.
	cmd.Flags().BoolVar(&r.Drill, "drill", false, "rehearse while the backup's cluster runs on; no database may ever use the result")
	cmd.MarkFlagsMutuallyExclusive("drill", "old-cluster-stopped")
	// --old-clocks-ahead spares the wait until real time reaches the backup's date; the gain was not measured. It is
	// off because the file looks the same if the new clocks are slow, and then timestamps would go back. Turn it on
	// once you know that the old clocks were the wrong ones. See journal/bugs/future-backup.md.
	cmd.Flags().BoolVar(&r.ClocksAhead, "old-clocks-ahead", false, "accept a backup from the future; --advanced-to must cover what the old clocks would show now")
	// A dry run finds a bad file or a live old cluster beforehand; there is nothing to measure. It is off because it
	// restores nothing. Turn it on to rehearse. journal/decisions/operator-code.md says why it was kept.
	cmd.Flags().BoolVar(&r.DryRun, "dry-run", false, "check the file and look for the old cluster, but change nothing")
	// --force allows a target near the year 2187; there is nothing to measure. It is off because such a number is usually
	// a time in nanoseconds. Turn it on if a tenant was advanced so far. See journal/bugs/undecided-look.md.
	cmd.Flags().BoolVar(&r.Force, "force", false, "accept a target of --advanced-to that looks like a Unix time")
	cmd.Flags().StringArrayVar(&r.Gone, "gone", nil,
		"`ADDRESSES` and IDs of clusters that a refusal has named: you vouch that nothing there can serve these tenants again")
	cmd.Flags().BoolVar(&r.Overrule, "overrule", false, overruleUsage)
	root.AddCommand(operate(cmd, func(ctx context.Context, store admin.Client, args []string) (result, error) {
		outcome, err := r.Run(ctx, store, args[0])
		if outcome.Unrecorded != nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "The restore is done, but a later one will not be checked against it: %v\n", outcome.Unrecorded)
		}
		return describeRestore(r, outcome), err
	}))
}

func describeRestore(r restore.Request, outcome restore.Outcome) result {
	report, summary := contentsJSON(outcome.Contents), outcome.Contents.String()+outcome.Advice
	if outcome.Advice != "" {
		report["advice"] = strings.TrimSpace(outcome.Advice)
	}
	if after := outcome.After.String(); after != "" {
		report["advanced_to"] = after
	}
	switch {
	case r.DryRun:
		report["dry_run"] = true
		return result{"dry run: nothing has changed\nwould have restored " + summary, report}
	case r.Drill:
		return result{fmt.Sprintf(drilled, summary), report}
	}
	return result{fmt.Sprintf(restored, summary), report}
}

const drilled = `restored %s
this is a drill: the cluster repeats the timestamps of the one that was backed up, so let no database use it
it serves only callers that are given its ID, which ` + "`tso status`" + ` prints`

const restored = `restored %s
next:
  - make again any tenant created since; it will continue above its past
  - delete again any tenant deleted since
  - revoke again any key revoked since, unless it is in your revoked.crt or the members'
  - restart clients that name the old cluster's ID, or are of release 0.3.0; the others follow if they can find this store
  - take a backup of this cluster
  - destroy the old members' disks, and then run tso member forget-replaced; until then this cluster halts the old
    store whenever it can reach it. If this was only a rehearsal, run it now`
