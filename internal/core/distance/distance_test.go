package distance

import (
	"math/rand/v2"
	"testing"
	"time"
)

const us, ms = time.Microsecond, time.Millisecond

// survey compares peers after each eighth of so many samples, which go to them unevenly. Every third peer is near, and the
// others are further by apart. It returns the last comparison, and whether any found them apart.
func survey(seed uint64, peers, samples int, apart, noise time.Duration) (last Comparison, ever bool) {
	random, all := rand.New(rand.NewPCG(seed, 1)), make([]*Trips, peers)
	for i := range all {
		all[i] = new(Trips)
	}
	for n := 1; n <= samples; n++ {
		peer := (int(seed) + int(float64(peers)*random.Float64()*random.Float64())) % peers
		took := 100*us + time.Duration((random.ExpFloat64()+random.ExpFloat64())/2*float64(noise))
		if peer%3 != 0 {
			took += apart
		}
		all[peer].Add(took)
		if n%max(8, peers) == 0 {
			last = Compare(all, func(t *Trips) *Trips { return t })
			ever = ever || last.Apart()
		}
	}
	return last, ever
}

func TestNoiseAloneShowsNoDistance(t *testing.T) {
	for _, peers := range []int{2, 3, 6, 20, 60, 300} {
		for _, noise := range []time.Duration{0, ms, 5 * ms, 50 * ms} {
			misled := 0
			for seed := range uint64(100) {
				if _, ever := survey(seed, peers, 100*peers, 0, noise); ever {
					misled++
				}
			}
			if misled > 1 {
				t.Errorf("%d equally far peers, with %v of noise, seemed apart in %d surveys of 100", peers, noise, misled)
			}
		}
	}
}

// A large fleet has thousands of clients, and among several peers some pair always differs.
func TestHardlyOneSurveyInThousandsIsMisled(t *testing.T) {
	misled := 0
	for seed := range uint64(5000) {
		if _, ever := survey(seed, 8, 400, 0, 10*ms); ever {
			misled++
		}
	}
	if misled > 1 {
		t.Errorf("%d surveys of 5,000 were misled", misled)
	}
}

func TestARealDistanceShowsUnderMoreNoiseThanItself(t *testing.T) {
	for _, peers := range []int{3, 6, 60} {
		for _, c := range []struct{ apart, noise time.Duration }{{320 * us, 0}, {400 * us, 500 * us}, {ms, 2 * ms}, {10 * ms, 20 * ms}} {
			for seed := range uint64(20) {
				if found, _ := survey(seed, peers, 400*peers, c.apart, c.noise); !found.Apart() || found.Nearest%3 != 0 {
					t.Fatalf("%d peers, %+v, seed %d: found %+v", peers, c, seed, found)
				}
			}
		}
	}
}

func TestCountsThatAreFullStillShowTheDistance(t *testing.T) {
	peers := []*Trips{{}, {}}
	for range 1 << 16 {
		peers[0].Add(time.Hour)
		peers[1].Add(-ms)
	}
	if found := Compare(peers, func(t *Trips) *Trips { return t }); found != (Comparison{Nearest: 1, Known: 2, Far: 1}) {
		t.Errorf("found %+v", found)
	}
}
