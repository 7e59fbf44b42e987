package pd_test

import (
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/api/apitest"
	"github.com/ledgerline/tso/internal/api/pd"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/proto/pd/pdpb"
)

// ailing is a member whose clients would be better off with another.
type ailing struct{ tenantless }

func (ailing) Membership() (pd.Membership, error) {
	return pd.Membership{Cluster: 1, Self: "a", Peers: []ids.Address{"a", "b", "c", "d"}, Ailing: true}, nil
}

// A refusal sends the client to the next URL that it was given, and it may have no other.
func TestAilingMemberTellsANewClientOfTheOthers(t *testing.T) {
	if knownbug.Expect(t, `this member is unhealthy`) {
		return
	}
	address, _ := apitest.Serve(t, apitest.AnyPort, api.Config{Oracle: ailing{}, Member: ailing{}})
	conn := assert.Must(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	if got, err := pdpb.NewPDClient(conn).GetMembers(t.Context(), &pdpb.GetMembersRequest{}); len(got.GetMembers()) != 4 {
		t.Errorf("GetMembers = %v, %v; want four members", got, err)
	}
}
