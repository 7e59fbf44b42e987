package fleet

import (
	"math/rand/v2"
	"testing"
	"time"
)

// skewed is a machine's clock, as a function of the reference.
type skewed struct {
	offset time.Duration
	drift  float64
}

func (c skewed) at(reference time.Duration) time.Duration {
	return c.offset + time.Duration(float64(reference)*(1+c.drift))
}

func TestTheBoundHoldsDownAChainOfDriftingClocksAndThroughAPartition(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	clocks := []skewed{{}, {time.Hour, 90e-6}, {-time.Minute, -90e-6}, {30 * time.Millisecond, 60e-6}}
	learnt := make([]offsets, len(clocks))
	learnt[0].isReference = true
	const end, cutFrom, cutTo = 100 * time.Second, 40 * time.Second, 60 * time.Second
	for now := time.Duration(0); now < end; now += probeInterval {
		for i := 1; i < len(clocks) && (now < cutFrom || now > cutTo); i++ {
			// The way back is much the slower, so the middle of a round trip is a poor guess.
			sent := now + time.Duration(i)*10*time.Millisecond
			read := sent + time.Duration(random.Int64N(int64(100*time.Microsecond)))
			received := read + time.Duration(random.Int64N(int64(2*time.Millisecond)))
			earliest, latest := learnt[i-1].reference(clocks[i-1].at(read))
			learnt[i].add(roundTrip(clocks[i].at(sent), clocks[i].at(received), earliest, latest))
		}
	}
	for i := range clocks {
		learnt[i].settle()
		for now := -time.Second; now < end+time.Second; now += 7 * time.Millisecond {
			earliest, latest := learnt[i].reference(clocks[i].at(now))
			if now < earliest || now > latest || latest-earliest > 10*time.Millisecond {
				t.Fatalf("at %v, machine %d put the reference between %v and %v", now, i, earliest, latest)
			}
		}
	}
}

func TestAClockThatJumpsIsNoLongerBelieved(t *testing.T) {
	var o offsets
	o.add(roundTrip(0, time.Millisecond, 0, 0))
	o.add(roundTrip(time.Second, time.Second+time.Millisecond, 2*time.Second, 2*time.Second))
	if earliest, latest := o.reference(0); o.known() || earliest != -unbounded || latest != unbounded {
		t.Errorf("after losing a second, the clock still claims a bound: %v to %v", earliest, latest)
	}
}
