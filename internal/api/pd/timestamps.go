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
	// patience is how long a request is retried here, because a refusal fails the client's whole
	// batch. With one more attempt it stays within the 3 s after which the client gives up.
	patience = 1500 * time.Millisecond
	// retryPause spaces attempts that were refused at once. Most are held before they are.
	retryPause = 10 * time.Millisecond
)

type timestamps struct {
	tsopb.UnimplementedTSOServer
	Config
}

// FindGroupByKeyspaceID names the tenant's primary. If that has fallen silent, it names
// a standby instead, so that the client is already waiting there when the lease runs out.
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
	group := &tsopb.KeyspaceGroup{Id: uint32(reply.Route.Group)} // The client only logs it.
	for i, address := range reply.Route.Members {
		group.Members = append(group.Members, &tsopb.KeyspaceGroupMember{Address: url(address), IsPrimary: i == chosen})
	}
	return &tsopb.FindGroupByKeyspaceIDResponse{Header: &tsopb.ResponseHeader{ClusterId: uint64(reply.Cluster)}, KeyspaceGroup: group}, nil
}

// Tso answers one request at a time: replies carry no ID, so their order is all that matches them.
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
			return elsewhere("this process is stopping")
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

// reserve returns the last of a range that lies within one millisecond.
//
// The client cannot be redirected, so a server whose tenant has gone elsewhere
// relays for it, as a standby would, until the client's own refresh finds the primary.
// A refusal is retried only where that can help: not under overload, nor at a store member, which never issues.
func (t *timestamps) reserve(ctx context.Context, req wire.Request) (stamp.Timestamp, error) {
	for began := time.Now(); ; {
		reply, err := t.Ask(ctx, req)
		if err != nil {
			return 0, err
		}
		switch last := reply.First + stamp.Timestamp(req.Count) - 1; {
		case reply.Verdict == wire.Issued && last.Counter() >= reply.First.Counter():
			return last, nil
		case reply.Verdict == wire.Issued: // It crossed into the next millisecond. Skipping values is harmless.
		case time.Since(began) > patience:
			return 0, refusal(req, reply)
		case reply.Verdict == wire.Redirected && t.Member == nil:
			req.Quiet, req.Group, req.Seen = true, reply.Route.Group, reply.Route.Seen
		case reply.Verdict == wire.Refused && reply.Reason != wire.Overloaded && t.Member == nil:
			time.Sleep(retryPause)
		default:
			return 0, refusal(req, reply)
		}
	}
}
