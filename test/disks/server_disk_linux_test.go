package disks

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

func TestServerServesWhileItsDiskHangs(t *testing.T) {
	rig.LongTest(t)
	r := rig.StartFaulty(t, rig.Shape{Config: cluster.Config{Servers: 1}})
	server := r.Servers()[0]
	machine := r.Machines[server]
	r.Outage(func() {
		server.Kill()
		server.Args = append(server.Args, "--data", filepath.Join(machine.Disk(), "data"))
		r.Restart(server)
	})
	r.AwaitFile(filepath.Join(machine.Disk(), "data"))
	machine.HangDisk(true)
	time.Sleep(rig.Stall) // Several writes fall due. The rig then demands service.
}
