package admin

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/report"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
)

// CheckNoUnwrapped returns an error that names the callers which finalizing an upgrade would stop. A member that is out of reach
// names none: the store itself refuses to finalize while one is down, and those callers' own errors say what to do.
func (c Client) CheckNoUnwrapped(ctx context.Context, store report.Store) error {
	if store.ClusterVersion >= version.WrappedPD {
		return nil
	}
	members := report.List(store.Members, func(m report.Member) string { return string(m.Address) })
	named, _ := askEach(ctx, c, members, func(ctx context.Context, one Client) ([]string, error) {
		return hedgedCall(ctx, one, func(ctx context.Context, member services) ([]string, error) {
			response, err := member.UnwrappedCallers(ctx, &tsov1.UnwrappedCallersRequest{})
			if status.Code(err) == codes.Unimplemented { // The store will say that it is of an older release.
				return nil, nil
			}
			return response.GetCallers(), err
		})
	})
	callers := slices.Compact(slices.Sorted(slices.Values(slices.Concat(named...))))
	if len(callers) == 0 {
		return nil
	}
	return refuse("nothing was finalized, since version %d would refuse TiKV's client at %s\n"+
		"give each its safepd.Announce(), or give --admit-unwrapped-pd to the members and servers, or to the agent; then wait 15 s, and repeat the command",
		version.WrappedPD, report.Abridge(callers))
}
