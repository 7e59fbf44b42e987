package pd

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/proto/pd/pdpb"
	"github.com/ledgerline/tso/proto/pd/tsopb"
)

const (
	// retryBudget is how long the server retries a request itself, because a refusal fails the PD client's whole
	// batch. The budget plus one last attempt stays within the client's 3 s timeout.
	retryBudget = 1500 * time.Millisecond
	// retryPause is the wait after a refusal. The pause matters only for immediate refusals: most requests are parked
	// for a while before being refused.
	retryPause = 10 * time.Millisecond
)

// timestamps implements PD's timestamp service.
type timestamps struct {
	tsopb.UnimplementedTSOServer
	Config
}

// FindGroupByKeyspaceID names the tenant's primary. If the primary's heartbeats have stopped, the response names a
// standby instead, so that the client is already waiting at the standby when the lease expires.
func (t *timestamps) FindGroupByKeyspaceID(ctx context.Context, p *tsopb.FindGroupByKeyspaceIDRequest) (*tsopb.FindGroupByKeyspaceIDResponse, error) {
	req := wire.Request{Cluster: ids.ClusterID(p.GetHeader().GetClusterId()), Tenant: ids.TenantID(p.KeyspaceId), Count: 1}
	reply, err := t.Ask(ctx, req)
	if err != nil {
		return nil, err
	}
	if len(reply.Route.Members) == 0 {
		return nil, refusal(req, reply)
	}
	chosen := 0
	if t.Member != nil {
		chosen = max(0, slices.IndexFunc(reply.Route.Members, t.Member.Hears))
	}
	group := &tsopb.KeyspaceGroup{Id: uint32(reply.Route.Group)} // The client only logs the ID, so truncation is harmless.
	for i, address := range reply.Route.Members {
		group.Members = append(group.Members, &tsopb.KeyspaceGroupMember{Address: url(address), IsPrimary: i == chosen})
	}
	return &tsopb.FindGroupByKeyspaceIDResponse{Header: &tsopb.ResponseHeader{ClusterId: uint64(reply.Cluster)}, KeyspaceGroup: group}, nil
}

// Tso answers one request at a time, because PD's replies carry no ID and the client matches them to requests by
// order.
func (t *timestamps) Tso(stream tsopb.TSO_TsoServer) error {
	requests, ended := make(chan *tsopb.TsoRequest), make(chan error, 1)
	go func() { ended <- receive(stream, requests) }()
	for {
		select {
		case p := <-requests:
			response, err := t.answer(stream.Context(), p)
			if err == nil {
				err = stream.Send(response)
			}
			if err != nil {
				return err
			}
		case err := <-ended:
			return err
		case <-t.Closing:
			return notPrimary("this process is stopping")
		}
	}
}

func receive(stream tsopb.TSO_TsoServer, requests chan<- *tsopb.TsoRequest) error {
	for {
		p, err := stream.Recv()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		select {
		case requests <- p:
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}

func (t *timestamps) answer(ctx context.Context, p *tsopb.TsoRequest) (*tsopb.TsoResponse, error) {
	h := p.GetHeader()
	last, err := t.reserve(ctx, wire.Request{
		Cluster: ids.ClusterID(h.GetClusterId()), Tenant: ids.TenantID(h.GetKeyspaceId()), Count: p.Count,
	})
	if err != nil {
		return nil, err
	}
	return &tsopb.TsoResponse{
		Header:    &tsopb.ResponseHeader{ClusterId: h.GetClusterId(), KeyspaceId: h.GetKeyspaceId(), KeyspaceGroupId: h.GetKeyspaceGroupId()},
		Count:     p.Count,
		Timestamp: &pdpb.Timestamp{Physical: int64(last / stamp.Millisecond), Logical: int64(last.Counter())},
	}, nil
}

// reserve obtains a range of timestamps that lies within one millisecond, and returns the last timestamp of the
// range.
//
// The PD client cannot follow a redirect. A server that is no longer the tenant's primary therefore relays the
// request, as a standby would, until the client's periodic refresh finds the new primary. A refusal is retried only
// where a retry can help: not under overload, and not at a store member, which never issues.
func (t *timestamps) reserve(ctx context.Context, req wire.Request) (stamp.Timestamp, error) {
	began := time.Now()
	for {
		reply, err := t.Ask(ctx, req)
		if err != nil {
			return 0, err
		}
		last := reply.First + stamp.Timestamp(req.Count) - 1
		switch {
		case reply.Verdict == wire.Issued && last.Counter() >= reply.First.Counter():
			return last, nil
		case reply.Verdict == wire.Issued: // The range spans two milliseconds. Ask again: skipping values is harmless.
		case time.Since(began) > retryBudget:
			return 0, refusal(req, reply)
		case reply.Verdict == wire.Redirected && t.Member == nil:
			req.Group, req.Seen = reply.Route.Group, reply.Route.Seen
		case reply.Verdict == wire.Refused && reply.Reason != wire.Overloaded && t.Member == nil:
			time.Sleep(retryPause)
		default:
			return 0, refusal(req, reply)
		}
	}
}
