package peers

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
)

// HeartbeatInterval is the time between a member's heartbeats. These are the store's own messages, not Raft
// heartbeats: every member sends them to every other, whether or not it takes part in Raft.
const HeartbeatInterval = 50 * time.Millisecond

const (
	// NearRoundTrip is what the timeouts allow for anyway. An echo may wait half of it for the next heartbeat.
	NearRoundTrip = 2 * HeartbeatInterval
	// maxDistance bounds the distance, so that the longest round trip is about that of the longest lease.
	maxDistance = 2750 * time.Millisecond
	// echoLife is how long a repeated echo counts. A member that does hear repeats one for ReachTimeout, when its path grows longer.
	echoLife = 2 * ReachTimeout
)

// RoundTrip estimates the round trip to one member. It falls at once and rises slowly, so that a stall or some late
// heartbeats do not pass for a long path.
type RoundTrip struct {
	Length  time.Duration
	Sampled clock.Instant

	echoed, advanced clock.Instant // The latest echo, and when it first came.
}

// Add takes in a heartbeat's echo. A member that hears nothing repeats one echo, whose growing age tells nothing of its path.
func (r *RoundTrip) Add(now, echoed clock.Instant) {
	if echoed != r.echoed {
		r.echoed, r.advanced = echoed, now
	}
	if r.advanced.Within(echoLife, now) {
		r.Length, r.Sampled = min(now.Sub(echoed), r.Length+min(now.Sub(r.Sampled), HeartbeatInterval)/2), now
	}
}

// ReachTimeout is the silence after which a member counts as unreachable.
const ReachTimeout = 500 * time.Millisecond

// DistanceOf returns the time by which a round trip exceeds NearRoundTrip, up to maxDistance.
func DistanceOf(roundTrip time.Duration) time.Duration {
	return min(max(roundTrip-NearRoundTrip, 0), maxDistance)
}
