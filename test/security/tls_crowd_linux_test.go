package security

import (
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/lacking"
	"github.com/ledgerline/tso/test/rig"
)

// The peak's 60 servers and 8,000 clients share 16 cores, and the store is dead for 20 s.
func TestCrowdUnderTLSIsServedSoonAfterAnOutageOfTheStore(t *testing.T) {
	knownbug.OnlyOnRequest(t) // It takes minutes, and the whole machine.
	if os.Geteuid() != 0 || runtime.NumCPU() < 16 {
		lacking.Skip(t, "experiments/strain needs root, and this run 16 cores")
	}
	script := exec.Command("taskset", "-c", "0-9", "../../experiments/strain/run.sh", rig.Binary, "store", "30000")
	script.Env = append(os.Environ(), "TLS=1", "SERVERS=60", "CLIENTS=8000", "SERVER_CPUS=10-15")
	out, err := script.CombinedOutput()
	t.Logf("%s", out)
	if err != nil {
		t.Error(err)
	}
}
