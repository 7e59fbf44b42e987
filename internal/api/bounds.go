package api

import (
	"context"
	"errors"
	"net/http"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/wire"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// Any process gives the bounds of all tenants' timestamps. A member reads them, and a server or an agent asks a member.

func (s *oracleService) Bounds(ctx context.Context, p *tsov1.BoundsRequest) (*tsov1.BoundsResponse, error) {
	cluster, err := clusterOfCall(ctx, ids.ClusterID(p.Cluster))
	if err != nil {
		return nil, err
	}
	reply, err := s.plain.ask(ctx, wire.BoundsRequest(cluster))
	if reply.Reason == wire.NoStore && s.store != nil {
		return nil, explainNoBounds(s.store, err)
	}
	if err != nil {
		return nil, err
	}
	return &tsov1.BoundsResponse{Min: uint64(reply.First), Max: uint64(reply.Max), Cluster: uint64(reply.Cluster)}, nil
}

// explainNoBounds words a member's refusal so that an operator's client can tell a store that does not serve from one out of reach.
func explainNoBounds(store Store, refusal error) error {
	err := store.Read(func(c *catalog.Catalog) *catalog.Error { return c.CheckKnows(0) })
	if _, unknown := errors.AsType[*catalog.Error](err); unknown {
		return adminError(err)
	}
	return errorWithDetail(codes.Unavailable, status.Convert(refusal).Message(), &tsov1.NotLeader{})
}

func serveBounds(w http.ResponseWriter, r *http.Request, plain *plainCalls) {
	ctx, cancel := outlastHalfClose(r.Context())
	defer cancel()
	var reply wire.Reply
	cluster, err := namedCluster(clusterNames(r)...)
	if err == nil {
		reply, err = plain.ask(ctx, wire.BoundsRequest(cluster))
	}
	if err != nil {
		writeFailure(w, err)
		return
	}
	writeJSON(w, http.StatusOK, struct {
		Min     uint64 `json:"min,string"`
		Max     uint64 `json:"max,string"`
		Cluster string `json:"cluster"`
	}{uint64(reply.First), uint64(reply.Max), reply.Cluster.Hex()})
}
