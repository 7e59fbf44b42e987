package cli

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/core/report"
)

func tenantShow() *cobra.Command {
	return show(&cobra.Command{
		Use:   "show TENANT",
		Short: "Say where a tenant is, how it is served, and what has happened to it",
		Example: `  tso tenant show 42
  tso tenant show 42 --json | jq -r .group.primary`,
	})
}

func groupShow() *cobra.Command {
	return show(&cobra.Command{
		Use:     "show GROUP",
		Short:   "Show a group's servers, load, tenants and recent events",
		Example: `  tso group show 7`,
	})
}

func serverShow() *cobra.Command {
	return show(&cobra.Command{
		Use:     "show SERVER",
		Short:   "Show a server's lease, load, groups and recent events",
		Example: `  tso server show 127.0.0.1:7101`,
	})
}

// show makes cmd a command that describes the subject that its one argument names. The command's family says whether
// that is a tenant, a group or a server.
func show(cmd *cobra.Command) *cobra.Command {
	// --all shows whole lists; there is nothing to measure. It is off because a list can have thousands of entries.
	// Turn it on when the one that you want was cut off. No journal entry covers it.
	all := cmd.Flags().Bool("all", false, "cut no list short")
	return operate(cmd, func(ctx context.Context, store admin.Client, args []string) (result, error) {
		subject, err := report.ParseSubject(cmd.Parent().Name(), args[0])
		if err != nil {
			return result{}, err
		}
		detail, err := findDetail(ctx, cmd, store, subject)
		if err != nil {
			return result{}, err
		}
		fetch := store.Activity
		if detail.Tenant != 0 && !slices.Contains(detail.Group.Risks, report.NoPrimary) {
			fetch = store.Measure
		}
		activity, err := fetch(ctx, subject)
		detail.Usage, detail.Events = activity.Own(subject), activity.Events
		return result{detail.Text(*all), detail}, err
	})
}

func findDetail(ctx context.Context, cmd *cobra.Command, store admin.Client, subject report.Subject) (report.Detail, error) {
	status, err := store.Status(ctx)
	if err != nil {
		return report.Detail{}, err
	}
	warnIfUnconfirmed(cmd, status)
	return status.Detail(subject)
}
