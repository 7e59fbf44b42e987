package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/lab/fleet"
	"github.com/ledgerline/tso/internal/lab/history"
)

type checkOptions struct {
	asJSON   bool
	windows  []string
	plotPath string
}

func init() {
	var options checkOptions
	cmd := &cobra.Command{
		Use:   "check FILE...",
		Short: "Judge recorded client histories for duplicate and backward timestamps",
		Long: `Check judges what clients sent and received. No tenant may get a timestamp twice,
and a request sent after a timestamp was received must get a larger one. If either
happened, it prints the offending pair and exits 1.

The files are judged together, so their times must come from one clock. Each is
either written by "tso bench --history", or holds one JSON object a line:

  {"client": 3, "tenant": 42, "first": "471600000000000000", "sent_ns": 1000, "received_ns": 9000}

Read the clock for sent_ns before asking, and for received_ns after the answer.
Optional: "count" (1 by default), "due_ns" (when the wait began; sent_ns by default)
and "outcome" (issued, gave_up, unknown or failed; issued by default).

Or else all the files are reports of "tso bench --share", from any number of machines.
Then it also judges order across the machines, within the bounds on their clocks, and
prints the run's figures, and what the reports left out. See docs/benchmarking.md.`,
		Example: `  tso bench --history run.hist && tso check run.hist
  tso check east.jsonl west.jsonl
  tso check *.report --window steady=0s,300s --window crash=300s,330s --plot run.svg`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			if _, err := fleet.ReadReport(paths[0]); errors.Is(err, fleet.ErrNotReport) {
				return options.checkHistories(cmd, paths)
			}
			return options.checkReports(cmd, paths)
		},
	}
	flags := cmd.Flags()
	// --json gives a program the figures; there is nothing to measure. It is off because people read text more easily.
	// Turn it on in scripts. journal/decisions/many-machines.md describes the summary.
	flags.BoolVar(&options.asJSON, "json", false, "print the summary as JSON")
	flags.StringArrayVar(&options.windows, "window", nil, "name=from,to: a part of the run to give figures for; each end is like 90s, or Unix seconds, or RFC 3339")
	flags.StringVar(&options.plotPath, "plot", "", "draw the run's rate and waits in this SVG file")
	root.AddCommand(cmd)
}

func (o checkOptions) checkHistories(cmd *cobra.Command, paths []string) error {
	if len(o.windows) > 0 || o.plotPath != "" {
		return errors.New("--window and --plot need the reports of `tso bench --share`")
	}
	var calls []history.Call
	for _, path := range paths {
		more, err := history.ReadFile(path)
		if err != nil {
			return err
		}
		calls = append(calls, more...)
	}
	if len(calls) == 0 {
		return errors.New("the history holds no calls, so there is nothing to judge")
	}
	if violation := history.Check(calls); violation != nil {
		return violation
	}
	waits := history.LongestWaits(calls)
	longest := waits.Longest()
	if o.asJSON {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(map[string]any{
			"calls": len(calls), "tenants": len(waits), "longest_wait_ms": longest.Wait().Seconds() * 1000,
		})
	}
	_, err := fmt.Fprintf(cmd.OutOrStdout(), "clean: %d calls for %d tenants; the longest wait was %v, for tenant %d\n",
		len(calls), len(waits), longest.Wait(), longest.Tenant)
	return err
}

func (o checkOptions) checkReports(cmd *cobra.Command, paths []string) (err error) {
	reports := make([]*fleet.Report, len(paths))
	for i, path := range paths {
		reports[i], err = fleet.ReadReport(path)
		if err != nil {
			return err
		}
	}
	run, err := fleet.Merge(reports)
	if err != nil {
		return err
	}
	windows := make([]fleet.Window, len(o.windows))
	for i, text := range o.windows {
		windows[i], err = run.Plan.ParseWindow(text)
		if err != nil {
			return err
		}
	}
	summary := run.Summary(windows)
	if o.asJSON {
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(summary)
	} else {
		_, err = fmt.Fprint(cmd.OutOrStdout(), summary)
	}
	if err == nil && o.plotPath != "" {
		err = os.WriteFile(o.plotPath, run.Plot(windows), 0o666)
	}
	return errors.Join(run.Verdict, err)
}
