package admin

import (
	"context"

	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// Bounds returns the bounds of all tenants' timestamps. Under TLS, a second member must clear the one that gives them.
func (c Client) Bounds(ctx context.Context) (*tsov1.BoundsResponse, error) {
	return hedgedCall(ctx, c, func(ctx context.Context, member services) (*tsov1.BoundsResponse, error) {
		return member.Bounds(ctx, &tsov1.BoundsRequest{})
	})
}
