package store

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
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
	nearRoundTrip = 2 * heartbeatInterval
	// maxDistance bounds the distance, so that the longest round trip is about that of the longest lease.
	maxDistance = 2750 * time.Millisecond
	// echoLife is how long a repeated echo counts. A member that does hear repeats one for reachTimeout, when its path grows longer.
	echoLife = 2 * reachTimeout
)

// roundTrip estimates the round trip to one member. It falls at once and rises slowly, so that a stall or some late
// heartbeats do not pass for a long path.
type roundTrip struct {
	length  time.Duration
	sampled clock.Instant

	echoed, advanced clock.Instant // The latest echo, and when it first came.
}

// add takes in a heartbeat's echo. A member that hears nothing repeats one echo, whose growing age tells nothing of its path.
func (r *roundTrip) add(now, echoed clock.Instant) {
	if echoed != r.echoed {
		r.echoed, r.advanced = echoed, now
	}
	if r.advanced.Within(echoLife, now) {
		r.length, r.sampled = min(now.Sub(echoed), r.length+min(now.Sub(r.sampled), heartbeatInterval)/2), now
	}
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
	if m.all(func(p *peer) bool { return p.roundTrip.length <= nearRoundTrip }) {
		return 0
	}
	length, found := m.roundTripToMajority(m.ofUse)
	if !found {
		length, _ = m.roundTripToMajority(anyone)
	}
	return min(max(length-nearRoundTrip, 0), maxDistance)
}

// roundTripToMajority returns the round trip to the nearest majority of members that match, if so many send heartbeats.
func (m *Member) roundTripToMajority(match func(*peer) bool) (length time.Duration, found bool) {
	lengths := make([]time.Duration, 0, catalog.MaxMembers)
	for _, p := range m.members {
		if (p == m.self || p.roundTrip.sampled.Within(reachTimeout, m.now)) && match(p) {
			lengths = append(lengths, p.roundTrip.length)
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

func hasLog(p *peer) bool { return p.heartbeat.Last != genesis }

// serverPath estimates a server's distance from the store. No server can show that it has seen a change sooner than a round
// trip after it, so that time is not held against it. A round trip is the time from a round's renewal to the first one which
// says that the round is complete.
type serverPath struct {
	distance time.Duration // By the shorter of the last two round trips, so that a stall does not pass for a long path.

	round lease.Round   // The round that is being timed, or zero before the first.
	began clock.Instant // When its renewal arrived.
	last  time.Duration // The round trip before it, or zero.
}

func (p *serverPath) noteRenewal(arrived clock.Instant, renew *msg.Renew) {
	if renew.Completed < p.round {
		return
	}
	if p.round != 0 {
		took := max(arrived.Sub(p.began), 1)
		p.distance, p.last = min(max(min(took, cmp.Or(p.last, took))-nearRoundTrip, 0), maxDistance), took
	}
	p.round, p.began = renew.Round, arrived
}

// distanceOf returns the distance of the server at an address, or zero if it is unknown.
func (m *Member) distanceOf(address ids.Address) time.Duration {
	if s := m.catalog.Servers[address]; s != nil && m.contacts.byIncarnation[s.Incarnation] != nil {
		return m.contacts.byIncarnation[s.Incarnation].path.distance
	}
	return 0
}
