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

// shownEvents is how many events `tso events` prints for a person, unless it is given --all.
const shownEvents = 50

func init() {
	cmd := &cobra.Command{
		Use:   "events",
		Short: "Show who did what: commands, the balancer's moves, and failovers",
		Long: fmt.Sprintf(`Events prints the cluster's recent history, oldest first. The store keeps the latest %d
events of each kind, through changes of leader and restarts.

  command    an operator's command, with the name in its certificate, and its result
  denied     an attempt at a command by someone who is not an operator
  failover   a server failed, or the store restarted
  move       tenants or a group moved, who asked for that, and why
  standby    the balancer changed a group's standbys, and why
  server     a server registered or left`, catalog.MaxEvents),
		Example: `  tso events
  tso events --kind command,denied
  tso events --tenant 42
  tso events --json | jq '.events[] | select(.result == "refused")'`,
		Args: cobra.NoArgs,
	}
	subject := subjectFlags(cmd, "tenant", "group", "server")
	kinds := cmd.Flags().StringSlice("kind", nil, "only these `KINDS`, with commas between")
	completeFlag(cmd, "kind", cobra.FixedCompletions(catalog.EventKinds[:], cobra.ShellCompDirectiveNoFileComp))
	all := cmd.Flags().Bool("all", false, fmt.Sprintf("print every event, as --json does, and not only the latest %d", shownEvents))
	root.AddCommand(operate(cmd, func(ctx context.Context, store admin.Client, _ []string) (result, error) {
		for _, kind := range *kinds {
			if !slices.Contains(catalog.EventKinds[:], kind) {
				return result{}, fmt.Errorf("--kind is %q; it takes %s", kind, strings.Join(catalog.EventKinds[:], ", "))
			}
		}
		activity, err := store.Activity(ctx, *subject)
		events := slices.DeleteFunc(activity.Events, func(e report.Event) bool { return len(*kinds) > 0 && !slices.Contains(*kinds, e.Kind) })
		slices.Reverse(events)
		text := report.EventsText(events)
		if earlier := len(events) - shownEvents; earlier > 0 && !*all {
			text = fmt.Sprintf("%s\n%d earlier events are left out; --all lists them, and --kind narrows them", report.EventsText(events[earlier:]), earlier)
		}
		return result{text, map[string]any{"events": events}}, err
	}))
}
