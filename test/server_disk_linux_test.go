package test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
)

func TestServerServesWhileItsDiskHangs(t *testing.T) {
	longTest(t)
	r := startFaulty(t, shape{Config: cluster.Config{Servers: 1}})
	server := r.Servers()[0]
	machine := r.machines[server]
	r.outage(func() {
		server.Kill()
		server.Args = append(server.Args, "--data", filepath.Join(machine.Disk(), "data"))
		r.restart(server)
	})
	r.awaitFile(filepath.Join(machine.Disk(), "data"))
	machine.HangDisk(true)
	time.Sleep(stall) // Several writes fall due. The rig then demands service.
}
