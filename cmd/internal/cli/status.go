package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/core/report"
)

func init() {
	var all bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show what is wrong, then the store, the servers and the groups",
		Long: `Status shows the cluster as the store's leader sees it. While there is no leader
it shows what any member last knew, and says so. It exits 0 whenever a member answers
or, under TLS, two.

"tso tenant show", "tso group show" and "tso server show" go deeper, and every store
member serves a live page at its own address.`,
		Example: `  tso status
  tso status --json | jq -e '.problems == []'     # exits 1 if anything is wrong`,
	}
	// --all shows what the summary leaves out; there is nothing to measure. It is off because 2,000 groups would bury
	// the problems. Turn it on to find one server or group. journal/decisions/one-status.md describes the status.
	cmd.Flags().BoolVar(&all, "all", false, "list every server, group, transfer and recent failover")
	root.AddCommand(inspect(cmd, func(ctx context.Context, store admin.Client, _ []string) (result, error) {
		if !all && !wantsJSON(cmd) {
			summary, err := store.Summary(ctx, "")
			return result{text: summary.Text(false)}, err
		}
		l, err := store.List(ctx, report.Subject{}, wantsJSON(cmd))
		switch {
		case err != nil:
			return result{}, err
		case wantsJSON(cmd):
			return withTenants(l, l.Status, l.Groups), nil
		}
		return result{text: l.Text(true)}, l.Close()
	}))
}
