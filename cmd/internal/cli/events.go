package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
)

func init() {
	cmd := &cobra.Command{
		Use:   "events",
		Short: "Show who did what: commands, the balancer's moves, and failovers",
		Long: fmt.Sprintf(`Events prints the cluster's recent history, oldest first. The store keeps the latest %d
events of each kind, through changes of leader and restarts.

  command    an operator's command, with the name in its certificate, and its result
  denied     a call that the caller's role does not allow
  failover   a server failed, or the store restarted
  move       tenants or a group moved, who asked for that, and why
  standby    the balancer changed a group's standbys, and why
  server     a server registered or left`, catalog.MaxEvents),
		Example: `  tso events
  tso events --kind command,denied
  tso events --tenant 42
  tso events --json | jq '.events[] | select(.result == "refused")'`,
	}
	subject := subjectFlags(cmd, "tenant", "group", "server")
	kinds := new([]string)
	wordsFlag(cmd.Flags(), kinds, "kind", "only these `KINDS`, with commas between")
	// --all keeps like events apart; there is nothing to measure. It is off because one failure can then fill the
	// screen. Turn it on to follow single events. journal/decisions/activity.md describes the history.
	all := cmd.Flags().Bool("all", false, "print every event on a line of its own, as --json does")
	root.AddCommand(read(cmd, func(ctx context.Context, store admin.Client, _ []string) (result, error) {
		for _, kind := range *kinds {
			if !slices.Contains(catalog.EventKinds[:], kind) {
				return result{}, fmt.Errorf("--kind is %q; it takes %s", kind, strings.Join(catalog.EventKinds[:], ", "))
			}
		}
		if err := respell(ctx, store, subject); err != nil {
			return result{}, err
		}
		activity, err := store.Activity(ctx, *subject)
		events := report.OfKinds(activity.Events, *kinds...)
		runs := report.Runs(events, !*all && len(*kinds) == 0)
		slices.Reverse(events)
		slices.Reverse(runs)
		if !*all {
			runs = runs[max(len(runs)-report.MaxLines, 0):]
		}
		text := report.Table("events", runs)
		if len(runs) < len(events) {
			text += fmt.Sprintf("\nThere are %d events; --all lists each, and --kind narrows them.", len(events))
		}
		return result{text, map[string]any{"events": events}}, err
	}))
}
