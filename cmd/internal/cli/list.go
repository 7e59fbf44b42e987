package cli

import (
	"github.com/spf13/cobra"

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
	subject := subjectFlags(cmd, "group", "server")
	return list(cmd, "tenants", func(status report.Status) ([]report.Tenant, error) { return status.TenantsOf(*subject) })
}

func groupList() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List groups, with their servers, rates and numbers of tenants",
		Example: `  tso group list
  tso group list --server 127.0.0.1:7101     # those that it is primary of
  tso group list --json | jq '.groups[] | select(.pinned) | .id'`,
	}
	subject := subjectFlags(cmd, "server")
	return list(cmd, "groups", func(status report.Status) ([]report.Group, error) { return status.GroupsOf(*subject) })
}

func serverList() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List timestamp servers, with their states and loads", Example: `  tso server list`}
	return list(cmd, "servers", func(status report.Status) ([]report.Server, error) { return status.Servers, nil })
}

func memberList() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the store's members, with their states", Example: `  tso member list`}
	return list(cmd, "members", func(status report.Status) ([]report.Member, error) { return status.Store.Members, nil })
}

// list makes cmd a command that prints one list from the cluster's status.
func list[R report.Row](cmd *cobra.Command, plural string, choose func(report.Status) ([]R, error)) *cobra.Command {
	return view(cmd, func(status report.Status) (result, error) {
		warnIfUnconfirmed(cmd, status)
		rows, err := choose(status)
		return result{report.Table(plural, rows), map[string]any{plural: rows}}, err
	})
}
