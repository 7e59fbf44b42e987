package store

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/storage"
)

// The store's timeouts suit members that are close together. With timeouts shorter than a round trip, no heartbeat would be
// fresh and no election would end. So each member measures its round trips, and lengthens its timeouts by its distance: the
// time by which the round trip to a majority exceeds nearRoundTrip. A member that has a majority nearby changes nothing, and
// so goes on treating a far one as unreachable. A near member that is of no use is left out of that majority, if another can
// stand in for it.
//
// Safety does not rest on the estimate. It lets in older readings of the members' clocks, but the age of each is measured,
// and a restart waits that out: see package walltime.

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
	if m.all(func(p *peer) bool { return p.roundTrip.Length <= peers.NearRoundTrip }) {
		return 0
	}
	length, found := m.roundTripToMajority(m.ofUse)
	if !found {
		length, _ = m.roundTripToMajority(anyone)
	}
	return peers.DistanceOf(length)
}

// roundTripToMajority returns the round trip to the nearest majority of members that match, if so many send heartbeats.
func (m *Member) roundTripToMajority(match func(*peer) bool) (length time.Duration, found bool) {
	lengths := make([]time.Duration, 0, catalog.MaxMembers)
	for _, p := range m.members {
		if (p == m.self || p.roundTrip.Sampled.Within(reachTimeout, m.now)) && match(p) {
			lengths = append(lengths, p.roundTrip.Length)
		}
	}
	if len(lengths) < m.majority() {
		return 0, false
	}
	slices.Sort(lengths)
	return lengths[m.majority()-1], true
}

// ofUse reports whether p may do its part in a majority. It does not if it cannot save, or lacks something that the rest of a
// majority have: a log, a vote, or a suspect. Nothing is known against a member that is unreachable.
func (m *Member) ofUse(p *peer) bool {
	if !m.reachable(p) {
		return true
	}
	restHave := func(has func(*peer) bool) bool {
		return !has(p) && m.count(func(q *peer) bool { return m.reachable(q) && has(q) }) >= m.majority()-1
	}
	for _, q := range m.members {
		for _, suspect := range q.heartbeat.Suspects {
			if restHave(func(r *peer) bool { return slices.Contains(r.heartbeat.Suspects, suspect) }) {
				return false
			}
		}
	}
	return p.heartbeat.SyncTime < stallLimit && !restHave(proven) && !restHave(hasLog)
}

func hasLog(p *peer) bool { return p.heartbeat.Last != storage.Genesis }
