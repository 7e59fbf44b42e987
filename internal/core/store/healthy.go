package store

import (
	"slices"
	"time"
)

// A member that is half broken does more harm than a dead one. As leader it gets enough heartbeats
// through to keep its place, and commits next to nothing. As the last vote of a majority it makes
// the store look able to admit a newcomer. So each member says whether it is healthy, and a
// majority of healthy members acts as if the rest were dead. Without one, everyone counts.
//
// Nothing here bears on a lease or on Raft's safety: to ignore a message is always allowed.

const (
	// steadyTime is how long a link must go unbroken to count as steady.
	steadyTime = time.Second
	// slowSync is the time for one save beyond which a disk is not healthy.
	slowSync = 300 * time.Millisecond
)

func (m *Member) heardSteadily(p *peer) bool {
	return m.heardDirectly(p) && !p.broken.Within(steadyTime, m.now)
}

// feelsHealthy reports whether our disk keeps up, and we have steady links both ways with a majority.
func (m *Member) feelsHealthy() bool {
	linked := func(p *peer) bool {
		return p == m.self || m.heardSteadily(p) && slices.Contains(p.heartbeat.Steady, m.self.address)
	}
	return m.log.syncTime(m.now) < slowSync && m.count(linked) >= m.majority()
}

func (m *Member) healthy(p *peer) bool { return p.heartbeat.Healthy && m.heardLately(p) }

// healthyMajority reports whether the members that are healthy and match are a majority.
func (m *Member) healthyMajority(match func(*peer) bool) bool {
	return m.count(func(p *peer) bool { return m.healthy(p) && match(p) }) >= m.majority()
}

func anyone(*peer) bool   { return true }
func proven(p *peer) bool { return p.heartbeat.Proven }
func inRaft(p *peer) bool { return p.heartbeat.InRaft }

// shuns reports whether p must not lead, because healthy members can do so without it. They ignore
// its heartbeats and its calls for votes, which needs no successor to be named and no message to reach it.
func (m *Member) shuns(p *peer) bool {
	if m.healthy(p) || !m.healthyMajority(inRaft) {
		return false
	}
	return m.count(func(q *peer) bool {
		return m.healthy(q) && inRaft(q) && m.electable(m.log.hard.GetTerm(), q.heartbeat.Last)
	}) > 0
}
