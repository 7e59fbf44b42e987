// Package distance tells from round trips whether some peers are further away than the nearest, or only seem so. A client
// finds its zone by it, and a server finds out whether zones are apart at all.
//
// Queues only add to a round trip, so the quickest one says most about a distance. But the quickest of many samples is lower by
// chance than the quickest of a few, and among many peers one is always lucky. So a difference counts only if chance
// could hardly have made it.
package distance

import (
	"math"
	"math/bits"
	"time"

	"github.com/ledgerline/tso/internal/core/wire"
)

const (
	// Enough is how many slow replies it takes to show that a peer is far, and not just busy.
	Enough = 16
	// A peer is far if equally far peers would give such evidence only once in rarity times, for each pair that could have given it.
	rarity = 1000

	// Round trips are counted in two bins for each doubling, from finest up to about a second.
	finest = 1 << 16 * time.Nanosecond
	bins   = 30
)

// Trips is what has been measured of the round trips to one peer. The zero value has no sample.
type Trips struct {
	Least time.Duration
	// The counts stop at the most that they can hold. Least goes on falling, which only makes the peer harder to prove far.
	samples uint16
	counts  [bins]uint16
}

// Add takes in a round trip.
func (t *Trips) Add(took time.Duration) {
	took = max(took, 0)
	if t.samples == 0 || took < t.Least {
		t.Least = took
	}
	if t.samples < math.MaxUint16 {
		t.samples++
		t.counts[binOf(took)]++
	}
}

// Known reports whether there are Enough samples.
func (t *Trips) Known() bool { return t.samples >= Enough }

func binOf(took time.Duration) int {
	n := uint64(took / finest)
	doublings := max(bits.Len64(n)-2, 0)
	return min(2*doublings+int(n>>doublings), bins-1)
}

// beyond reports whether the peer is twice as far as a near one, and by a distance between zones.
//
// If the two were equally far, each of the quickest of all their samples would be the near one's with a chance of its
// share of the samples. So a run of them is evidence, whatever the noise is like, and a real distance shows in the end under any.
func (t *Trips) beyond(near *Trips, pairs int) bool {
	if t.Least < near.Least+max(near.Least, wire.LeastDistance) {
		return false
	}
	run := 0
	for _, count := range near.counts[:binOf(t.Least)] {
		run += int(count)
	}
	return float64(run)*math.Log1p(float64(t.samples)/float64(near.samples)) >= math.Log(rarity*float64(pairs))
}

// Comparison is how some peers lie.
type Comparison struct {
	Nearest    int // Its index, or -1 if there is no sample.
	Known, Far int // How many have Enough samples, and how many of those are far.
}

// Apart reports whether the peers seem to be in several zones: a third are far. In two zones or more, half are.
func (c Comparison) Apart() bool { return c.Far > 0 && 3*c.Far >= c.Known }

// Compare finds the nearest of some peers, and those that are far.
func Compare[Peer any](peers []Peer, tripsOf func(Peer) *Trips) Comparison {
	c := Comparison{Nearest: -1}
	var nearest *Trips
	sampled := 0
	for i, peer := range peers {
		t := tripsOf(peer)
		if t.samples == 0 {
			continue
		}
		sampled++
		if nearest == nil || t.Least < nearest.Least || t.Least == nearest.Least && t.samples > nearest.samples {
			c.Nearest, nearest = i, t
		}
	}
	for _, peer := range peers {
		if t := tripsOf(peer); t.Known() {
			c.Known++
			if t.beyond(nearest, max(sampled*(sampled-1)/2, 1)) {
				c.Far++
			}
		}
	}
	return c
}
