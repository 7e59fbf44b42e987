package pd

import (
	"context"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/proto/pd/keyspacepb"
	"github.com/ledgerline/tso/proto/pd/meta_storagepb"
	"github.com/ledgerline/tso/proto/pd/pdpb"
)

// discovery implements the calls that a PD client sends to PD's leader. Any ready store member can route, so each
// member names itself as the leader. A member that is cut off refuses, and the client then tries the next member.
type discovery struct {
	pdpb.UnimplementedPDServer
	keyspacepb.UnimplementedKeyspaceServer
	meta_storagepb.UnimplementedMetaStorageServer
	Config
}

func (d *discovery) header() (Membership, *pdpb.ResponseHeader, error) {
	m, err := d.Member.Membership()
	if err != nil {
		return m, nil, notPrimary(err.Error())
	}
	return m, &pdpb.ResponseHeader{ClusterId: uint64(m.Cluster)}, nil
}

func (d *discovery) GetMembers(context.Context, *pdpb.GetMembersRequest) (*pdpb.GetMembersResponse, error) {
	m, header, err := d.header()
	if err != nil {
		return nil, err
	}
	response := &pdpb.GetMembersResponse{Header: header}
	for i, address := range m.Peers {
		member := &pdpb.Member{Name: string(address), MemberId: uint64(i + 1), ClientUrls: []string{d.url(address)}}
		response.Members = append(response.Members, member)
		if address == m.Self {
			response.Leader = member
		}
	}
	return response, nil
}

// GetClusterInfo selects the service mode in which requests name a keyspace. The client then asks one of TsoUrls
// where its keyspace is served. The member lists only itself, as the one process that is certainly up.
//
// The client makes this call every 3 s, and lists the members again if the call fails; otherwise it lists them once a
// minute. So the first call after a change of members fails, or every member on the client's list could be replaced
// unnoticed. Only the first may fail: the client may list the members on another connection, where this one cannot see it.
func (d *discovery) GetClusterInfo(ctx context.Context, _ *pdpb.GetClusterInfoRequest) (*pdpb.GetClusterInfoResponse, error) {
	d.Connection(ctx).started.Store(true)
	m, header, err := d.header()
	if err != nil {
		return nil, err
	}
	before := d.Connection(ctx).members.Swap(&m.Peers)
	if before != nil && !slices.Equal(*before, m.Peers) {
		return nil, notPrimary("the store's members have changed; list them again")
	}
	if d.Forward != nil && d.Connection(ctx).checks.needDetour(time.Now()) {
		m.Self = detourAddress(m.Self)
	}
	return &pdpb.GetClusterInfoResponse{
		Header: header, ServiceModes: []pdpb.ServiceMode{pdpb.ServiceMode_API_SVC_MODE}, TsoUrls: []string{d.url(m.Self)},
	}, nil
}

// GetMinTS always fails, because tenants share no timeline. The method cannot be left out: on an error that contains
// "Unimplemented", the client assumes a PD with one timeline, and returns its own tenant's next timestamp as the
// minimum.
func (d *discovery) GetMinTS(context.Context, *pdpb.GetMinTSRequest) (*pdpb.GetMinTSResponse, error) {
	return nil, status.Error(codes.FailedPrecondition, "there is no minimum timestamp, because each tenant has its own timeline; ask each tenant for a timestamp instead")
}

// LoadKeyspace serves clients that know their keyspace by name. A tenant's name is its ID in decimal.
//
// An unknown name is an error, except in the client's constructor, which would retry any error for 100 s. The
// constructor is given a tombstone, PD's record of a keyspace that does not exist, and the client's first request
// for a timestamp then fails with the reason.
func (d *discovery) LoadKeyspace(ctx context.Context, p *keyspacepb.LoadKeyspaceRequest) (*keyspacepb.LoadKeyspaceResponse, error) {
	_, header, err := d.header()
	if err != nil {
		return nil, err
	}
	keyspace := &keyspacepb.KeyspaceMeta{Id: keyspaceNamed(p.Name), Name: p.Name}
	req := wire.Request{Tenant: tenantOf(keyspace.Id), Count: 1, Mode: wire.Direct}
	reply, err := d.Ask(ctx, req) // A member issues nothing, but redirects for a tenant that exists.
	switch {
	case err == nil || reply.Verdict == wire.Redirected:
	case lasting(req, reply) && !d.Connection(ctx).started.Load():
		keyspace.State = keyspacepb.KeyspaceState_TOMBSTONE
	default:
		return nil, refusal(req, err)
	}
	return &keyspacepb.LoadKeyspaceResponse{Header: header, Keyspace: keyspace}, nil
}

// keyspaceNamed returns the ID that a name spells, or 0, which is no tenant's.
func keyspaceNamed(name string) uint32 {
	id, err := strconv.ParseUint(name, 10, 32)
	if err != nil {
		return 0
	}
	return uint32(id)
}

// Get always returns an empty result. Newer clients call Get at startup to look for PD's other services, and would
// keep retrying an error.
func (d *discovery) Get(context.Context, *meta_storagepb.GetRequest) (*meta_storagepb.GetResponse, error) {
	_, header, err := d.header()
	if err != nil {
		return nil, err
	}
	return &meta_storagepb.GetResponse{Header: header}, nil
}
