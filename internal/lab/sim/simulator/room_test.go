package simulator

import (
	"runtime"
	"testing"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

func TestPromisesHoldThoughLogsAreLostOrOutgrowTheirRoom(t *testing.T) {
	if testing.Short() {
		t.Skip("this takes over 10 s")
	}
	var compacted, failed, overran, lost int
	sim.Search(1, 60, runtime.GOMAXPROCS(0), sim.Size{Room: 4 << 10}, func(r sim.Result) bool {
		compacted, failed, overran, lost = compacted+r.Rooms.Compacted, failed+r.Rooms.Failed, overran+r.Rooms.Overran, lost+r.Rooms.Lost
		return scene.MustPass(t, r)
	})
	t.Logf("%d compactions ended, and %d failed; %d records did not fit; %d logs were lost", compacted, failed, overran, lost)
	if min(compacted, failed, overran, lost) < 60 {
		t.Error("too little happened to prove anything")
	}
}
