package agent

import (
	"context"
	"io"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/api/pd"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// Forwarder lets a store member act as an agent, for a PD client that has no time left to find a server. It uses only
// streams, so it has no socket until it is needed, and its first call does not wait to find out whether UDP works.
func Forwarder(ctx context.Context, member ids.Address, credentials *trust.Credentials) (pd.Forward, io.Closer, error) {
	client, err := Dial(ctx, []string{string(member)}, credentials, tso.WithStreamsOnly(), tso.WithConfirmedRequests())
	return func(ctx context.Context, tenant ids.TenantID, count uint32) (stamp.Timestamp, error) {
		first, err := client.Reserve(ctx, tso.TenantID(tenant), int(count))
		return stamp.Timestamp(first), err
	}, client, err
}
