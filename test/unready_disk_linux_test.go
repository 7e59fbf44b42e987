package test

import (
	"net/http"
	"testing"
)

// The disruption budget of deploy/kubernetes, and the steps of an upgrade, stop a member whenever the others answer /readyz.
// With one disk full, that would leave no majority that can save a failover.
func TestMemberMayBeStoppedWhileTheOthersAreReady(t *testing.T) {
	r := start(t, shape{})
	followers := without(r.Members(), r.leader())
	free := r.fillDisks(followers[0])
	eventually(t, "the member with the full disk is not ready", func() bool {
		return tryHTTP(t, nil, followers[0].Address, "GET /readyz") == http.StatusServiceUnavailable
	})
	free()
	r.must(r.WaitReady(deadline(t, patience)))

	// A node is drained that holds a member and a server.
	for _, p := range append(followers[1:2], r.primary(1)) {
		_, err := p.Terminate(deadline(t, patience))
		r.must(err)
	}
	r.servesAll()
}
