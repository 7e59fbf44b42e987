package simulator

import (
	"runtime"
	"testing"

	"github.com/ledgerline/tso/internal/lab/knownbug"
	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestRecordOfAFailedDiskHoldsUpNoMajorityOnceItIsNeedless(t *testing.T) {
	knownbug.OnlyOnRequest(t) // About one seed in 150 shows it.
	sim.Search(1, 1000, runtime.GOMAXPROCS(0), sim.Size{FailedDisk: true}, func(r sim.Result) bool { return scene.MustPass(t, r) })
}
