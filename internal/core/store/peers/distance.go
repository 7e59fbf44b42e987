package peers

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/store/storage"
	"github.com/ledgerline/tso/internal/core/view"
)

// The store's timeouts suit members that are close together. With timeouts shorter than a round trip, no heartbeat would be
// fresh and no election would end. So each member measures its round trips, and lengthens its timeouts by its distance: the
// time by which the round trip to a majority exceeds nearRoundTrip. A member that has a majority nearby changes nothing, and
// so goes on treating a far one as unreachable. A near member that is of no use is left out of that majority, if another can
// stand in for it.
//
// Safety does not rest on the estimate. It lets in older readings of the members' clocks, but the age of each is measured,
// and a restart waits that out: see package walltime.

const (
	// nearRoundTrip is what the timeouts allow for anyway. An echo may wait half of it for the next heartbeat.
	nearRoundTrip = 2 * HeartbeatInterval
	// maxDistance bounds the distance, so that the longest round trip is about that of the longest lease.
	maxDistance = 2750 * time.Millisecond
	// echoLife is how long a repeated echo counts. A member that does hear repeats one for ReachTimeout, when its path grows longer.
	echoLife = 2 * ReachTimeout
	// jitterWindow has enough heartbeats to include a slow one.
	jitterWindow = 8 * HeartbeatInterval
)

// roundTrip estimates the round trip to one member. It rises slowly, so that a stall or some late heartbeats do not pass for a long
// path. It falls only to the longest recent sample, so that on a path with jitter it follows the slow messages, and not the quick ones.
type roundTrip struct {
	length  time.Duration
	sampled clock.Instant

	longest     [2]time.Duration // The longest samples of the present jitterWindow, and of the one before.
	windowBegan clock.Instant

	echoed, advanced clock.Instant // The latest echo, and when it first came.
}

// add takes in a heartbeat's echo. A member that hears nothing repeats one echo, whose growing age tells nothing of its path.
func (r *roundTrip) add(now, echoed clock.Instant) {
	if echoed != r.echoed {
		r.echoed, r.advanced = echoed, now
	}
	if !r.advanced.Within(echoLife, now) {
		return
	}
	if r.windowBegan.TryReset(jitterWindow, now) {
		r.longest = [2]time.Duration{0, r.longest[0]}
	}
	sample := now.Sub(echoed)
	r.longest[0] = max(r.longest[0], sample)
	risen := min(max(sample, r.length), r.length+min(now.Sub(r.sampled), HeartbeatInterval)/2)
	r.length, r.sampled = min(risen, max(r.longest[0], r.longest[1])), now
}

// DistanceOf returns the time by which a round trip exceeds nearRoundTrip, up to maxDistance.
func DistanceOf(roundTrip time.Duration) time.Duration {
	return min(max(roundTrip-nearRoundTrip, 0), maxDistance)
}

// Distance returns the time by which this member's round trip to a majority exceeds nearRoundTrip.
func (t *Table) Distance() time.Duration { return t.distance }

// Far reports whether word that a link has broken takes longer to travel than the break takes to show.
func (t *Table) Far() bool { return t.distance > DirectTimeout }

// StreamDistance is like Distance, for messages that go by the connections alone, which may be later than datagrams.
func (t *Table) StreamDistance() time.Duration {
	lags := make([]time.Duration, 0, view.MaxMembers)
	for _, p := range t.Members {
		if t.ProbesAreLate(p) {
			lags = append(lags, p.probeLag)
		} else if t.Reachable(p) {
			lags = append(lags, 0)
		}
	}
	if len(lags) < t.Majority() {
		return t.distance
	}
	slices.Sort(lags)
	return t.distance + DistanceOf(2*lags[t.Majority()-1])
}

func (t *Table) measureDistance() time.Duration {
	if t.Every(func(p *Peer) bool { return p.roundTrip.length <= nearRoundTrip }) {
		return 0
	}
	suspects := t.commonSuspects()
	length, found := t.roundTripToMajority(func(p *Peer) bool { return t.ofUse(p, suspects) })
	if !found {
		length, _ = t.roundTripToMajority(Anyone)
	}
	return DistanceOf(length)
}

// roundTripToMajority returns the round trip to the nearest majority of members that match, if so many send heartbeats.
func (t *Table) roundTripToMajority(match func(*Peer) bool) (length time.Duration, found bool) {
	lengths := make([]time.Duration, 0, view.MaxMembers)
	for _, p := range t.Members {
		if (p == t.Self || p.roundTrip.sampled.Within(ReachTimeout, t.now)) && match(p) {
			lengths = append(lengths, p.roundTrip.length)
		}
	}
	if len(lengths) < t.Majority() {
		return 0, false
	}
	slices.Sort(lengths)
	return lengths[t.Majority()-1], true
}

// ofUse reports whether p may do its part in a majority. It does not if it cannot save, or lacks something that the rest of a
// majority have: a log, a vote, or a suspect. Nothing is known against a member that is unreachable.
func (t *Table) ofUse(p *Peer, commonSuspects []ids.Incarnation) bool {
	if !t.Reachable(p) {
		return true
	}
	restHave := func(has func(*Peer) bool) bool {
		return !has(p) && t.Count(func(q *Peer) bool { return t.Reachable(q) && has(q) }) >= t.Majority()-1
	}
	return p.voteTime() < StallLimit && !restHave(Proven) && !restHave(hasLog) && suspectsAll(p, commonSuspects)
}

// commonSuspects returns the servers that all but one of a majority suspect. A zone's servers may be hundreds.
func (t *Table) commonSuspects() (common []ids.Incarnation) {
	var all []ids.Incarnation
	for _, q := range t.Members {
		if t.Reachable(q) {
			all = append(all, q.Heartbeat.Suspects...)
		}
	}
	slices.Sort(all)
	for first, last := 0, max(t.Majority()-2, 0); last < len(all); first, last = first+1, last+1 {
		if all[first] == all[last] {
			common = append(common, all[first])
		}
	}
	return slices.Compact(common)
}

func suspectsAll(p *Peer, servers []ids.Incarnation) bool {
	own := slices.Sorted(slices.Values(p.Heartbeat.Suspects))
	return !slices.ContainsFunc(servers, func(server ids.Incarnation) bool {
		_, found := slices.BinarySearch(own, server)
		return !found
	})
}

func hasLog(p *Peer) bool { return p.Heartbeat.Last != storage.Genesis }
