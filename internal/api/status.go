package api

import (
	"math"

	"github.com/ledgerline/tso/internal/catalog"
	"github.com/ledgerline/tso/internal/convert"
	"github.com/ledgerline/tso/internal/store"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

func statusToProto(s store.Status) *tsov1.StatusResponse {
	return &tsov1.StatusResponse{
		Store: &tsov1.Store{
			Cluster: uint64(s.Cluster), Reporter: string(s.Self), Leader: string(s.Leader),
			Members: convert.Each(s.Members, memberToProto), Revision: uint64(s.Revision), LeaseMs: s.Lease.Milliseconds(),
		},
		Servers:        convert.Each(s.Servers, serverToProto),
		Groups:         convert.Each(s.Groups, groupToProto),
		Transfers:      convert.Each(s.Transfers, transferToProto),
		BalancerPaused: s.BalancerPaused,
	}
}

func memberToProto(m store.MemberStatus) *tsov1.Member {
	return &tsov1.Member{Address: string(m.Address), Reachable: m.Reachable, Voter: m.Voter}
}

func serverToProto(s store.ServerStatus) *tsov1.Server {
	return &tsov1.Server{
		Address: string(s.Address), Zone: s.Zone, Alive: s.Alive, Primaries: uint32(s.Primaries), Draining: s.Draining,
		Rate: uint64(math.Round(s.Rate)),
	}
}

func groupToProto(g store.GroupStatus) *tsov1.Group {
	return &tsov1.Group{
		Id: uint64(g.ID), Primary: string(g.Primary), Members: convert.Strings[string](g.Members),
		Ceiling: uint64(g.Ceiling), Tenants: convert.IDs[uint64](g.Tenants), Epoch: uint64(g.Epoch), Pinned: g.Pinned,
		Rate: uint64(math.Round(g.Rate)),
	}
}

func transferToProto(t catalog.Transfer) *tsov1.Transfer {
	return &tsov1.Transfer{
		Kind: string(t.Kind), Source: uint64(t.Source), Target: uint64(t.Target),
		Tenants: convert.IDs[uint64](t.Tenants), Server: string(t.Server), Sealed: t.Sealed != 0,
		Members: convert.Strings[string](t.Members),
	}
}
