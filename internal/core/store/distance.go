package store

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
)

// The store's timeouts suit members that are close together. With timeouts shorter than a round trip, no heartbeat would be
// fresh and no election would end. So each member measures its round trips, and lengthens its timeouts by its distance: the
// time by which the round trip to a majority exceeds nearRoundTrip. A member that has a majority nearby changes nothing, and
// so goes on treating a far one as unreachable.
//
// Safety does not rest on the estimate. It lets in older readings of the members' clocks, but the age of each is measured,
// and a restart waits that out: see wallLag.

const (
	// nearRoundTrip is what the timeouts allow for anyway. An echo may wait half of it for the next heartbeat.
	nearRoundTrip = 2 * heartbeatInterval
	// maxDistance bounds the distance, so that the longest round trip is about that of the longest lease.
	maxDistance = 2750 * time.Millisecond
)

// roundTrip estimates the round trip to one member. It falls at once and rises slowly, so that a stall or some late
// heartbeats do not pass for a long path.
type roundTrip struct {
	length  time.Duration
	sampled clock.Instant
}

func (r *roundTrip) add(now clock.Instant, sample time.Duration) {
	r.length, r.sampled = min(sample, r.length+min(now.Sub(r.sampled), heartbeatInterval)/2), now
}

// echoed returns when this member sent what a heartbeat echoes, or zero if it echoes nothing of this start.
func (m *Member) echoed(heartbeat *msg.Heartbeat) (sent clock.Instant) {
	for _, echo := range heartbeat.Echoes {
		if echo.Nonce == m.start.nonce {
			sent = max(sent, echo.Sent)
		}
	}
	return sent
}

// distance returns the time by which this member's round trip to a majority exceeds nearRoundTrip.
func (m *Member) distance() time.Duration {
	lengths := make([]time.Duration, 0, catalog.MaxMembers)
	for _, p := range m.members {
		if p == m.self || p.roundTrip.sampled.Within(reachTimeout, m.now) {
			lengths = append(lengths, p.roundTrip.length)
		}
	}
	if len(lengths) < m.majority() {
		return 0
	}
	slices.Sort(lengths)
	return min(max(lengths[m.majority()-1]-nearRoundTrip, 0), maxDistance)
}
