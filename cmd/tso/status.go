package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/admin"
)

func init() {
	var all bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show what is wrong, then the store, the servers and the groups",
		Long: `Status shows the cluster as the store's leader sees it. While there is no leader
it shows what any member last knew, and says so. It exits 0 whenever a member answers.`,
		Example: `  tso status
  tso status --json | jq '.groups[] | select(.tenants | index(42))'     # where is tenant 42?`,
		Args: cobra.NoArgs,
	}
	cmd.Flags().BoolVar(&all, "all", false, "list every server, group and transfer")
	root.AddCommand(operate(cmd, func(ctx context.Context, store admin.Client, _ []string) (result, error) {
		seen, err := store.Status(ctx)
		if err != nil {
			return result{}, err
		}
		report := admin.NewReport(seen)
		var text strings.Builder
		err = report.WriteText(&text, all)
		return result{strings.TrimSuffix(text.String(), "\n"), report}, err
	}))
}
