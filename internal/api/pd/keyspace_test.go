package pd_test

import (
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/api/apitest"
	"github.com/ledgerline/tso/internal/api/pd"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/proto/pd/keyspacepb"
)

// tenantless is a ready member of a store that has no tenants.
type tenantless struct{ api.Member }

func (tenantless) Membership() (pd.Membership, error) {
	return pd.Membership{Cluster: 1, Self: "a", Peers: []ids.Address{"a"}}, nil
}

func (tenantless) Ready() error { return nil }

func (tenantless) Ask(_ wire.Request, reply func(wire.Reply)) {
	reply(wire.Reply{Verdict: wire.UnknownTenant})
}

// A running client's new connection looks like a constructor's, for as long as its health checks are held up.
func TestUnknownKeyspaceIsAnErrorOnANewConnection(t *testing.T) {
	address, _ := apitest.Serve(t, apitest.AnyPort, api.Config{Oracle: tenantless{}, Member: tenantless{}})
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	for range 3 {
		if got, err := keyspacepb.NewKeyspaceClient(conn).LoadKeyspace(t.Context(), &keyspacepb.LoadKeyspaceRequest{Name: "7"}); err == nil {
			t.Errorf("there is no tenant 7, and LoadKeyspace found %v", got)
		}
		time.Sleep(time.Second)
	}
}
