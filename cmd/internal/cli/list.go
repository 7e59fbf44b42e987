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
	return view(cmd, func(status report.Status) (result, error) {
		groups, err := status.GroupsOf(*subject)
		tenants := status.TenantsOf(groups)
		return result{report.TenantsText(tenants), map[string]any{"tenants": tenants}}, err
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
	subject := subjectFlags(cmd, "server")
	return view(cmd, func(status report.Status) (result, error) {
		groups, err := status.GroupsOf(*subject)
		return result{report.GroupsText(groups), map[string]any{"groups": groups}}, err
	})
}

func serverList() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List timestamp servers, with their states and loads", Example: `  tso server list`}
	return view(cmd, func(status report.Status) (result, error) {
		return result{report.ServersText(status.Servers), map[string]any{"servers": status.Servers}}, nil
	})
}

func memberList() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the store's members, with their states", Example: `  tso member list`}
	return view(cmd, func(status report.Status) (result, error) {
		return result{report.MembersText(status.Store.Members), map[string]any{"members": status.Store.Members}}, nil
	})
}
