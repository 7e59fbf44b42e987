package agent

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
)

// Forwarder lets a store member act as an agent, for a caller that may have no time left to find a server. It uses only
// streams, so it has no socket until it is needed, and its first call does not wait to find out whether UDP works.
//
// It asks a very busy tenant's primary directly. Members are too few to burden that, and they reach every server, even
// one that clients and the primary do not. Asked to forward, such a server would claim the group from a healthy primary.
type Forwarder struct {
	Member      ids.Address
	Members     func() []ids.Address // Optional. The whole store, in case the member cannot reach its own address.
	Credentials *trust.Credentials   // Nil without TLS.
	Source      net.Addr             // Optional. Where the member's other connections come from, so that a firewall sees one IP.
	Connect     dial.Connect         // Optional. How they are made, so that the streams too get past blocked TCP.

	mu      sync.Mutex
	client  *tso.Client   // Nil until it is needed.
	cluster ids.ClusterID // The client's.
	store   []string      // Whom the next client asks first, if not the member itself.
	closed  bool

	located atomic.Bool // A call has been answered or refused, or the client has been given the whole store.
}

// Forward is a pd.Forward.
func (f *Forwarder) Forward(ctx context.Context, cluster ids.ClusterID, tenant ids.TenantID, count uint32) (stamp.Timestamp, error) {
	client, err := f.getOrDial(ctx, cluster)
	if err != nil {
		return 0, err
	}
	first, err := client.Reserve(ctx, tso.TenantID(tenant), int(count))
	switch {
	case errors.Is(err, tso.ErrUnknownTenant):
		err = api.ErrUnknownTenant
	case err == nil, errors.As(err, new(wire.Reason)), errors.Is(err, tso.ErrMoved):
		f.located.Store(true)
	case errors.Is(err, context.DeadlineExceeded) && f.Members != nil && !f.located.Swap(true):
		f.startOverWith(f.Members())
	}
	return stamp.Timestamp(first), err
}

// startOverWith replaces the client by one that knows some members. The first client knows only the member itself,
// which is the one member that is sure to be running. But behind some NATs a machine cannot reach its own address.
func (f *Forwarder) startOverWith(members []ids.Address) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, member := range members {
		f.store = append(f.store, string(member))
	}
	if f.client != nil {
		f.client.Close()
		f.client = nil
	}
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
	store := f.store
	if store == nil {
		store = []string{string(f.Member)}
	}
	ctx = dial.Direct(dial.WithConnect(dial.WithSource(ctx, f.Source), f.Connect))
	ctx = dial.Unguarded(ctx) // Like a server that forwards, a member withholds nothing. Nobody would learn that it had.
	f.client, err = Dial(ctx, store, f.Credentials, tso.WithStreamsOnly(), tso.WithCluster(uint64(cluster)))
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
