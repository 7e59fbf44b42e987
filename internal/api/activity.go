package api

import (
	"context"
	"strings"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/net/convert"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

func (s *adminService) Activity(_ context.Context, p *tsov1.ActivityRequest) (*tsov1.ActivityResponse, error) {
	if p.LeaderOnly {
		if err := s.store.ConfirmLead(); err != nil {
			return nil, adminError(err)
		}
	}
	return ActivityOf(s.store, p), nil
}

// ActivityOf answers a request for activity from what one member knows.
func ActivityOf(member Store, p *tsov1.ActivityRequest) *tsov1.ActivityResponse {
	a := member.Activity(store.Subject{Tenant: ids.TenantID(p.Tenant), Group: ids.GroupID(p.Group), Server: ids.Address(p.Server)})
	return &tsov1.ActivityResponse{
		Samples: convert.Each(a.Samples, sampleToProto), Events: convert.Each(a.Events, eventToProto),
		Tenants: convert.Each(a.Tenants, usageToProto), Groups: convert.Each(a.Groups, usageToProto), Servers: convert.Each(a.Servers, usageToProto),
	}
}

func usageToProto(u store.Usage) *tsov1.Usage {
	return &tsov1.Usage{
		Tenant: uint64(u.Tenant), Group: uint64(u.Group), Server: string(u.Server),
		Rate: u.Rate, Values: u.Values, Refused: u.Refused, LongestParkedUs: u.LongestParked.Microseconds(),
	}
}

func eventToProto(e *catalog.Event) *tsov1.Event {
	// Protobuf refuses a whole response for one string that is not UTF-8, and a text may have been cut inside a character.
	valid := func(text string) string { return strings.ToValidUTF8(text, "") }
	return &tsov1.Event{
		Number: e.Number, UnixMs: e.Time.Time().UnixMilli(), Kind: catalog.EventKinds[e.Kind], Result: e.Result, Key: uint64(e.Key),
		What: valid(e.What), Reason: valid(e.Reason), By: valid(e.By), From: valid(e.From),
		Tenants: convert.IDs[uint64](e.Tenants), Groups: convert.IDs[uint64](e.Groups), Servers: convert.Strings[string](e.Servers),
	}
}
