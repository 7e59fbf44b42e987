package store

import (
	"slices"
	"time"
)

// A member that is half broken does more harm than a dead one. As leader it gets enough heartbeats
// through to keep its place, and commits next to nothing. As the last vote of a majority it makes
// the store look able to admit a newcomer. So each member says whether it is sound, and a
// majority of sound members acts as if the rest were dead. Without one, everyone counts.
//
// Nothing here bears on a lease or on Raft's safety: to ignore a message is always allowed.

const (
	// steadyTime is how long a link must go unbroken to count as steady.
	steadyTime = time.Second
	// slowSync is the time for one save beyond which a disk is not sound.
	slowSync = 300 * time.Millisecond
)

func (m *Member) heardSteadily(p *peer) bool {
	return m.heardDirectly(p) && !p.broken.Within(steadyTime, m.now)
}

// feelsSound reports whether our disk keeps up, and we have steady links both ways with a majority.
func (m *Member) feelsSound() bool {
	linked := func(p *peer) bool {
		return p == m.self || m.heardSteadily(p) && slices.Contains(p.hello.Steady, m.self.address)
	}
	return m.log.syncTime(m.now) < slowSync && m.count(linked) >= m.majority()
}

func (m *Member) sound(p *peer) bool { return p.hello.Sound && m.heardLately(p) }

// soundMajority reports whether the members that are sound and match are a majority.
func (m *Member) soundMajority(match func(*peer) bool) bool {
	return m.count(func(p *peer) bool { return m.sound(p) && match(p) }) >= m.majority()
}

func anyone(*peer) bool   { return true }
func proven(p *peer) bool { return p.hello.Proven }
func inRaft(p *peer) bool { return p.hello.InRaft }

// shuns reports whether p must not lead, because sound members can do so without it. They ignore
// its heartbeats and its calls for votes, which needs no heir to be named and no message to reach it.
func (m *Member) shuns(p *peer) bool {
	if m.sound(p) || !m.soundMajority(inRaft) {
		return false
	}
	return m.count(func(q *peer) bool { return m.sound(q) && inRaft(q) && m.electable(m.log.hard.GetTerm(), q.hello.Last) }) > 0
}
