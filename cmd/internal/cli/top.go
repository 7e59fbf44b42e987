package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/report"
)

func init() {
	cmd := &cobra.Command{
		Use:   "top",
		Short: "Show the busiest tenants, groups and servers",
		Long: `Top shows the busiest tenants, groups and servers over the last five seconds, with
the longest that a request waited inside its server, and how many were refused.
--tenant gives any one tenant's figures, however quiet it is; that can take up to 3 s.`,
		Example: `  tso top
  tso top --server 127.0.0.1:7101     # what keeps one server busy
  tso top --json | jq '.tenants[0]'
  watch -n 1 tso top`,
	}
	subject := subjectFlags(cmd, "tenant", "group", "server")
	rows := cmd.Flags().Int("rows", 10, fmt.Sprintf("how many of each to show, %d at most", msg.BusiestTenants))
	root.AddCommand(read(cmd, func(ctx context.Context, store admin.Client, _ []string) (result, error) {
		if *rows < 1 || *rows > msg.BusiestTenants {
			return result{}, fmt.Errorf("--rows is %d; it takes 1 to %d, and `tso group list` has every group's rate", *rows, msg.BusiestTenants)
		}
		if err := respell(ctx, store, subject); err != nil {
			return result{}, err
		}
		if *subject != (report.Subject{}) {
			if _, err := findDetail(ctx, store, *subject); err != nil {
				return result{}, err
			}
		}
		activity, err := store.Measure(ctx, *subject, *rows)
		return result{activity.Text(), activity.Top}, err
	}))
}

// subjectFlags gives cmd some of the flags --tenant, --group and --server, of which one at most narrows what it prints.
func subjectFlags(cmd *cobra.Command, names ...string) *report.Subject {
	subject := new(report.Subject)
	for _, name := range names {
		cmd.Flags().Func(name, fmt.Sprintf("only what concerns this `%s`", strings.ToUpper(name)), func(word string) (err error) {
			*subject, err = report.ParseSubject(name, word)
			return err
		})
	}
	cmd.MarkFlagsMutuallyExclusive(names...)
	return subject
}
