package admin

import (
	"context"

	"github.com/ledgerline/tso"
	hedged "github.com/ledgerline/tso/internal/api/admin"
)

// Bounds returns a timestamp below all that later calls will get, and one that no tenant's had exceeded.
func (c *Client) Bounds(ctx context.Context) (tso.Bounds, error) {
	return callLeader(ctx, c, func(store hedged.Client) (tso.Bounds, error) {
		bounds, err := store.Bounds(ctx)
		return tso.Bounds{Min: tso.Timestamp(bounds.GetMin()), Max: tso.Timestamp(bounds.GetMax())}, err
	})
}
