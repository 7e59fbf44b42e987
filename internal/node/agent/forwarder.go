package agent

import (
	"context"
	"errors"
	"sync"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// Forwarder lets a store member act as an agent, for a caller that may have no time left to find a server. It uses only
// streams, so it has no socket until it is needed, and its first call does not wait to find out whether UDP works.
type Forwarder struct {
	Member      ids.Address
	Credentials *trust.Credentials // Nil without TLS.

	mu      sync.Mutex
	client  *tso.Client   // Nil until it is needed.
	cluster ids.ClusterID // The client's.
	closed  bool
}

// Forward is a pd.Forward.
func (f *Forwarder) Forward(ctx context.Context, cluster ids.ClusterID, tenant ids.TenantID, count uint32) (stamp.Timestamp, error) {
	client, err := f.getOrDial(ctx, cluster)
	if err != nil {
		return 0, err
	}
	first, err := client.Reserve(ctx, tso.TenantID(tenant), int(count))
	if errors.Is(err, tso.ErrUnknownTenant) {
		err = api.ErrUnknownTenant
	}
	return stamp.Timestamp(first), err
}

// getOrDial returns a client of one cluster alone, since stale DNS can lead even the member's own name to another.
func (f *Forwarder) getOrDial(ctx context.Context, cluster ids.ClusterID) (client *tso.Client, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case f.closed:
		return nil, tso.ErrClosed
	case f.client != nil && f.cluster == cluster:
		return f.client, nil
	case f.client != nil:
		f.client.Close()
	}
	f.cluster = cluster
	f.client, err = Dial(ctx, []string{string(f.Member)}, f.Credentials, tso.WithStreamsOnly(), tso.WithCluster(uint64(cluster)))
	return f.client, err
}

// Close ends all calls.
func (f *Forwarder) Close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.closed = true
	if f.client != nil {
		f.client.Close()
	}
}
