package store

import (
	"cmp"
	"math"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store/peers"
)

// Grants need no disk, so a majority serves on while its disks are full. A restart stops those grants, and cannot end
// until a majority has saved it. So a member that has just started begins none while too few disks can save.
//
// An idle disk shows nothing, and a full one may still fit a few records into its file's last block. So before a restart would
// stop a majority that grants, each member tests its disk: it pads its log with as many bytes as the restart will have it save. Its next
// saves overwrite the padding, so the room stays its own. The member that begins the restart tells nobody until it has saved that.
//
// These rules only put a restart off, and no rule of safety asks for one to begin at any time.

// roomTime is how long a test of a disk counts. It outlasts the wait for a restart, and the tests of slower disks.
const roomTime = 5 * absentWait

// What a restart has every member save: a few entries, and each server's registration and first ceilings. A save that fails is
// repeated for ever, so a test must need little more than the restart does.
const (
	roomBytes       = 16 << 10
	roomServerBytes = 512
	roomGroupBytes  = 32
)

// maxCatchUpBytes bounds a test, whatever another member asks for.
const maxCatchUpBytes = 256 << 20

// room is this member's part in the tests of the disks.
type room struct {
	awaitedSince clock.Instant // Since when a restart has been awaited beside a majority that grants.
	catchUpBytes int           // For this member's heartbeats.
	measured     clock.Instant // When that was last worked out.
	hidesEra     bool          // This member has begun such a restart, so its heartbeats show only the term that it has saved.
}

// diskTests are those of this member's disk.
type diskTests struct {
	running bool     // The next batch, or the one being saved, tests that the disk has room.
	passed  diskTest // The latest.
}

// diskTest is a test that has passed.
type diskTest struct {
	at    clock.Instant
	bytes int
	era   ids.Era // Of the member's catalog. The restart that opens another uses the room up.
}

// tickRoom tests this member's disk, once a restart has been awaited for longer than an election takes.
func (m *Member) tickRoom() {
	r := &m.start.room
	if !m.grantingMajorityHasNewcomer() {
		r.awaitedSince, r.catchUpBytes, r.measured = 0, 0, 0
		return
	}
	if m.restartAwaited() && r.measured.TryReset(listenTime/2, m.now) {
		r.catchUpBytes = m.catchUpBytes()
	}
	if !m.diskNeedsTest() {
		return
	}
	r.awaitedSince = cmp.Or(r.awaitedSince, m.now)
	if tests := &m.diskTests; !tests.running && !r.awaitedSince.Within(listenTime, m.now) {
		size := m.roomNeeded() * 5 / 4 // The others' logs grow meanwhile.
		tests.running = true
		m.log.Enqueue(&raftlog.Write{HardState: m.log.Hard(), Padding: size}, func() { tests.running, tests.passed = false, diskTest{m.now, size, m.catalog.Era} })
	}
}

// catchUpBytes returns the most that any unproven member would have to save, to get this member's log. It may be sent the entries
// that it lacks and then compact them, or be sent a snapshot.
func (m *Member) catchUpBytes() int {
	last, from := m.log.LastSaved(), uint64(math.MaxUint64)
	for _, p := range m.peers.Members {
		if heartbeat := &p.Heartbeat; m.peers.Reachable(p) && !heartbeat.Proven && (heartbeat.Last.Before(last) || heartbeat.Membership.Stale) {
			from = min(from, uint64(heartbeat.Committed.Revision))
		}
	}
	if from == math.MaxUint64 {
		return 0
	}
	return m.log.BytesAfter(ids.Revision(from)) + m.nextSnapshotBytes()
}

// nextSnapshotBytes errs high. The catalog's estimate leaves out its history, and the last snapshot what has been added since.
func (m *Member) nextSnapshotBytes() int { return m.catalog.ApproximateBytes() + m.log.SnapshotBytes() }

// roomNeeded returns how many bytes a restart would have this member save.
func (m *Member) roomNeeded() int {
	own, fetched := roomBytes+roomServerBytes*len(m.catalog.Servers)+roomGroupBytes*len(m.catalog.Groups), 0
	for _, p := range m.peers.Members {
		if !m.life.IsProven() && p != m.peers.Self && m.peers.Reachable(p) {
			fetched = max(fetched, min(p.Heartbeat.CatchUpBytes, maxCatchUpBytes))
		}
	}
	if fetched == 0 && m.log.Outgrows(own) {
		return own + m.nextSnapshotBytes()
	}
	return own + fetched
}

func (m *Member) grantingMajorityHasNewcomer() bool {
	return m.peers.Count(m.peers.Grants) >= m.peers.Majority() && m.peers.Count(m.peers.Reachable) > m.peers.Count(m.peers.Voter)
}

// diskNeedsTest reports whether an awaited restart would stop a majority that grants, and this member has yet to show that it can save it.
// A member that is saving another's log, or has none of its own, shows that by saving the other's.
func (m *Member) diskNeedsTest() bool {
	if !m.grantingMajorityHasNewcomer() || !m.restartAwaited() || m.life.Installing() || m.blank() {
		return false
	}
	test := m.diskTests.passed
	return !test.at.Within(roomTime, m.now) || test.bytes < m.roomNeeded() || test.era != m.catalog.Era
}

// diskInDoubt reports whether a restart should not count on this member's disk.
func (m *Member) diskInDoubt() bool { return m.diskNeedsTest() || m.saveIsStuck() }

func (m *Member) saveIsStuck() bool {
	return m.log.SavingFor(peers.StallLimit, m.now)
}

// restartAwaitsDisks reports whether a majority is in reach, but too few of its disks are beyond doubt. This member's own test
// must end first in any case, since by then the others have seen the need for theirs. One that has only just been
// heard for the first time has not.
func (m *Member) restartAwaitsDisks() bool {
	tests := m.grantingMajorityHasNewcomer()
	saves := func(p *peers.Peer) bool {
		justHeard := tests && p != m.peers.Self && p.Heartbeat.Origin.Sent.Sub(p.FirstSent) < listenTime
		return m.peers.Reachable(p) && !p.Heartbeat.DiskInDoubt && !justHeard
	}
	return m.diskNeedsTest() || m.peers.Count(m.peers.Reachable) >= m.peers.Majority() && m.peers.Count(saves) < m.peers.Majority()
}

// restartIsPutOff reports whether the disks hold a restart back, and have had the time for their tests.
func (m *Member) restartIsPutOff() bool {
	return !m.start.room.awaitedSince.Within(absentWait, m.now) && m.restartAwaitsDisks()
}
