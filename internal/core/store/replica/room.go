package replica

import (
	"cmp"
	"math"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/restart"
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
const roomTime = 5 * restart.AbsentWait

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
	room    int      // See NoteRoom.
	running bool     // The next batch, or the one being saved, tests that the disk has room.
	passed  diskTest // The latest.
}

// diskTest is a test that has passed.
type diskTest struct {
	at    clock.Instant
	bytes int
	era   ids.Era // Of the member's catalog. The restart that opens another uses the room up.
}

// NoteRoom takes in how many bytes the disk says that a snapshot and its log can take, for this member's heartbeats.
func (r *Replica) NoteRoom(bytes int) { r.diskTests.room = bytes }

// tickRoom tests this member's disk, once a restart has been awaited for longer than an election takes.
func (r *Replica) tickRoom() {
	room := &r.start.room
	if !r.grantingMajorityHasNewcomer() {
		room.awaitedSince, room.catchUpBytes, room.measured = 0, 0, 0
		return
	}
	if r.restartAwaited() && room.measured.TryReset(restart.ListenTime/2, r.now) {
		room.catchUpBytes = r.catchUpBytes()
	}
	if !r.diskNeedsTest() {
		return
	}
	room.awaitedSince = cmp.Or(room.awaitedSince, r.now)
	if tests := &r.diskTests; !tests.running && !room.awaitedSince.Within(restart.ListenTime, r.now) {
		size := r.roomNeeded() * 5 / 4 // The others' logs grow meanwhile.
		tests.running = true
		r.log.Enqueue(&raftlog.Write{HardState: r.log.Hard(), Padding: size}, func() { tests.running, tests.passed = false, diskTest{r.now, size, r.catalog.Era} })
	}
}

// catchUpBytes returns the most that any unproven member would have to save, to get this member's log. It may be sent the entries
// that it lacks and then compact them, or be sent a snapshot.
func (r *Replica) catchUpBytes() int {
	last, from := r.log.LastSaved(), uint64(math.MaxUint64)
	for _, p := range r.peers.Members {
		if heartbeat := &p.Heartbeat; r.peers.Reachable(p) && !heartbeat.Proven && (heartbeat.Last.Before(last) || heartbeat.Membership.Stale) {
			from = min(from, uint64(heartbeat.Committed.Revision))
		}
	}
	if from == math.MaxUint64 {
		return 0
	}
	return r.log.BytesAfter(ids.Revision(from)) + r.nextSnapshotBytes()
}

// nextSnapshotBytes errs high. The catalog's estimate leaves out its history, and the last snapshot what has been added since.
func (r *Replica) nextSnapshotBytes() int {
	return r.catalog.ApproximateBytes() + r.log.SnapshotBytes()
}

// roomNeeded returns how many bytes a restart would have this member save.
func (r *Replica) roomNeeded() int {
	own, fetched := roomBytes+roomServerBytes*len(r.catalog.Servers)+roomGroupBytes*len(r.catalog.Groups), 0
	for _, p := range r.peers.Members {
		if !r.life.IsProven() && p != r.peers.Self && r.peers.Reachable(p) {
			fetched = max(fetched, min(p.Heartbeat.CatchUpBytes, maxCatchUpBytes))
		}
	}
	if fetched == 0 && r.log.Outgrows(own) {
		return own + r.nextSnapshotBytes()
	}
	return own + fetched
}

func (r *Replica) grantingMajorityHasNewcomer() bool {
	return r.peers.Count(r.peers.Grants) >= r.peers.Majority() && r.peers.Count(r.peers.Reachable) > r.peers.Count(r.peers.Voter)
}

// diskNeedsTest reports whether an awaited restart would stop a majority that grants, and this member has yet to show that it can save it.
// A member that is saving another's log, or has none of its own, shows that by saving the other's.
func (r *Replica) diskNeedsTest() bool {
	if !r.grantingMajorityHasNewcomer() || !r.restartAwaited() || r.life.Installing() || r.blank() {
		return false
	}
	test := r.diskTests.passed
	return !test.at.Within(roomTime, r.now) || test.bytes < r.roomNeeded() || test.era != r.catalog.Era
}

// diskInDoubt reports whether a restart should not count on this member's disk.
func (r *Replica) diskInDoubt() bool { return r.diskNeedsTest() || r.saveIsStuck() }

func (r *Replica) saveIsStuck() bool {
	return r.log.SavingFor(peers.StallLimit, r.now)
}

// restartIsPutOff reports whether the disks hold a restart back, and have had the time for their tests.
func (r *Replica) restartIsPutOff() bool {
	return !r.start.room.awaitedSince.Within(restart.AbsentWait, r.now) && (r.diskNeedsTest() || r.factsOfMembers().LackRoom())
}
