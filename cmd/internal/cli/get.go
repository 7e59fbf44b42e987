package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/api/admin"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/node/agent"
)

func init() {
	var count uint32
	cmd := &cobra.Command{
		Use:   "get TENANT",
		Short: "Get a timestamp for a tenant",
		Long:  `Get reserves consecutive timestamps for a tenant, and prints the first in decimal.`,
		Example: `  tso get 42
  tso get 42 --count 100 --json`,
	}
	cmd.Flags().Uint32Var(&count, "count", 1, "how many to reserve")
	root.AddCommand(operate(cmd, func(ctx context.Context, store admin.Client, args []string) (result, error) {
		tenant, err := ids.Parse("tenant", args[0])
		if err != nil {
			return result{}, err
		}
		if count == 0 || count > stamp.MaxCount {
			return result{}, fmt.Errorf("--count is %d; it must be from 1 to %d", count, stamp.MaxCount)
		}
		client, err := agent.Dial(ctx, store.Members, store.Credentials, tso.WithCluster(uint64(store.Cluster)))
		if err != nil {
			return result{}, err
		}
		defer client.Close()
		first, err := client.Reserve(ctx, tso.TenantID(tenant), int(count))
		switch moved, _ := errors.AsType[*tso.MovedError](err); {
		case moved != nil:
			err = explainAbsence(ctx, store, ids.TenantID(tenant), fmt.Sprintf("tenant %d has moved to cell %s; give that cell's members as --store", tenant, moved.Cell))
		case errors.Is(err, tso.ErrUnknownTenant):
			err = explainAbsence(ctx, store, ids.TenantID(tenant), report.NoTenantHere(ids.TenantID(tenant)))
		}
		decimal := fmt.Sprint(uint64(first))
		return result{decimal, map[string]any{"first": decimal, "count": count}}, err
	}))
}

// absencePatience is how long an error may wait for its details.
const absencePatience = time.Second

// explainAbsence says when a tenant was deleted, or where it went, if the store tells. It does not tell the holder of a client's certificate.
func explainAbsence(ctx context.Context, store admin.Client, tenant ids.TenantID, otherwise string) error {
	ctx, cancel := context.WithTimeout(ctx, absencePatience)
	defer cancel()
	status, err := store.Outline(ctx, report.Focus{Tenant: tenant})
	if err != nil {
		return errors.New(otherwise)
	}
	return status.Absence(tenant)
}
