package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/api/listing"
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
	// Turn it on when the one that you want was cut off. See journal/decisions/looking.md.
	all := cmd.Flags().Bool("all", false, "cut no list short")
	return read(cmd, func(ctx context.Context, store admin.Client, args []string) (result, error) {
		subject, err := report.ParseSubject(cmd.Parent().Name(), args[0])
		if err == nil {
			err = respell(ctx, store, &subject)
		}
		if err != nil {
			return result{}, err
		}
		var leads *listing.Listing
		var detail report.Detail
		if subject.Server != "" && (*all || wantsJSON(cmd)) {
			leads, err = store.List(ctx, subject, wantsJSON(cmd))
			if err == nil {
				detail, err = leads.Detail(subject)
			}
		} else {
			detail, err = findDetail(ctx, store, subject)
		}
		if err != nil {
			return result{}, err
		}
		activity, err := store.Activity(ctx, subject)
		detail.Usage, detail.Events = activity.Own(subject), activity.Events
		if leads != nil && wantsJSON(cmd) {
			return withTenants(leads, detail, detail.Leads), err
		}
		return result{detail.Text(*all), detail}, err
	})
}

// findDetail describes a subject. Of a server's groups, the result has only the first.
func findDetail(ctx context.Context, store admin.Client, subject report.Subject) (_ report.Detail, err error) {
	var status report.Status
	if subject.HasGroups() {
		status, err = store.Summary(ctx, subject.Server)
	} else {
		status, err = store.Outline(ctx, report.Focus{Tenant: subject.Tenant, Group: subject.Group})
	}
	if err != nil {
		return report.Detail{}, err
	}
	return status.Detail(subject)
}
