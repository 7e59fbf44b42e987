package simulator

import (
	"runtime"
	"testing"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestPromisesHoldThoughAMemberIsRestoredWhileTheStoreRestarts(t *testing.T) {
	if testing.Short() {
		t.Skip("this takes over 10 s")
	}
	sim.Search(1, 60, runtime.GOMAXPROCS(0), sim.Size{Restores: true}, func(r sim.Result) bool { return scene.MustPass(t, r) })
}
