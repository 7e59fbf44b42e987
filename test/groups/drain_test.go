package groups

import (
	"testing"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

// Promise 6. Nobody runs `tso server undrain`, and the server's process never ends.
func TestDrainStaysDone(t *testing.T) {
	rig.LongTest(t)
	t.Parallel()
	stall := func(r *rig.Rig, server *cluster.Process, meanwhile func()) {
		server.Pause()
		awaitFailover(r, server)
		meanwhile()
		server.Resume()
	}
	for name, story := range map[string]func(r *rig.Rig, server *cluster.Process, drain func()){
		"control: no fault": func(_ *rig.Rig, _ *cluster.Process, drain func()) { drain() },
		"the server then stalls for a moment": func(r *rig.Rig, server *cluster.Process, drain func()) {
			drain()
			stall(r, server, func() {})
		},
		"the server is stalled during the command": stall,
		"the store then restarts": func(r *rig.Rig, _ *cluster.Process, drain func()) {
			drain()
			rig.KillAll(r.Members())
			r.Restart(r.Members()...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := rig.Start(t, rig.Shape{Idle: true, Balanced: true, Groups: 9})
			server := r.Primary(1)
			story(r, server, func() { r.Operate("server drain %s", server.Address) })
			r.Must(r.WaitReady(rig.Deadline(t, rig.Patience)))
			r.ServesAll()
			r.Operate("rebalance") // What the balancer would do in 20 s.
			if leads := r.StatusNow().Server(server.Address).Primaries; leads > 0 {
				t.Errorf("%v was drained, and is the primary of %d groups:\n%s", server, leads, r.Operate("server list"))
			}
		})
	}
}

func awaitFailover(r *rig.Rig, server *cluster.Process) {
	r.T.Helper()
	r.Await("the server is dismissed", func(s cluster.Status) bool { return s.FailoverCount > 0 && !s.Server(server.Address).Alive })
}
