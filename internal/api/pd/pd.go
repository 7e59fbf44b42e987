// Package pd lets TiKV's unmodified PD client use the oracle. A keyspace is a tenant.
//
// To that client the store's members are PD, and the timestamp servers are PD's
// timestamp service. Like the other doors it only translates: every value comes
// from a confirmed request, since this client keeps no anchor.
package pd

import (
	"context"
	"math"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/proto/pd/keyspacepb"
	"github.com/ledgerline/tso/proto/pd/meta_storagepb"
	"github.com/ledgerline/tso/proto/pd/pdpb"
	"github.com/ledgerline/tso/proto/pd/tsopb"
)

// noKeyspace is what a client sends if it was made without one.
const noKeyspace = math.MaxUint32

// Ask makes one request of this process, and waits for the reply.
type Ask func(context.Context, wire.Request) (wire.Reply, error)

// Membership is what a store member tells a client about the store.
type Membership struct {
	Cluster ids.ClusterID
	Self    ids.Address
	Peers   []ids.Address
}

// Member is a store member.
type Member interface {
	// Membership fails while the member is not ready.
	Membership() (Membership, error)
	// Hears reports whether a timestamp server has been heard from just now.
	Hears(server ids.Address) bool
}

// Config is what stands behind the adapter.
type Config struct {
	Ask     Ask
	Member  Member // Nil on a timestamp server.
	Closing <-chan struct{}
}

// Register adds PD's services to a process's gRPC server.
func Register(server grpc.ServiceRegistrar, c Config) {
	tsopb.RegisterTSOServer(server, &timestamps{Config: c})
	if c.Member != nil {
		d := &discovery{member: c.Member, ask: c.Ask}
		pdpb.RegisterPDServer(server, d)
		keyspacepb.RegisterKeyspaceServer(server, d)
		meta_storagepb.RegisterMetaStorageServer(server, d)
	}
}

// elsewhere is every refusal that is worth retrying. The client ignores status
// codes; it is the words "not primary" that make it look for another server.
func elsewhere(why string) error {
	return status.Error(codes.Unavailable, "not primary: "+why)
}

// refusal words a reply that holds no timestamps.
func refusal(req wire.Request, reply wire.Reply) error {
	switch {
	case reply.Verdict == wire.Refused:
		return elsewhere(reply.Reason.String())
	case reply.Verdict == wire.Redirected:
		return elsewhere("another process serves this keyspace")
	case reply.Verdict == wire.Forbidden:
		return status.Errorf(codes.PermissionDenied, "this certificate is limited to other tenants than %d", req.Tenant)
	case reply.Verdict == wire.WrongCluster:
		return status.Error(codes.FailedPrecondition, "another cluster now has this address; make a new client to join it")
	case req.Tenant == 0 || req.Tenant == noKeyspace:
		return status.Error(codes.InvalidArgument, "the client needs a keyspace: give it a tenant's ID, from 1")
	case reply.Verdict == wire.UnknownTenant:
		return status.Errorf(codes.NotFound, "there is no tenant %d; make it with `tso tenant create %[1]d`", req.Tenant)
	}
	return status.Errorf(codes.InvalidArgument, "cannot reserve %d timestamps at once", req.Count)
}

// url is an address as the client wants it. It uses TLS or not by its own settings, whatever the scheme.
func url(address ids.Address) string { return "http://" + string(address) }
