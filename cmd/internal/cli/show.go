package cli

import (
	"cmp"
	"context"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
)

func tenantShow() *cobra.Command {
	return show(&cobra.Command{
		Use:   "show TENANT",
		Short: "Say where a tenant is, how it is served, and what has happened to it",
		Example: `  tso tenant show 42
  tso tenant show 42 --json | jq -r .group.primary`,
	}, func(s *report.Subject, word string) error { return idFlag{"tenant", (*uint64)(&s.Tenant)}.Set(word) })
}

func groupShow() *cobra.Command {
	return show(&cobra.Command{
		Use:     "show GROUP",
		Short:   "Show a group's members, load, tenants and recent events",
		Example: `  tso group show 7`,
	}, func(s *report.Subject, word string) error { return idFlag{"group", (*uint64)(&s.Group)}.Set(word) })
}

func serverShow() *cobra.Command {
	return show(&cobra.Command{
		Use:     "show SERVER",
		Short:   "Show a server's lease, load, groups and recent events",
		Example: `  tso server show 127.0.0.1:7101`,
	}, func(s *report.Subject, word string) error {
		s.Server = ids.Address(cmp.Or(word, `""`)) // The empty subject would be the whole cluster.
		return nil
	})
}

// show makes cmd a command that describes the subject that its one argument names.
func show(cmd *cobra.Command, parse func(*report.Subject, string) error) *cobra.Command {
	cmd.Args = cobra.ExactArgs(1)
	all := cmd.Flags().Bool("all", false, "cut no list short")
	return operate(cmd, func(ctx context.Context, store admin.Client, args []string) (result, error) {
		var subject report.Subject
		if err := parse(&subject, args[0]); err != nil {
			return result{}, err
		}
		detail, err := findDetail(ctx, store, subject)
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

func findDetail(ctx context.Context, store admin.Client, subject report.Subject) (report.Detail, error) {
	status, err := store.Status(ctx)
	if err != nil {
		return report.Detail{}, err
	}
	return status.Detail(subject)
}
