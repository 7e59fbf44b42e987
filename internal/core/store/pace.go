package store

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/msg"
)

// A member whose monotonic clock crawls or races still grants leases, so servers go on serving. If every majority needs
// it, it must also keep its part in Raft, or no ceiling would rise and timestamps would fall behind real time. So the
// timers that a commit depends on also run by the other members' clocks, which their heartbeats carry:
//
//   - A heartbeat is sent when it is overdue by any member's clock. Each member then hears the others as often as it expects.
//   - A leader is given up when it is overdue by the clocks of the rest of a majority. One racing clock deposes nobody.
//   - A turn to campaign is taken in the same way, since no other member can win if this one has the longest log.
//
// Safety rests on none of them. See spec/pace.pml, and journal/bugs/clock-rate-left-no-leader.md.

// overdueFactor is how many times a timer's length must pass on another clock. A sound member's own timer fires first.
const overdueFactor = 2

// peerStopwatch measures the time since one of this member's events by another member's clock.
type peerStopwatch struct {
	event       clock.Instant // When the event was, by this member's clock.
	first, last msg.Origin    // Of the other member's heartbeats since then.
}

// note takes in a heartbeat that has arrived since the event.
func (w *peerStopwatch) note(event clock.Instant, origin msg.Origin) {
	if w.event != event || w.first.Nonce != origin.Nonce {
		w.event, w.first = event, origin
	}
	w.last = origin
}

// overdue reports whether a timer that began at the event should have fired well before now.
func (w *peerStopwatch) overdue(event clock.Instant, length time.Duration) bool {
	return w.event == event && w.last.Sent.Sub(w.first.Sent) >= overdueFactor*length
}

// peerPace holds this member's timers, as they run by one other member's clock.
type peerPace struct{ sinceHeartbeat, sinceLeader, sinceTurn peerStopwatch }

// keepPaceWith reads p's clock from a heartbeat, fresh or not: none is fresh until this member answers in time.
func (m *Member) keepPaceWith(p *peer, origin msg.Origin) {
	p.pace.sinceHeartbeat.note(m.self.heartbeatSent, origin)
	p.pace.sinceLeader.note(m.role.quietSince, origin)
	if m.role.leader == nil && m.reachable(p) { // Only fresh ones count here: a turn that a backlog set off could split the vote.
		p.pace.sinceTurn.note(m.role.quietSince, p.heartbeat.Origin)
	}
	if p.pace.sinceHeartbeat.overdue(m.self.heartbeatSent, heartbeatInterval) {
		m.self.heartbeatSent, m.tickAt = 0, min(m.tickAt, m.now)
	}
}

// leaderIsSilent reports whether the leader has not been heard for the timeout, by this member's clock or by the others'.
func (m *Member) leaderIsSilent(timeout time.Duration) bool {
	since := m.role.quietSince
	return !since.Within(timeout, m.now) ||
		m.count(func(p *peer) bool { return p == m.self || p.pace.sinceLeader.overdue(since, timeout) }) >= m.majority()
}

// takeTurn reports whether a turn to campaign has come, by this member's clock or by the others', and begins the wait for the next.
func (m *Member) takeTurn(timeout time.Duration) bool {
	longestWait := timeout + m.turnCycle(timeout)
	come := m.now >= m.nextTurn(m.role.looked, timeout) ||
		m.count(func(p *peer) bool { return p == m.self || p.pace.sinceTurn.overdue(m.role.quietSince, longestWait) }) >= m.majority()
	m.role.looked, m.tickAt = m.now, min(m.tickAt, m.nextTurn(m.now, timeout))
	if come {
		for _, p := range m.peers {
			p.pace.sinceTurn = peerStopwatch{}
		}
	}
	return come
}
