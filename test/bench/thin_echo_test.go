package bench

import (
	"encoding/json"
	"net"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerline/tso/test/rig"
)

func freeUDPAddress(r *rig.Rig) string {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	r.Must(err)
	defer socket.Close()
	return socket.LocalAddr().String()
}

func TestBenchGivesTheThinEchoAndTheBusiestTenantsFiguresOfTheirOwn(t *testing.T) {
	r := rig.Start(t, rig.Shape{Idle: true})
	address := freeUDPAddress(r)
	echo := exec.CommandContext(t.Context(), rig.Binary, "echo", "--readers", "1", "--listen", address)
	r.Must(echo.Start())
	t.Cleanup(func() { _ = echo.Wait() }) // The end of the test's context kills it.

	// At a skew of 3, the most popular tenant gets 83% of the requests.
	flags := "--store " + r.StoreFlag() + " --tenants 5 --skew 3 --busiest 1 --seed 1 --thin-rate 100 --thin-echo " + address
	expectParts := func(f map[string]float64) {
		t.Helper()
		busiest, rest, thin := f["busiest_requests"], f["rest_requests"], f["thin_requests"]
		if busiest+rest != f["requests"] || rest == 0 || busiest < 2*rest || thin == 0 || thin > f["requests"]/2 || f["thin_wait_p50_ms"] == 0 {
			t.Errorf("want most requests for the busiest tenant, the remainder for the rest, and a thin echo; got %v", f)
		}
	}
	var alone map[string]float64
	r.Must(json.Unmarshal([]byte(r.Operate("bench %s %s", flags, smallLoad)), &alone))
	expectParts(alone)

	// The echo is stopped for the last second of a shared run, and so holds up no request of the oracle.
	report, begins := filepath.Join(r.Dir(), "report"), time.Now().Add(3*time.Second).Truncate(time.Second)
	wait := r.Begin("bench %s --clients 5 --rate 500 --patience 1s --duration 3s --start %d --share 0/1 --generators %s --report %s",
		flags, begins.Unix(), freeUDPAddress(r), report)
	time.Sleep(time.Until(begins.Add(2 * time.Second)))
	r.Must(echo.Process.Signal(syscall.SIGSTOP))
	wait()
	var summary struct {
		Figures map[string]float64
		Windows []struct{ Figures map[string]float64 }
	}
	r.Must(json.Unmarshal([]byte(r.Operate("check --json --window before=0s,1s --window after=2s,3s %s", report)), &summary))
	before, after := summary.Windows[0].Figures, summary.Windows[1].Figures
	expectParts(summary.Figures)
	expectParts(before)
	if before["thin_unanswered"] != 0 || after["thin_unanswered"] == 0 || after["unanswered"] != 0 {
		t.Errorf("want unanswered requests only from the echo, once it has stopped; got %v and then %v", before, after)
	}
}
