package disks

import (
	"net/http"
	"testing"

	"github.com/ledgerline/tso/test/rig"
)

// The disruption budget of deploy/kubernetes, and the steps of an upgrade, stop a member whenever the others answer /readyz.
// With one disk full, that would leave no majority that can save a failover.
func TestMemberMayBeStoppedWhileTheOthersAreReady(t *testing.T) {
	r := rig.Start(t, rig.Shape{})
	followers := rig.Without(r.Members(), r.Leader())
	free := r.FillDisks(followers[0])
	rig.Eventually(t, "the member with the full disk is not ready", func() bool {
		return rig.TryHTTP(t, nil, followers[0].Address, "GET /readyz") == http.StatusServiceUnavailable
	})
	free()
	r.Must(r.WaitReady(rig.Deadline(t, rig.Patience)))

	// A node is drained that holds a member and a server.
	for _, p := range append(followers[1:2], r.Primary(1)) {
		_, err := p.Terminate(rig.Deadline(t, rig.Patience))
		r.Must(err)
	}
	r.ServesAll()
}
