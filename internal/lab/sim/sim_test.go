package sim

import (
	"bytes"
	"runtime"
	"testing"
	"time"
)

func mustPass(t *testing.T, r Result) bool {
	t.Helper()
	if r.Err != nil {
		t.Errorf("seed %d: %v\nreplay: %s", r.Seed, r.Err, r.Replay())
	}
	return r.Err == nil
}

// A slice that is quick under the race detector. CI runs thousands more with `tso-lab sim`.
func TestPromisesHoldUnderSeededFaults(t *testing.T) {
	var tally Totals
	Search(1, 60, runtime.GOMAXPROCS(0), Size{}, func(r Result) bool {
		tally.Add(r)
		return mustPass(t, r)
	})
	if tally.Faults < 5*tally.Runs || tally.Issued < 100*tally.Runs || tally.Owed < tally.Runs/2 {
		t.Errorf("too little happened to prove anything: %v", tally)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	// The first time in parallel with others and untraced, as a search runs it.
	Search(1000, 12, 4, Size{}, func(searched Result) bool {
		var first, second bytes.Buffer
		a, b := Run(searched.Seed, Size{}, &first), Run(searched.Seed, Size{}, &second)
		if a != searched || b != searched || !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Errorf("one seed went different ways:\n%+v\n%+v\n%+v", searched, a, b)
		}
		return true
	})
}

func BenchmarkSmallCluster(b *testing.B) {
	var simulated time.Duration
	for seed := uint64(1); b.Loop(); seed++ {
		simulated += Run(seed, Size{}, nil).Simulated
	}
	b.ReportMetric(simulated.Seconds()/b.Elapsed().Seconds(), "x-real-time")
}

func TestSiblingsShareTheirSetupAndGoDifferentWays(t *testing.T) {
	var traces [2]bytes.Buffer
	a, b := Run(7, Size{}, &traces[0]), Run(7+Kinds, Size{}, &traces[1])
	first, _ := traces[0].ReadString('\n')
	second, _ := traces[1].ReadString('\n')
	if first != second || a.Digest == b.Digest {
		t.Errorf("siblings must have one setup and go different ways:\n%s%+v\n%s%+v", first, a, second, b)
	}
}
