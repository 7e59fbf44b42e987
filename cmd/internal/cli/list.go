package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/api/listing"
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
	return read(cmd, func(ctx context.Context, store admin.Client, _ []string) (result, error) {
		if err := respell(ctx, store, subject); err != nil {
			return result{}, err
		}
		l, _, err := listGroups(ctx, store, *subject, true)
		if wantsJSON(cmd) {
			return result{json: long{l, l.WriteTenantsJSON}}, err
		}
		return result{json: long{l, l.WriteTenantsTable}}, err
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
	return read(cmd, func(ctx context.Context, store admin.Client, _ []string) (result, error) {
		if err := respell(ctx, store, subject); err != nil {
			return result{}, err
		}
		l, _, err := listGroups(ctx, store, *subject, wantsJSON(cmd))
		switch {
		case err != nil:
			return result{}, err
		case wantsJSON(cmd):
			return withTenants(l, map[string]any{"groups": l.Groups}, l.Groups), nil
		}
		return result{text: report.Table("groups", l.Groups)}, l.Close()
	})
}

func serverList() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List timestamp servers, with their states and loads", Example: `  tso server list`}
	return read(cmd, func(ctx context.Context, store admin.Client, _ []string) (result, error) {
		summary, err := store.Summary(ctx, "")
		if err != nil {
			return result{}, err
		}
		return shortList("servers", summary.Servers), nil
	})
}

func memberList() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the store's members, with their states", Example: `  tso member list`}
	return view(cmd, func(status report.Status) result { return shortList("members", status.Store.Members) })
}

// shortList returns the output for one list of a status.
func shortList[R report.Row](plural string, rows []R) result {
	return result{report.Table(plural, rows), map[string]any{plural: rows}}
}

// listGroups returns all the groups of a subject, and its description. It fails if there is no such subject.
func listGroups(ctx context.Context, store admin.Client, of report.Subject, withTenants bool) (*listing.Listing, report.Detail, error) {
	l, err := store.ListKnown(ctx, of, withTenants)
	if err != nil {
		return nil, report.Detail{}, err
	}
	if l.Unconfirmed && of == (report.Subject{}) && len(l.Groups) == 0 {
		return nil, report.Detail{}, fmt.Errorf("%s knows of no groups, but no leader answered, so it may be behind\n`tso status` says what is wrong", l.Store.Reporter)
	}
	detail, err := l.Detail(of)
	return l, detail, err
}
