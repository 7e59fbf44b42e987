package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso"
	public "github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/api/admin"
)

func init() {
	root.AddCommand(operate(&cobra.Command{
		Use:   "bounds",
		Short: "Get a timestamp below all future ones, and one above all past ones",
		Long: `Bounds prints two timestamps that hold for every tenant. No call that begins after
this command gets a value at or below min. No tenant had received a value above max when
the command began, even a tenant that has been deleted since.

Both are within 7.5 s of real time, unless a tenant has been advanced or a group has
no primary.`,
		Example: `  tso bounds
  tso bounds --json`,
	}, func(ctx context.Context, store admin.Client, _ []string) (result, error) {
		bounds, err := public.Over(store).Bounds(ctx)
		dated := func(ts tso.Timestamp) string {
			return fmt.Sprintf("%d  %s", ts, ts.Time().UTC().Format("2006-01-02T15:04:05.000Z07:00"))
		}
		return result{"min  " + dated(bounds.Min) + "\nmax  " + dated(bounds.Max), bounds}, err
	}))
}
