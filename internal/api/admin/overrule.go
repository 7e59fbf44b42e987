package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/report"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// ErrOthersUnknown means that some members have taken an overruling, and that it is not known whether there are more.
var ErrOthersUnknown = errors.New("none of them said in time who the members are")

// Overrule makes the store's members disregard some witnesses, and returns the members that it could not tell. It fails if
// it can tell none.
//
// The client's addresses may lack a member. Or they may include a former one, and then a member with an empty disk, which
// remembers none, refuses the call. So the members that have been told say who the others are, and of which cluster.
func (c Client) Overrule(ctx context.Context, witnesses []string) (missed []string, _ error) {
	return c.overrule(ctx, &tsov1.OverruleRequest{Addresses: witnesses})
}

// OverruleFiles is Overrule for what some servers' files say of earlier clusters.
func (c Client) OverruleFiles(ctx context.Context, servers []string) (missed []string, _ error) {
	return c.overrule(ctx, &tsov1.OverruleRequest{Addresses: servers, Files: true})
}

func (c Client) overrule(ctx context.Context, request *tsov1.OverruleRequest) (missed []string, _ error) {
	c = c.Remembering()
	told, err := c.overruleListed(ctx, request)
	if err != nil {
		return nil, err
	}
	cluster, others, err := c.othersKnownTo(ctx, told)
	if err != nil {
		return nil, fmt.Errorf("only at %s, since %w", strings.Join(told, ", "), ErrOthersUnknown)
	}
	if cluster == 0 {
		return others, nil
	}
	byID := Client{Members: c.Members, Credentials: c.Credentials, Cluster: cluster}.Remembering()
	_, errs := callEach(ctx, byID, others, func(ctx context.Context, member services) (*tsov1.OverruleResponse, error) {
		// A process of no cluster accepts any ID. But the operator has not listed it, and it may be another store's empty member.
		var trailer metadata.MD
		if _, err := member.Position(ctx, &tsov1.PositionRequest{}, grpc.Trailer(&trailer)); err != nil {
			return nil, err
		}
		if clusterIn(trailer) != cluster {
			return nil, status.Error(codes.Unavailable, "it is of no cluster yet")
		}
		return member.Overrule(ctx, request)
	})
	for i, err := range errs {
		if err != nil {
			missed = append(missed, others[i])
		}
	}
	return missed, nil
}

// overruleListed tells the members at the client's addresses, and returns those that took it. It fails if none did.
func (c Client) overruleListed(ctx context.Context, request *tsov1.OverruleRequest) (told []string, _ error) {
	_, errs := callEach(ctx, c, c.Members, func(ctx context.Context, member services) (*tsov1.OverruleResponse, error) {
		return member.Overrule(ctx, request)
	})
	for i, err := range errs {
		if err == nil {
			told = append(told, c.Members[i])
		}
	}
	if len(told) == 0 {
		return nil, errors.Join(errs...)
	}
	return told, nil
}

// othersKnownTo returns the cluster of some members, and its other members. The cluster is zero unless they name exactly one.
func (c Client) othersKnownTo(ctx context.Context, members []string) (_ ids.ClusterID, others []string, _ error) {
	type view struct {
		cluster ids.ClusterID
		status  report.Status
	}
	views, errs := callEach(ctx, c, members, func(ctx context.Context, member services) (v view, _ error) {
		var trailer metadata.MD
		response, err := member.Status(ctx, outlineRequest(report.Focus{}), grpc.Trailer(&trailer), grpc.MaxCallRecvMsgSize(MaxResponseBytes))
		if err == nil {
			v.cluster, err = clusterIn(trailer), json.Unmarshal([]byte(response.Json), &v.status)
		}
		return v, err
	})
	if !slices.Contains(errs, nil) {
		return 0, nil, errors.Join(errs...)
	}
	var clusters []ids.ClusterID
	known := slices.Clone(members)
	for _, v := range views {
		known = append(known, string(v.status.Store.Reporter)) // It may have been called by an alias.
		if v.cluster != 0 && !slices.Contains(clusters, v.cluster) {
			clusters = append(clusters, v.cluster)
		}
	}
	for _, v := range views {
		for _, m := range v.status.Store.Members {
			address := string(m.Address)
			if (v.cluster != 0 || len(clusters) == 0) && !slices.Contains(known, address) && len(others) < maxVetters {
				known, others = append(known, address), append(others, address)
			}
		}
	}
	if len(clusters) != 1 {
		return 0, others, nil
	}
	return clusters[0], others, nil
}

// callEach is askEach for one call, which is repeated at each member until it gives a definite answer.
func callEach[T any](ctx context.Context, c Client, members []string, call func(context.Context, services) (T, error)) ([]T, []error) {
	return askEach(ctx, c, members, func(ctx context.Context, one Client) (T, error) { return hedgedCall(ctx, one, call) })
}

// clusterIn returns the cluster that a call's trailer names, or zero.
func clusterIn(trailer metadata.MD) ids.ClusterID {
	cluster, _ := ids.ParseCluster(strings.Join(trailer[ClusterKey], ""))
	return cluster
}
