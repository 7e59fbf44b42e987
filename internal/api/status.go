package api

import (
	"math"

	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// StatusToProto converts a store's status to the Admin service's response.
func StatusToProto(s store.Status) *tsov1.StatusResponse {
	return &tsov1.StatusResponse{
		Store: &tsov1.Store{
			Cluster: uint64(s.Cluster), Reporter: string(s.Self), Leader: string(s.Leader),
			Members: convert.Each(s.Members, memberToProto), Revision: uint64(s.Revision), LeaseMs: s.Lease.Milliseconds(),
			UnixMs: s.Time.Time().UnixMilli(), ClockOffsetMs: s.ClockOffset.Milliseconds(), SaveUs: s.SaveTime.Microseconds(),
			ClusterVersion: uint32(s.Version),
			MemberChange:   s.MemberChange,
			Witnesses: convert.Each(s.Witnesses, func(w store.Witness) *tsov1.Witness {
				return &tsov1.Witness{Address: string(w.Address), Remembers: w.Remembers}
			}),
		},
		Servers:        convert.Each(s.Servers, serverToProto),
		Groups:         convert.Each(s.Groups, groupToProto),
		Transfers:      convert.Each(s.Transfers, transferToProto),
		Offsets:        convert.Each(s.Offsets, func(o catalog.Offset) *tsov1.Offset { return offsetToProto(o, s.LeastOffset) }),
		LeastOffsetMs:  uint64(s.LeastOffset / stamp.Millisecond),
		Limits:         convert.Each(catalog.SortedLimits(s.Limits), limitToProto),
		Throttled:      convert.Each(s.Throttled, throttledToProto),
		BalancerPaused: s.BalancerPaused,
		Failovers:      convert.Each(s.Failovers, failoverToProto),
		FailoverCount:  s.FailoverCount,
		Samples:        convert.Each(s.Samples, sampleToProto),
	}
}

func offsetToProto(o catalog.Offset, least stamp.Timestamp) *tsov1.Offset {
	return &tsov1.Offset{
		Tenant: uint64(o.Tenant), OffsetMs: uint64(max(o.InUse, least) / stamp.Millisecond), Advancing: o.Announced != 0, Suspended: o.Suspended,
	}
}

func limitToProto(l catalog.TenantLimit) *tsov1.Limit {
	return &tsov1.Limit{Tenant: uint64(l.Tenant), Requests: l.Rates.Requests, Values: l.Rates.Values}
}

func throttledToProto(t msg.Throttled) *tsov1.Throttled {
	return &tsov1.Throttled{Tenant: uint64(t.Tenant), ByLimit: t.Reason == wire.OverLimit}
}

func failoverToProto(f store.Failover) *tsov1.Failover {
	return &tsov1.Failover{
		Server: string(f.Server), Groups: uint32(f.Groups), Vacant: uint32(f.Vacant),
		BeganUnixMs: f.Began.Time().UnixMilli(), TookMs: f.Took.Milliseconds(),
	}
}

func sampleToProto(s store.Sample) *tsov1.Sample {
	return &tsov1.Sample{UnixMs: s.Time.Time().UnixMilli(), Rate: s.Rate, Refused: s.Refused, LongestParkedUs: s.LongestParked.Microseconds()}
}

func memberToProto(m store.MemberStatus) *tsov1.Member {
	return &tsov1.Member{Address: string(m.Address), Reachable: m.Reachable, Voter: m.Voter, Joining: m.Joining, Leaving: m.Leaving, Build: buildToProto(m.Build)}
}

func buildToProto(b version.Build) *tsov1.Build {
	return &tsov1.Build{Name: b.Name, NewestClusterVersion: uint32(b.Newest)}
}

func serverToProto(s store.ServerStatus) *tsov1.Server {
	return &tsov1.Server{
		Address: string(s.Address), Zone: s.Zone, Alive: s.Alive, Primaries: uint32(s.Primaries), Draining: s.Draining,
		Rate: uint64(math.Round(s.Rate)), Ready: s.Ready, SilenceMs: s.Silence.Milliseconds(), LeaseMs: s.Length.Milliseconds(),
		Build: buildToProto(s.Build),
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
		Members: convert.Strings[string](t.Members), QueuedUnixMs: t.Queued.Time().UnixMilli(),
	}
}
