package api

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/store"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

func (s *adminService) Supersede(ctx context.Context, p *tsov1.SupersedeRequest) (*tsov1.SupersedeResponse, error) {
	if who := identityOf(ctx); who.Role != trust.Unchecked.Role && who.Name != p.Member { // Or one key could speak as two members.
		return nil, status.Errorf(codes.PermissionDenied, "%v may speak only for itself", who)
	}
	if p.Member == "" || !ids.ValidName(p.Member) {
		return nil, status.Error(codes.InvalidArgument, "member must be the caller's address")
	}
	s.supersede(store.Succession{
		From: ids.Address(p.Member), Replaced: ids.ClusterID(p.Replaced), Successor: ids.ClusterID(p.Successor), Stopped: stamp.Timestamp(p.Stopped),
		Real: p.Real, Restored: stamp.Timestamp(p.Restored),
		Ancestry: report.List(p.Ancestry, func(id uint64) ids.ClusterID { return ids.ClusterID(id) }),
	})
	own, _ := s.store.Identify(nil)
	return &tsov1.SupersedeResponse{Cluster: uint64(own)}, nil
}
