package bench

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/test/rig"
)

func TestThreeGeneratorsShareALoadAndCheckMergesTheirReports(t *testing.T) {
	rig.LongTest(t)
	r := rig.Start(t, rig.Shape{Config: cluster.Config{Lease: 2 * time.Second}, Idle: true})
	const shares = 3
	var peers, reports []string
	for i := range shares {
		free, err := net.ListenPacket("udp", "127.0.0.1:0")
		r.Must(err)
		peers, reports = append(peers, free.LocalAddr().String()), append(reports, filepath.Join(r.Dir(), fmt.Sprint(i, ".report")))
		free.Close()
	}
	begins := time.Now().Add(3 * time.Second).Truncate(time.Second)
	var waits []func()
	for i := range shares {
		waits = append(waits, r.Begin("bench --store %s --tenants %d --clients 6 --rate 600 --seed 1 --duration 5s --start %d --share %d/%d --generators %s --report %s",
			r.StoreFlag(), len(r.Tenants), begins.Unix(), i, shares, strings.Join(peers, ","), reports[i]))
	}
	victim := r.Process(r.StatusNow().Group(1).Primary)
	time.Sleep(time.Until(begins.Add(2 * time.Second)))
	killed := time.Now()
	victim.Kill()
	for _, wait := range waits {
		wait()
	}

	plot := filepath.Join(r.Dir(), "run.svg")
	output := r.Operate("check --json --plot %s --window kill=%d,5s %s", plot, killed.Unix()-1, strings.Join(reports, " "))
	var summary struct {
		Figures map[string]float64
		Windows []struct{ Figures map[string]float64 }
	}
	r.Must(json.Unmarshal([]byte(output), &summary))
	for _, name := range []string{"requests", "handoffs_checked", "tenants_compared", "fault_excerpts_merged", "clock_error_max_ms"} {
		if summary.Figures[name] == 0 {
			t.Errorf("%s is 0 in %s", name, output)
		}
	}
	for _, name := range []string{"unanswered", "generators_missing", "clocks_unbounded", "calls_left_out"} {
		if summary.Figures[name] != 0 {
			t.Errorf("%s is not 0 in %s", name, output)
		}
	}
	if wait := summary.Windows[0].Figures["wait_max_ms"]; wait < 500 || wait > float64(rig.Promise.Milliseconds()) {
		t.Errorf("the dead server's tenants waited %v ms; want much of the 2 s lease, and at most %v", wait, rig.Promise)
	}
	_, err := os.Stat(plot)
	r.Must(err)
}
