package test

import (
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

// Promise 6. Nobody runs `tso server undrain`, and the server's process never ends.
func TestDrainStaysDone(t *testing.T) {
	longTest(t)
	t.Parallel()
	stall := func(r *rig, server *cluster.Process, meanwhile func()) {
		server.Pause()
		awaitFailover(r, server)
		meanwhile()
		server.Resume()
	}
	for name, story := range map[string]func(r *rig, server *cluster.Process, drain func()){
		"control: no fault": func(_ *rig, _ *cluster.Process, drain func()) { drain() },
		"the server then stalls for a moment": func(r *rig, server *cluster.Process, drain func()) {
			drain()
			stall(r, server, func() {})
		},
		"the server is stalled during the command": stall,
		"the store then restarts": func(r *rig, _ *cluster.Process, drain func()) {
			drain()
			killAll(r.Members())
			r.restart(r.Members()...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, shape{idle: true, balanced: true, groups: 9})
			server := r.primary(1)
			story(r, server, func() { r.run("server drain %s", server.Address) })
			r.must(r.WaitReady(deadline(t, patience)))
			r.servesAll()
			r.run("rebalance") // What the balancer would do in 20 s.
			if leads := r.status().Server(server.Address).Primaries; leads > 0 {
				t.Errorf("%v was drained, and is the primary of %d groups:\n%s", server, leads, r.run("server list"))
			}
		})
	}
}

func awaitFailover(r *rig, server *cluster.Process) {
	r.t.Helper()
	r.await("the server is dismissed", func(s cluster.Status) bool { return s.FailoverCount > 0 && !s.Server(server.Address).Alive })
}
