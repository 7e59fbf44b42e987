package apis

import (
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/lab/cluster"
	"github.com/ledgerline/tso/internal/lab/knownbug"
)

func TestFloodCostsNoServerItsLeaseThoughAllShareTwoCores(t *testing.T) {
	knownbug.OnlyOnRequest(t) // It depends on the machine's speed.
	var allowed unix.CPUSet
	assert.NoError(unix.SchedGetaffinity(0, &allowed))
	var cores []int
	for core := 0; len(cores) < min(2, allowed.Count()); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	flood := exec.Command(os.Args[0], "-test.run=^TestFloodOfForwardedRequestsCostsNoServerItsLease$")
	flood.Stdout = t.Output()
	assert.NoError(cluster.Launch(flood, cores))
	if err := flood.Wait(); err != nil {
		t.Errorf("on two cores, the test of a flood ended with %v", err)
	}
}
