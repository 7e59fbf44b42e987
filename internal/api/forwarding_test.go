package api_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/api/apitest"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/wire"
)

func TestAMemberForwardsOnlyWhatItWouldRedirectAndGuessesNoServerIfThatFails(t *testing.T) {
	const cluster = 7
	known := redirectTo("a:1")
	known.Cluster = cluster
	for _, c := range []struct {
		own     wire.Reply
		fetched error
		code    int
		says    string
		advice  string
	}{
		{known, nil, 200, `"first":"99"`, "a:1"},
		{known, errors.New("cut off"), 503, "retry", ""},
		{known, wire.NoLease, 503, "no lease", ""},
		{known, api.ErrUnknownTenant, 404, "no tenant 42", ""},
		{wire.Reply{Verdict: wire.WrongCluster}, nil, 503, "another cluster", ""},
	} {
		member, _ := apitest.Serve(t, apitest.AnyPort, api.Config{
			Oracle: always{reply: c.own}, Member: deafTo(""),
			Forward: func(_ context.Context, in ids.ClusterID, tenant ids.TenantID, count uint32) (stamp.Timestamp, error) {
				if in != cluster || tenant != 42 || count != 3 {
					t.Errorf("forwarded %d values of tenant %d in cluster %d", count, tenant, in)
				}
				return 99, c.fetched
			},
		})
		response, body := fetch(t, member, "POST /v1/tenants/42/timestamps?count=3")
		if advice := response.Header.Get("Tso-Server"); response.StatusCode != c.code || !strings.Contains(body, c.says) || advice != c.advice {
			t.Errorf("got %d %s, and the advice %q; want %d %s, and %q", response.StatusCode, body, advice, c.code, c.says, c.advice)
		}
	}
}
