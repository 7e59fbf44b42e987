package identity

import (
	"fmt"
	"net/http"
	"os/exec"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/net/stream"
	tsov1 "github.com/ledgerline/tso/proto/ledgerline/tso/v1"
	"github.com/ledgerline/tso/test/rig"
)

// In these tests an address has passed to a process that would refuse the caller for good, were the call meant for it.

// reserveWithoutTLS makes a gRPC call that names a cluster in its field, and in its metadata.
func reserveWithoutTLS(t *testing.T, address string, field ids.ClusterID, inMetadata string) codes.Code {
	conn := assert.Must(stream.Connect(address, nil, trust.Process))
	defer conn.Close()
	ctx := metadata.AppendToOutgoingContext(rig.Deadline(t, rig.Patience), "tso-cluster", inMetadata)
	_, err := tsov1.NewOracleClient(conn).Reserve(ctx, &tsov1.ReserveRequest{Tenant: 1, Count: 1, Cluster: uint64(field)})
	return status.Code(err)
}

func TestClusterUnderTLSGivesAnothersCallerARetryableRefusal(t *testing.T) {
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	own := r.OwnCluster()
	for _, p := range []*cluster.Process{r.Members()[0], r.Primary(1)} {
		for _, try := range []struct {
			named ids.ClusterID
			http  int
			grpc  codes.Code
		}{{own, http.StatusForbidden, codes.PermissionDenied}, {own ^ 2, http.StatusServiceUnavailable, codes.Unavailable}} {
			if code := rig.TryHTTP(t, nil, p.Address, "POST /v1/tenants/1/timestamps?cluster="+try.named.Hex()); code != try.http {
				t.Errorf("%s answers %d; want %d", p.Name, code, try.http)
			}
			if code := reserveWithoutTLS(t, p.Address, 0, try.named.Hex()); code != try.grpc {
				t.Errorf("%s answers %v; want %v", p.Name, code, try.grpc)
			}
		}
	}
}

// A process reads no message of a caller that has no certificate.
func TestClusterUnderTLSGivesARetryableRefusalThoughOnlyTheMessageNamesAnother(t *testing.T) {
	if knownbug.Expect(t, `the refusal is PermissionDenied`) {
		return
	}
	r := rig.Start(t, rig.Shape{Config: rig.Secure, Idle: true})
	if code := reserveWithoutTLS(t, r.Primary(1).Address, r.OwnCluster()^2, ""); code != codes.Unavailable {
		t.Errorf("the refusal is %v", code)
	}
}

func TestServerThatIsReachedByADeadOnesNameGivesARetryableRefusal(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	call := fmt.Sprintf("POST /v1/tenants/1/timestamps?cluster=%s", r.OwnCluster().Hex())
	if code := rig.TryHTTP(t, nil, r.Servers()[0].Address, call, "Host: dead.example:7101"); code != http.StatusServiceUnavailable {
		t.Errorf("it answers %d", code)
	}
}

func TestPythonClientLeavesAnAddressThatRejectsIt(t *testing.T) {
	rig.NeedPython(t)
	const program = `
import sys
sys.path.insert(0, "../../examples/python")
import tso_client
tso_client.random.shuffle = lambda addresses: addresses.sort()
class Client(tso_client.Client):
    def _call(self, method, address, path):
        if address == "a":
            return 403, {}, {"error": "another cluster's"}
        return 200, {}, {"first": "7", "cluster": "1", "had": ["a", "b", "c"]}
assert Client(["a", "b", "c"]).reserve(1) == 7
client = Client(["b", "c"], cluster="1")
client._server = "a"
try:
    client.reserve(1)
except tso_client.Rejected:
    assert client.reserve(1) == 7`
	if out, err := exec.CommandContext(rig.Deadline(t, rig.Patience), "python3", "-B", "-c", program).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
