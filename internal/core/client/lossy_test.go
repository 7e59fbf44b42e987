package client

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// The servers are idle and streams are perfect, but datagrams are lost at random. Luck matters, so each case has many runs.
func TestBusyClientIsServedThoughMostOfItsDatagramsAreLost(t *testing.T) {
	for _, loss := range []float64{0.75, 0.9} { // The first is the loss of half in each direction.
		var waits []time.Duration
		for seed := range uint64(8) {
			s, luck := begin(t), rand.New(rand.NewPCG(seed, 5))
			s.keepBusy(3, time.Second, func(Send) bool { return true })
			waits = append(waits, s.keepBusy(3, 30*time.Second, func(Send) bool { return luck.Float64() >= loss }))
		}
		t.Logf("with a loss of %v, the longest waits were %v", loss, waits)
		if longest := slices.Max(waits); longest > 10*time.Second {
			t.Errorf("with a loss of %v, a call waited %v", loss, longest)
		}
	}
}
