package tso

import (
	"context"

	"github.com/ledgerline/tso/internal/core/wire"
)

// Bounds enclose the timestamps of all of a cluster's tenants. In a healthy cluster in which no tenant has been advanced, both
// are within 7.5 s of real time.
type Bounds struct {
	// Min is below every timestamp that a call gets if it begins after these bounds were returned. It suits garbage collection.
	Min Timestamp `json:"min,string"`
	// Max is at or above every timestamp that any tenant had received when these bounds were asked for. It suits backups.
	Max Timestamp `json:"max,string"`
}

// Bounds asks the store for the bounds of all tenants' timestamps, and retries until ctx ends. It fails with ErrForbidden if the
// client's certificate is limited to some tenants. The cluster must be at version 3 or later. A client of several cells
// needs them all, and its bounds enclose theirs.
func (c *Client) Bounds(ctx context.Context) (Bounds, error) {
	if err := ctx.Err(); err != nil {
		return Bounds{}, err
	}
	low, high, err := c.call(ctx, wire.AllTenants, 1)
	if err != nil {
		return Bounds{}, err
	}
	return Bounds{Min: low, Max: high}, nil
}
