package test

import (
	"net/http"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/lab/cluster"
)

// Renewals and grants are datagrams, so the primary keeps its lease. The list of revoked keys travels on links.
func TestRevokedClientIsRefusedThoughNoServerReachesTheStoreByTCP(t *testing.T) {
	longTest(t)
	config := secure
	config.Network = true
	r := start(t, shape{Config: config, idle: true})
	thief := load(r.Certify(trust.Identity{Role: trust.Client, Name: "thief"}))
	primary := r.primary(1)
	served := func() bool { return tryHTTP(t, thief, primary.Address, takeTimestamp) == http.StatusOK }
	eventually(t, "the thief is served", served)

	members := r.Store()
	servers := r.Network().Others(append(members, cluster.Clients)...)
	noTCP := cluster.Condition{NoStreams: true}
	defer r.Network().Impair(servers, members, noTCP)()
	defer r.Network().Impair(members, servers, noTCP)()
	r.run("cert revoke %s", certificateIn(thief.Dir()))
	withholdRevokedFiles(r.Cluster)

	// The thief never stops asking. A call may fail as the group's ceiling runs out, which proves nothing.
	for revoked := time.Now(); time.Since(revoked) < 2*promise; time.Sleep(100 * time.Millisecond) {
		asked := time.Since(revoked)
		if served() && asked > promise {
			t.Fatalf("%v after the revocation, the primary still serves the thief", asked)
		}
	}
}
