package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/api/admin"
)

func tenantShow() *cobra.Command {
	return show(&cobra.Command{
		Use:   "show TENANT",
		Short: "Say where a tenant is, and whether it is served",
		Example: `  tso tenant show 42
  tso tenant show 42 --json | jq -r .group.primary`,
	}, byID("tenant", admin.Report.Tenant))
}

func groupShow() *cobra.Command {
	return show(&cobra.Command{
		Use:     "show GROUP",
		Short:   "Show a group's members, ceiling, tenants and transfers",
		Example: `  tso group show 7`,
	}, byID("group", admin.Report.Group))
}

func serverShow() *cobra.Command {
	return show(&cobra.Command{
		Use:     "show SERVER",
		Short:   "Show a server's lease, groups and recent failovers",
		Example: `  tso server show 127.0.0.1:7101`,
	}, admin.Report.Server)
}

type finder func(r admin.Report, word string) (admin.Detail, error)

func show(cmd *cobra.Command, find finder) *cobra.Command {
	cmd.Args = cobra.ExactArgs(1)
	all := cmd.Flags().Bool("all", false, "cut no list short")
	return operate(cmd, func(ctx context.Context, store admin.Client, args []string) (result, error) {
		report, err := store.Report(ctx)
		if err != nil {
			return result{}, err
		}
		detail, err := find(report, args[0])
		if err != nil {
			return result{}, err
		}
		return result{detail.Text(*all), detail}, nil
	})
}

func byID(noun string, find func(admin.Report, uint64) (admin.Detail, error)) finder {
	return func(r admin.Report, word string) (admin.Detail, error) {
		id, err := parseID(noun, word)
		if err != nil {
			return admin.Detail{}, err
		}
		return find(r, id)
	}
}
