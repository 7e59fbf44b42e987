package revocation

import (
	"net/http"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// Renewals and grants are datagrams, so the primary keeps its lease. The list of revoked keys travels on links.
func TestRevokedClientIsRefusedThoughNoServerReachesTheStoreByTCP(t *testing.T) {
	rig.LongTest(t)
	config := rig.Secure
	config.Network = true
	r := rig.Start(t, rig.Shape{Config: config, Idle: true})
	thief := rig.LoadCredentials(r.Certify(trust.Identity{Role: trust.Client, Name: "thief"}))
	primary := r.Primary(1)
	served := func() bool { return rig.TryHTTP(t, thief, primary.Address, rig.TakeTimestamp) == http.StatusOK }
	rig.Eventually(t, "the thief is served", served)

	members := r.Store()
	servers := r.Network().Others(append(members, cluster.Clients)...)
	noTCP := cluster.Condition{NoStreams: true}
	defer r.Network().Impair(servers, members, noTCP)()
	defer r.Network().Impair(members, servers, noTCP)()
	r.Operate("cert revoke %s", rig.CertificateIn(thief.Dir()))
	rig.WithholdRevokedFiles(r.Cluster)

	// The thief never stops asking. A call may fail as the group's ceiling runs out, which proves nothing.
	for revoked := time.Now(); time.Since(revoked) < 2*rig.Promise; time.Sleep(100 * time.Millisecond) {
		asked := time.Since(revoked)
		if served() && asked > rig.Promise {
			t.Fatalf("%v after the revocation, the primary still serves the thief", asked)
		}
	}
}
