package pd

import (
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/proto/pd/keyspacepb"
	"github.com/ledgerline/tso/proto/pd/meta_storagepb"
	"github.com/ledgerline/tso/proto/pd/pdpb"
)

// discovery implements the calls that a PD client sends to PD's leader. Any member that grants can route, so each
// member names itself as the leader. A member that is cut off refuses, and the client then tries the next member.
type discovery struct {
	pdpb.UnimplementedPDServer
	keyspacepb.UnimplementedKeyspaceServer
	meta_storagepb.UnimplementedMetaStorageServer
	Config
	losses losses
}

var errAiling = notPrimary("this member is unhealthy")

func (d *discovery) header(ctx context.Context) (Membership, *pdpb.ResponseHeader, error) {
	m, err := d.Member.Membership()
	if err != nil {
		return m, nil, notPrimary(err.Error())
	}
	switch named, err := d.Named(ctx, 0); {
	case err != nil:
		return m, nil, err
	case !wire.Foreign(named, m.Cluster):
	case d.Forward == nil: // An agent goes by several IDs, and checks this one at each request for timestamps.
		m.Cluster = named
	default:
		return m, nil, notPrimary("this member belongs to cluster " + m.Cluster.Hex())
	}
	return m, &pdpb.ResponseHeader{ClusterId: uint64(m.Cluster)}, nil
}

// GetMembers decides the client's member, since the client asks the listed URLs in sorted order and takes the first answer.
func (d *discovery) GetMembers(ctx context.Context, _ *pdpb.GetMembersRequest) (*pdpb.GetMembersResponse, error) {
	m, header, err := d.header(ctx)
	if err != nil {
		return nil, err
	} else if m.Ailing {
		return nil, errAiling
	}
	response := &pdpb.GetMembersResponse{Header: header}
	for i, address := range m.Peers {
		member := &pdpb.Member{Name: string(address), MemberId: uint64(i + 1), ClientUrls: []string{d.url(address)}}
		response.Members = append(response.Members, member)
		if address == m.Self {
			response.Leader = member
			if len(m.Peers) > 2 && !d.Connection(ctx).Started.Load() {
				// A new client has no poll to hold yet. If this member falls silent, the client must not spend 1 s asking it again.
				response.Members[i] = &pdpb.Member{Name: member.Name, MemberId: member.MemberId}
			}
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
	_ = d.Unwrapped.check(ctx) // Only to note an idle client. An error reaches the caller only from the stream.
	conn := d.Connection(ctx)
	hold, detour := conn.polls.note(ctx, time.Now(), !conn.Started.Swap(true))
	var earlier Membership
	if hold != nil && d.Forward != nil {
		earlier, _ = d.Member.Membership()
		select {
		case <-hold:
		case <-d.losses.next():
		case <-d.Closing:
		}
	}
	m, header, err := d.header(ctx)
	if err != nil {
		return nil, err
	} else if earlier.Ailing && m.Ailing { // At both ends of the hold, so no mere pause. The client would stay while polls get through.
		return nil, errAiling
	}
	before := conn.members.Swap(&m.Peers)
	if before != nil && !slices.Equal(*before, m.Peers) {
		return nil, notPrimary("the store's members have changed; list them again")
	}
	if detour && d.Forward != nil {
		m.Self = detourAddress(m.Self)
	}
	return &pdpb.GetClusterInfoResponse{
		Header: header, ServiceModes: []pdpb.ServiceMode{pdpb.ServiceMode_API_SVC_MODE}, TsoUrls: []string{d.url(m.Self)},
	}, nil
}

// GetMinTS gives the lower of the bounds of all tenants' timestamps. None of its errors may contain "Unimplemented", at which
// the client assumes a PD with one timeline, and returns its own tenant's next timestamp as the minimum.
func (d *discovery) GetMinTS(ctx context.Context, p *pdpb.GetMinTSRequest) (*pdpb.GetMinTSResponse, error) {
	reply, err := d.Ask(ctx, wire.BoundsRequest(ids.ClusterID(p.GetHeader().GetClusterId())))
	if err != nil {
		return nil, err
	}
	return &pdpb.GetMinTSResponse{Header: &pdpb.ResponseHeader{ClusterId: uint64(reply.Cluster)}, Timestamp: split(reply.First)}, nil
}

// LoadKeyspace serves clients that know their keyspace by name. A tenant's name is its ID in decimal.
//
// An unknown name is an error, as it is with PD. The client's constructor retries that for as long as its options allow.
func (d *discovery) LoadKeyspace(ctx context.Context, p *keyspacepb.LoadKeyspaceRequest) (*keyspacepb.LoadKeyspaceResponse, error) {
	_, header, err := d.header(ctx)
	if err != nil {
		return nil, err
	}
	id, _ := strconv.ParseUint(p.Name, 10, 32) // An error leaves 0 or noKeyspace, and neither is a tenant's.
	keyspace := &keyspacepb.KeyspaceMeta{Id: uint32(id), Name: p.Name}
	req := wire.Request{Tenant: tenantOf(keyspace.Id), Count: 1, Mode: wire.Direct}
	reply, err := d.Ask(ctx, req) // A member issues nothing, but redirects for a tenant that exists.
	if err != nil && reply.Verdict != wire.Redirected {
		return nil, refusal(req, err)
	}
	return &keyspacepb.LoadKeyspaceResponse{Header: header, Keyspace: keyspace}, nil
}

// Get always returns an empty result. Newer clients call Get at startup to look for PD's other services, and would
// keep retrying an error.
func (d *discovery) Get(ctx context.Context, _ *meta_storagepb.GetRequest) (*meta_storagepb.GetResponse, error) {
	_, header, err := d.header(ctx)
	if err != nil {
		return nil, err
	}
	return &meta_storagepb.GetResponse{Header: header}, nil
}
