package peers

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
)

// A member whose monotonic clock crawls or races still grants leases, so servers go on serving. If every majority needs
// it, it must also keep its part in Raft, or no ceiling would rise and timestamps would fall behind real time. So the
// timers that a commit depends on also run by the other members' clocks, which their heartbeats carry:
//
//   - A heartbeat is sent when it is overdue by any member's clock. Each member then hears the others as often as it expects.
//   - A leader is given up when it is overdue by the clocks of the rest of a majority. One racing clock deposes nobody.
//   - A turn to campaign is taken in the same way, since no other member can win if this one has the longest log.
//   - A member whose clock crawls is far too slow to suspect a server. So it seconds the suspicions of those that outpace it.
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
type peerPace struct {
	sinceHeartbeat, sinceLeader, sinceTurn peerStopwatch

	lap      peerStopwatch // Of about steadyTime.
	outpaces bool          // In the last lap, the other clock ran over overdueFactor times as fast as this member's.
}

// compare takes in a fresh heartbeat.
func (p *peerPace) compare(now clock.Instant, origin msg.Origin) {
	p.lap.note(p.lap.event, origin)
	if took := p.lap.last.Sent.Sub(p.lap.first.Sent); took >= steadyTime {
		p.outpaces = p.lap.event.Within(took/overdueFactor, now)
		p.lap.note(now, origin)
	}
}

// SuspectsOfFasterClocks returns the suspects of the members that outpace this one, if those are the rest of a majority.
func (t *Table) SuspectsOfFasterClocks() []ids.Incarnation {
	outpaces := func(p *Peer) bool { return t.Reachable(p) && p.pace.outpaces }
	if t.Count(outpaces) < t.Majority()-1 {
		return nil
	}
	return t.Suspects(outpaces)
}

// LeaderIsSilent reports whether the timeout has passed since the leader was last heard, by this member's clock or by the others'.
func (t *Table) LeaderIsSilent(since clock.Instant, timeout time.Duration) bool {
	return !since.Within(timeout, t.now) ||
		t.Count(func(p *Peer) bool { return p == t.Self || p.pace.sinceLeader.overdue(since, timeout) }) >= t.Majority()
}

// KeepPaceWith reads p's clock from a heartbeat, fresh or not: none is fresh until this member answers in time. QuietSince is when a
// leader was last heard, or an election last moved. It reports whether this member's own heartbeat is overdue by that clock.
func (t *Table) KeepPaceWith(p *Peer, origin msg.Origin, quietSince clock.Instant, leaderless bool) (overdue bool) {
	if t.overtaken(p, origin) {
		return false // Beside the next one, it would look like a clock that races.
	}
	p.pace.sinceHeartbeat.note(t.heartbeatSent, origin)
	p.pace.sinceLeader.note(quietSince, origin)
	if t.Reachable(p) {
		p.pace.compare(t.now, p.Heartbeat.Origin)
	}
	if leaderless && t.Reachable(p) { // Only fresh ones count here: a turn that a backlog set off could split the vote.
		p.pace.sinceTurn.note(quietSince, p.Heartbeat.Origin)
	}
	overdue = p.pace.sinceHeartbeat.overdue(t.heartbeatSent, t.interval())
	if overdue {
		t.heartbeatSent = 0
	}
	return overdue
}

// TurnIsOverdue reports whether the longest wait for a turn to campaign is well over, by the clocks of the rest of a majority.
func (t *Table) TurnIsOverdue(quietSince clock.Instant, longestWait time.Duration) bool {
	return t.Count(func(p *Peer) bool { return p == t.Self || p.pace.sinceTurn.overdue(quietSince, longestWait) }) >= t.Majority()
}

// AwaitNextTurn begins that wait anew.
func (t *Table) AwaitNextTurn() {
	for _, p := range t.All {
		p.pace.sinceTurn = peerStopwatch{}
	}
}
