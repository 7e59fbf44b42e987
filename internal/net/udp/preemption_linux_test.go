package udp

import (
	"context"
	"net"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
)

func TestWaitingForPacketsHoldsUpNoCollectionThoughPreemptionIsOff(t *testing.T) {
	const setting = "asyncpreemptoff=1"
	if os.Getenv("GODEBUG") == setting {
		sockets, _ := listenAnywhere(t, net.IPv4(127, 0, 0, 1))
		go sockets[0].Read(new(Batch))
		go assert.Must(NewWaiter()).Wait(time.Hour, Watched{})
		time.Sleep(100 * time.Millisecond)
		runtime.GC()
		return
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), "GODEBUG="+setting)
	if out, err := child.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}
