package cli

import (
	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/core/report"
)

func init() {
	var all bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show what is wrong, then the store, the servers and the groups",
		Long: `Status shows the cluster as the store's leader sees it. While there is no leader
it shows what any member last knew, and says so. It exits 0 whenever a member answers.

"tso tenant show", "tso group show" and "tso server show" go deeper, and every store
member serves a live page at its own address.`,
		Example: `  tso status
  tso status --json | jq -e '.problems == []'     # exits 1 if anything is wrong`,
	}
	// --all shows what the summary leaves out; there is nothing to measure. It is off because 2,000 groups would bury
	// the problems. Turn it on to find one server or group. journal/decisions/one-status.md describes the status.
	cmd.Flags().BoolVar(&all, "all", false, "list every server, group, transfer and recent failover")
	root.AddCommand(view(cmd, func(status report.Status) (result, error) { return result{status.Text(all), status}, nil }))
}
