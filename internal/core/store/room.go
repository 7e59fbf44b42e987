package store

import (
	"cmp"

	"github.com/ledgerline/tso/internal/core/raftlog"
)

// Grants need no disk, so a proven majority serves on while its disks are full. A restart stops those grants, and cannot end
// until a majority has saved it. So a member that has just started begins none while too few disks can save.
//
// An idle disk shows nothing, and a full one may still fit a few records into its file's last block. So before a restart would
// stop a proven majority, each member tests its disk with a record of several blocks.
//
// These rules only put a restart off, and no rule of safety asks for one to begin at any time.

// roomTime is how long a test of a disk counts. It outlasts the wait for a restart, and the tests of slower disks.
const roomTime = 5 * absentWait

// roomBytes is the size of a test. A save that fails is repeated for ever, so a test must need little more than a restart does.
const roomBytes = 16 << 10

// tickRoom tests this member's disk, once a restart has been awaited for longer than an election takes.
func (m *Member) tickRoom() {
	if !m.provenMajorityHasNewcomer() {
		m.start.awaitedSince = 0
	}
	if !m.diskNeedsTest() {
		return
	}
	m.start.awaitedSince = cmp.Or(m.start.awaitedSince, m.now)
	if l := &m.log; !l.testing && !m.start.awaitedSince.Within(listenTime, m.now) {
		l.testing = true
		l.enqueue(&raftlog.Write{HardState: l.hard, Padding: roomBytes}, func() { l.testing, l.tested = false, m.now })
	}
}

func (m *Member) provenMajorityHasNewcomer() bool {
	voters := m.count(m.voter)
	return voters >= m.majority() && m.count(m.reachable) > voters
}

// diskNeedsTest reports whether an awaited restart would stop a proven majority, and this member has yet to show that it can save it.
// A member that is saving another's log, or has none of its own, shows that by saving the other's.
func (m *Member) diskNeedsTest() bool {
	return m.provenMajorityHasNewcomer() && m.restartAwaited() && !m.log.tested.Within(roomTime, m.now) && !m.start.installing && !m.blank()
}

// diskInDoubt reports whether a restart should not count on this member's disk.
func (m *Member) diskInDoubt() bool {
	return m.diskNeedsTest() || len(m.log.saving) > 0 && !m.log.savingSince.Within(stallLimit, m.now)
}

// restartAwaitsDisks reports whether a majority is in reach, but too few of its disks are beyond doubt. This member's own test
// must end first in any case, since by then the others have seen the need for theirs.
func (m *Member) restartAwaitsDisks() bool {
	saves := func(p *peer) bool { return m.reachable(p) && !p.heartbeat.DiskInDoubt }
	return m.diskNeedsTest() || m.count(m.reachable) >= m.majority() && m.count(saves) < m.majority()
}

// restartIsPutOff reports whether the disks hold a restart back, and have had the time for their tests.
func (m *Member) restartIsPutOff() bool {
	return !m.start.awaitedSince.Within(absentWait, m.now) && m.restartAwaitsDisks()
}
