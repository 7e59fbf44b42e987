package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/slowdown"
)

func init() {
	cmd := &cobra.Command{
		Use:   "events",
		Short: "Show who did what, and why tenants had to wait",
		Long: fmt.Sprintf(`Events prints the cluster's recent history, oldest first. The store keeps the latest %d
events of each kind, through changes of leader and restarts.

  command    an operator's command, with the name in its certificate, and its result
  denied     a call that the caller's role does not allow
  failover   a server failed, or the store restarted
  move       tenants or a group moved, who asked for that, and why
  standby    the balancer changed a group's standbys, and why
  server     a server registered or left

It also keeps what has held tenants up, for at least %.0f days. Each line covers a span of time.

  throttled  tenants were over their limit, or their share
  sick       a server kept stalling, or read too slowly
  stall      the store stalled, or a server could not reach it
  slow       requests waited for a server, a failover or a move
  network    requests reached a server late

A TIME is an age (10m, 2d), a time in UTC (14:02, "yesterday 14:02", "2027-01-09 14:02"),
or one with a zone (14:02+01:00, 2027-01-09T14:02:00Z).`, catalog.MaxEvents, slowdown.Retention.Hours()/24),
		Example: `  tso events
  tso events --kind command,denied
  tso events --tenant 42 --since 10m
  tso events --tenant 42 --since 14:00 --until 14:05
  tso events --json | jq '.events[] | select(.result == "refused")'`,
	}
	subject := subjectFlags(cmd, "tenant", "group", "server")
	kinds := new([]string)
	wordsFlag(cmd.Flags(), kinds, "kind", "only these `KINDS`, with commas between")
	since := cmd.Flags().String("since", "", "only what happened from this `TIME` on")
	until := cmd.Flags().String("until", "", "only what happened up to this `TIME`")
	// --all keeps like events apart; there is nothing to measure. It is off because one failure can then fill the
	// screen. Turn it on to follow single events. journal/decisions/activity.md describes the history.
	all := cmd.Flags().Bool("all", false, "print every event on a line of its own, as --json does")
	root.AddCommand(read(cmd, func(ctx context.Context, store admin.Client, _ []string) (result, error) {
		known := slices.Concat(catalog.EventKinds[:], slowdown.Kinds)
		for _, kind := range *kinds {
			if !slices.Contains(known, kind) {
				return result{}, fmt.Errorf("--kind is %q; it takes %s", kind, strings.Join(known, ", "))
			}
		}
		span, err := report.ParseSpan(*since, *until, time.Now())
		if err != nil {
			return result{}, fmt.Errorf("--%w", err)
		}
		if err := respell(ctx, store, subject); err != nil {
			return result{}, err
		}
		activity, err := store.Activity(ctx, *subject)
		events := span.Of(report.OfKinds(activity.Timeline(), *kinds...))
		runs := report.Runs(events, !*all && len(*kinds) == 0)
		slices.Reverse(events)
		slices.Reverse(runs)
		if !*all {
			runs = runs[max(len(runs)-report.MaxLines, 0):]
		}
		text := report.Table("events"+span.String(), runs)
		if len(runs) < len(events) {
			text += fmt.Sprintf("\nThere are %d events; --all lists each, and --kind, --since and --until narrow them.", len(events))
		}
		return result{text, map[string]any{"events": events}}, err
	}))
}
