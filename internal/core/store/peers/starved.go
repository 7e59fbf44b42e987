package peers

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/core/view"
)

// Members that are short of CPU must not answer their lateness with more messages, or with elections.

// interval returns the time between this member's heartbeats. A long round trip may be a queue of them, so they slow down with it.
// Several must still fit in ReachTimeout.
func (t *Table) interval() time.Duration {
	return HeartbeatInterval + min(t.distance/8, 2*HeartbeatInterval)
}

// Starved returns how much time most members have lately lost to stalls. Another leader would then be as late as the present one,
// and so would every step of its election. A minority that stalls, with or without the leader, counts for nothing.
func (t *Table) Starved() time.Duration { return t.starved }

func (t *Table) measureStarved() time.Duration {
	stalls := make([]time.Duration, 0, view.MaxMembers)
	for _, p := range t.Members {
		if t.Reachable(p) && p.Heartbeat.Stalled > 0 {
			stalls = append(stalls, p.Heartbeat.Stalled)
		}
	}
	if len(stalls) < t.Majority() {
		return 0
	}
	slices.Sort(stalls)
	return stalls[len(stalls)-t.Majority()]
}
