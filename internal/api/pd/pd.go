package pd

import (
	"context"
	"math"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/proto/pd/keyspacepb"
	"github.com/ledgerline/tso/proto/pd/meta_storagepb"
	"github.com/ledgerline/tso/proto/pd/pdpb"
	"github.com/ledgerline/tso/proto/pd/tsopb"
)

// noKeyspace is the keyspace ID sent by a client that was created without a keyspace.
const noKeyspace = math.MaxUint32

// tenantOf returns a keyspace's tenant. A client without a keyspace gets tenant 0, which never exists, and not the
// tenant whose ID happens to equal noKeyspace.
func tenantOf(keyspace uint32) ids.TenantID {
	if keyspace == noKeyspace {
		return 0
	}
	return ids.TenantID(keyspace)
}

// Ask makes one request of this process, and waits for the reply. Unless the reply holds timestamps, there is also an
// error. A redirect lists the live servers of the tenant's group, with the primary first if it is one of them.
type Ask func(context.Context, wire.Request) (wire.Reply, error)

// Forward gets timestamps from the tenant's primary in a given cluster, and returns the first.
type Forward func(ctx context.Context, cluster ids.ClusterID, tenant ids.TenantID, count uint32) (stamp.Timestamp, error)

// Membership is what a store member tells a client about the store.
type Membership struct {
	Cluster ids.ClusterID
	Self    ids.Address
	Peers   []ids.Address
	Ailing  bool // The member is unhealthy, and another can do better.
}

// Member is the part of a store member that the PD services use.
type Member interface {
	// Membership fails while the member is not ready, unless full disks keep every member from that.
	Membership() (Membership, error)
	// Hears reports whether the timestamp server has recently renewed its lease with this member.
	Hears(server ids.Address) bool
}

// Config holds the parts of the process that the PD services call.
type Config struct {
	Ask Ask
	// Connection returns the state of the connection on which a call came.
	Connection func(context.Context) *Connection
	Member     Member  // Nil on a timestamp server.
	Forward    Forward // Only on a store member.
	// Busy reports whether the member forwards so much that it should send clients away. It is set if Forward is.
	Busy    func() bool
	Scheme  string // "http" or "https".
	Closing <-chan struct{}

	Unwrapped *Unwrapped
	// Named returns the cluster that a call names, in a field or in its metadata.
	Named func(_ context.Context, field ids.ClusterID) (ids.ClusterID, error)
}

// Connection is what this process remembers about one PD client's connection. The zero value is ready to use.
type Connection struct {
	assignment Assignment
	polls      polls
	// Started is set by a health check or by GetClusterInfo, which a client first calls at the end of its constructor.
	Started atomic.Bool
	// members are the store's members at the last GetClusterInfo, or nil before the first.
	members atomic.Pointer[[]ids.Address]
}

// Register adds PD's services to a process's gRPC server.
func Register(server grpc.ServiceRegistrar, c Config) {
	c.Ask = c.asNamed(c.Ask)
	tsopb.RegisterTSOServer(server, &timestamps{Config: c})
	if c.Member != nil {
		d := &discovery{Config: c}
		d.losses.fleet, _ = c.Member.(Fleet)
		pdpb.RegisterPDServer(server, d)
		keyspacepb.RegisterKeyspaceServer(server, d)
		meta_storagepb.RegisterMetaStorageServer(server, d)
	}
}

// asNamed returns an Ask whose requests name the cluster in their call's metadata.
func (c Config) asNamed(ask Ask) Ask {
	return func(ctx context.Context, req wire.Request) (_ wire.Reply, err error) {
		req.Cluster, err = c.Named(ctx, req.Cluster)
		if err != nil {
			return wire.Reply{}, err
		}
		return ask(ctx, req)
	}
}

// notPrimary returns the error for any refusal that is worth retrying. The PD client ignores status codes, and looks
// for another server only if the message contains "not primary".
func notPrimary(why string) error {
	return status.Error(codes.Unavailable, "not primary: "+why)
}

// lasting reports whether a reply refuses a tenant for a reason that only an operator can remove.
func lasting(req wire.Request, reply wire.Reply) bool {
	return req.Tenant == 0 || reply.Verdict == wire.UnknownTenant || reply.Verdict == wire.Forbidden
}

// refusal words an error from Ask for the PD client.
func refusal(req wire.Request, err error) error {
	switch s := status.Convert(err); {
	case req.Tenant == 0:
		return status.Error(codes.InvalidArgument, "the client needs a keyspace that is a tenant's ID, from 1: as a number, or in decimal as a name")
	case s.Code() == codes.Unavailable:
		return notPrimary(s.Message())
	}
	return err
}

// url formats an address for the PD client. Given the wrong scheme, the client would list the members on a second
// connection. If only that one recovered from a partition, the client would stay with a member that it cannot use.
func (c Config) url(address ids.Address) string { return c.Scheme + "://" + string(address) }
