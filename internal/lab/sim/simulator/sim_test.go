package simulator

import (
	"bytes"
	"runtime"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/lab/sim"
	"github.com/ledgerline/tso/internal/lab/sim/scene"
)

// A slice that is quick under the race detector. CI runs thousands more with `tso-lab sim`.
func TestPromisesHoldUnderSeededFaults(t *testing.T) {
	var tally sim.Totals
	sim.Search(1, 60, runtime.GOMAXPROCS(0), sim.Size{}, func(r sim.Result) bool {
		tally.Add(r)
		return scene.MustPass(t, r)
	})
	if tally.Faults < 5*tally.Runs || tally.Issued < 100*tally.Runs || tally.Owed < tally.Runs/2 {
		t.Errorf("too little happened to prove anything: %v", tally)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	// The first time in parallel with others and untraced, as a search runs it.
	sim.Search(1000, 12, 4, sim.Size{}, func(searched sim.Result) bool {
		var first, second bytes.Buffer
		a, b := sim.Run(searched.Seed, sim.Size{}, &first), sim.Run(searched.Seed, sim.Size{}, &second)
		if a != searched || b != searched || !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Errorf("one seed went different ways:\n%+v\n%+v\n%+v", searched, a, b)
		}
		return true
	})
}

func BenchmarkSmallCluster(b *testing.B) {
	var simulated time.Duration
	for seed := uint64(1); b.Loop(); seed++ {
		simulated += sim.Run(seed, sim.Size{}, nil).Simulated
	}
	b.ReportMetric(simulated.Seconds()/b.Elapsed().Seconds(), "x-real-time")
}

func TestSiblingsShareTheirSetupAndGoDifferentWays(t *testing.T) {
	var traces [2]bytes.Buffer
	a, b := sim.Run(7, sim.Size{}, &traces[0]), sim.Run(7+sim.Kinds, sim.Size{}, &traces[1])
	first, _ := traces[0].ReadString('\n')
	second, _ := traces[1].ReadString('\n')
	if first != second || a.Digest == b.Digest {
		t.Errorf("siblings must have one setup and go different ways:\n%s%+v\n%s%+v", first, a, second, b)
	}
}
