package bench

import (
	"context"
	"errors"
	"slices"

	"github.com/ledgerline/tso"
	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/lab/history"
)

// Oracle dials the client library, as a database node would.
func Oracle(store []string, credentials *trust.Credentials, options ...tso.Option) Dialer {
	if credentials != nil {
		options = append(slices.Clip(options), tso.WithCertificates(credentials.Dir()))
	}
	return func(ctx context.Context) (Client, error) {
		client, err := tso.Dial(dial.WithSource(dial.Unguarded(ctx), placeOf(ctx).streamSource()), store, options...)
		if err != nil {
			return nil, err
		}
		return oracleClient{client}, nil
	}
}

type oracleClient struct{ *tso.Client }

func (c oracleClient) Messages() uint64 { return c.Stats().Messages }

func (c oracleClient) Next(ctx context.Context, tenant uint64) (uint64, history.Outcome, error) {
	return c.Reserve(ctx, tenant, 1)
}

func (c oracleClient) Reserve(ctx context.Context, tenant uint64, count int) (uint64, history.Outcome, error) {
	timestamp, err := c.Client.Reserve(ctx, tso.TenantID(tenant), count)
	switch {
	case err == nil:
		return uint64(timestamp), history.Issued, nil
	case errors.Is(err, tso.ErrUnknownTenant):
		return 0, history.Unknown, err
	case ctx.Err() != nil:
		return 0, history.GaveUp, err
	default:
		return 0, history.Failed, err
	}
}
