package detector

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
)

// A server on a slow link stretches its adaptive lease, and then misses no grant. But each of its requests crosses that link four
// times. So servers report their round trips to the store, and are compared by those too.

const (
	// slowMargin is by how much a slow server's round trips exceed the usual one. It is more than lies between the zones of a region.
	slowMargin = 4 * lease.Min / 3
	// slowPatience is for how long every one of them must do so. It is more than any adaptive lease, so no one stall is enough.
	slowPatience = 3 * lease.AdaptiveCap / 2
)

// noteRoundTrip takes in the round trip that a renewal reports, and returns whether the server's link is steadily slow.
// A fixed lease says how much delay its operator accepts.
func (j Judge) noteRoundTrip(c *Server, s *catalog.Server, roundTrip time.Duration) (slow bool) {
	c.roundTrip = roundTrip
	if !s.Adaptive || roundTrip < j.usualRoundTrip+slowMargin {
		c.slowSince = 0
		return false
	}
	c.slowSince = cmp.Or(c.slowSince, j.now)
	return c.steadilySlow(j.now)
}

func (c *Server) steadilySlow(now clock.Instant) bool {
	return c.slowSince != 0 && !c.slowSince.Within(slowPatience, now)
}

// medianRoundTrip returns the round trip that half of the live servers keep to. So at most half of them can count as slow.
func (j Judge) medianRoundTrip() time.Duration {
	var roundTrips []time.Duration
	for _, c := range j.all {
		if s := j.Record(c); s != nil && s.State == catalog.Live && c.roundTrip > 0 {
			roundTrips = append(roundTrips, min(c.roundTrip, lease.Max))
		}
	}
	if roundTrips == nil {
		return 0
	}
	slices.Sort(roundTrips)
	return roundTrips[(len(roundTrips)-1)/2]
}
