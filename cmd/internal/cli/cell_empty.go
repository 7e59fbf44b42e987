package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/tso"
	public "github.com/ledgerline/tso/admin"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/core/report"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// emptyCell is `tso tenant transfer --all`. An operator may switch the cell off once that has succeeded, and says nothing more.
func emptyCell(ctx context.Context, req *draft, options public.TransferOptions, to string, tenants []tso.TenantID) (string, error) {
	arrived, err := transferRemaining(ctx, req, options, to, tenants)
	said := fmt.Sprintf("transferred %s to cell %s", report.Count(arrived, "tenant"), to)
	if len(tenants) == 0 {
		said = "the cluster has no tenants"
	} else if arrived == len(tenants) || req.dryRun {
		said = fmt.Sprintf("transferred %s to cell %s", report.Some("tenant", tenants), to)
	}
	if err != nil || req.dryRun {
		return said, err
	}
	if err := awaitDepartures(ctx, req); err != nil {
		return "", err
	}
	left, err := leadersTenants(ctx, req.store)
	req.json = map[string]any{"done": true, "transferred": arrived, "left": len(left)}
	if err != nil || len(left) > 0 {
		return said + fmt.Sprintf("\nthe cell is not empty: %s came meanwhile; stop creating tenants here, and repeat the command", report.Some("tenant", left)), err
	}
	handed, err := req.store.AwaitTransfer(ctx, &tsov1.AwaitTransferRequest{To: to})
	if ctx.Err() != nil { // The tenants have arrived all the same.
		handed, err = &tsov1.AwaitTransferResponse{Delay: "there was no time"}, nil
	}
	if handed.GetDelay() != "" {
		said += "\nkeep this cell running until the others have removed it, since not all have taken over its tenants' pasts: " + handed.Delay
	}
	return said, err
}

// transferRemaining transfers some tenants, but for those that other commands delete or move meanwhile.
func transferRemaining(ctx context.Context, req *draft, options public.TransferOptions, to string, tenants []tso.TenantID) (arrived int, _ error) {
	for len(tenants) > 0 {
		done, err := req.TransferTenants(ctx, options, to, tenants...)
		arrived += done.Arrived
		if !errors.Is(err, public.ErrRefused) {
			return arrived, err
		}
		here, unlisted := leadersTenants(ctx, req.store)
		slices.Sort(here)
		remaining := slices.DeleteFunc(slices.Clone(tenants), func(tenant tso.TenantID) bool {
			_, found := slices.BinarySearch(here, tenant)
			return !found
		})
		if unlisted != nil || len(remaining) == len(tenants)-done.Arrived { // The refusal is not for a tenant that has gone.
			return arrived, err
		}
		tenants = remaining
	}
	return arrived, nil
}

// awaitDepartures waits until every tenant that has left has arrived. Until then only this cell knows where it belongs.
func awaitDepartures(ctx context.Context, req *draft) error {
	const pause = 50 * time.Millisecond
	store := req.store
	store.LeaderOnly = true
	var awaited report.Cell
	for {
		status, err := store.Outline(ctx, report.Focus{})
		at := slices.IndexFunc(status.Cells, func(c report.Cell) bool { return c.Leaving > 0 })
		if at >= 0 {
			awaited = status.Cells[at]
		}
		if at < 0 && (err == nil || awaited.Leaving == 0) {
			return err
		}
		if err != nil || !dial.Sleep(ctx, pause) {
			return fmt.Errorf("%s left for cell %s, which has not confirmed the arrival: %s\nkeep this cell running, and repeat the command",
				report.Count(awaited.Leaving, "tenant"), awaited.Name, cmp.Or(awaited.Trouble, "it has had no time to"))
		}
	}
}
