package main

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/history"
)

func init() {
	var asJSON bool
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
and "outcome" (issued, gave_up, unknown or failed; issued by default).`,
		Example: `  tso bench --history run.hist && tso check run.hist
  tso check node1.jsonl node2.jsonl`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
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
			if asJSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(map[string]any{
					"calls": len(calls), "tenants": len(waits), "longest_wait_ms": longest.Wait().Seconds() * 1000,
				})
			}
			_, err := fmt.Fprintf(cmd.OutOrStdout(), "clean: %d calls for %d tenants; the longest wait was %v, for tenant %d\n",
				len(calls), len(waits), longest.Wait(), longest.Tenant)
			return err
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the summary of a clean history as JSON")
	root.AddCommand(cmd)
}
