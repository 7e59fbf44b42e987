package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/core/report"
)

func tenantList() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List tenants, with their groups and primaries",
		Example: `  tso tenant list
  tso tenant list --group 7
  tso tenant list --server 127.0.0.1:7101 --json | jq '.tenants[].id'`,
	}
	return listGroups(cmd, subjectFlags(cmd, "group", "server"), func(r report.Status, groups []report.Group) result {
		tenants := r.TenantsOf(groups)
		return result{report.TenantsText(tenants), map[string]any{"tenants": tenants}}
	})
}

func groupList() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List groups, with their servers, rates and numbers of tenants",
		Example: `  tso group list
  tso group list --server 127.0.0.1:7101     # those that it is primary of
  tso group list --json | jq '.groups[] | select(.pinned) | .id'`,
	}
	return listGroups(cmd, subjectFlags(cmd, "server"), func(_ report.Status, groups []report.Group) result {
		return result{report.GroupsText(groups), map[string]any{"groups": groups}}
	})
}

// listGroups makes cmd a command that prints something about each of a subject's groups.
func listGroups(cmd *cobra.Command, subject *report.Subject, format func(report.Status, []report.Group) result) *cobra.Command {
	cmd.Args, cmd.ValidArgsFunction = cobra.NoArgs, cobra.NoFileCompletions
	return operate(cmd, func(ctx context.Context, store admin.Client, _ []string) (result, error) {
		status, err := store.Status(ctx)
		if err != nil {
			return result{}, err
		}
		groups, err := status.GroupsOf(*subject)
		return format(status, groups), err
	})
}
