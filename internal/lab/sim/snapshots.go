package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/fallback"
)

// This file restores store members from snapshots of their machines. The judge makes no allowance for that: it takes
// a restored member's disk for one that has forgotten nothing.

// Snapshot is a store member's machine at one moment: its memory, its disk and its monotonic clock.
type Snapshot struct {
	shell         Member
	restoreMemory func()
	drive         drive
	candidacy     candidacy
	clock         clock.Instant
	taken         time.Duration
}

// CanSnapshot reports whether a machine runs a store member whose memory SnapshotMemory can record. That leaves out the
// events that wait for a paused process, one of which may be the end of a save.
func (m *Machine) CanSnapshot() bool { return m.Member() != nil && len(m.Backlog) == 0 }

// Snapshot takes a snapshot of a store member, once canSnapshot allows it. A save may be under way.
func (m *Machine) Snapshot() *Snapshot {
	m.World.Await(RecoveryLimit, m.CanSnapshot)
	m.World.Tracef("snapshot %v", m)
	p := m.Member()
	s := &Snapshot{*p, SnapshotMemory(p.Member), *m.Drive, m.Memory.Candidacy, m.Clock(), m.World.now}
	s.drive.Saving = s.drive.Saving.clone()
	return s
}

// Restore replaces whatever runs on the snapshot's machine. The clock goes back too, or else has run on.
func (s *Snapshot) Restore(clockToo bool) {
	m := s.shell.machine
	w := m.World
	m.Kill()
	w.Tracef("restore %v to %v, with its clock: %t", m, s.taken, clockToo)
	w.Judge.latest = assert.Must(catalog.Load(w.Judge.latest.Snapshot())) // It may be in the memory that is restored.
	s.restoreMemory()

	d := s.drive
	d.File, d.logged, d.loggedAt, d.slow, d.hung = slices.Clip(d.File), nil, ids.Position{}, m.Drive.slow, m.Drive.hung
	*m.Drive = d
	if d.Saving != nil {
		m.Drive.begin(d.Saving.clone())
	}

	p := new(s.shell)
	p.lock.member, p.Submitted, p.renewals, p.grants.Messages, p.restored = p, map[catalog.RequestID]func(catalog.Outcome){}, nil, nil, true
	p.granted = map[ids.Incarnation]renewalCount{}
	m.off, m.Base, m.Since = false, s.clock, s.taken
	if clockToo {
		m.Since = w.now
	}
	m.paths, m.Memory = fallback.Paths{}, memory{started: w.now, Candidacy: s.candidacy}
	m.Process, m.Armed, m.mended = p, clock.Never, w.now
	m.Arm(m.Clock())
}

// drawsRestores reports whether a seed's run restores members, if its store is even and stays so.
func drawsRestores(seed uint64) bool { return rand.New(rand.NewPCG(seed, 23)).IntN(3) > 0 }

// othersAreSound reports whether every member but m remembers all that it has promised. One that was restored does
// so again once a new process has been proven there.
func (r *SeededRun) othersAreSound(m *Machine) bool {
	if c := r.copied; c != nil && c != m && (!c.proven() || c.Member().restored) {
		return false
	}
	return !slices.ContainsFunc(r.Stores, func(other *Machine) bool { return other != m && other.Drive.Forgot })
}

// restoreMember takes a snapshot of a member, and soon restores that or an earlier one. It may do so again and again, or let
// the copy and the original take turns, which is how two processes that run at once look to the others. At each turn
// the member may be cut off from some of them, so that the two reach different ones.
func (r *SeededRun) restoreMember(m *Machine) func() {
	if m.Drive == nil && r.victims != nil {
		return nil
	}
	m = r.memberNear(m)
	if r.victims == nil && !r.othersAreSound(m) && r.copied != nil {
		m = r.copied
	}
	if !m.CanSnapshot() {
		return nil
	}
	snapshot := m.Snapshot()
	r.snapshots = append(r.snapshots, snapshot)
	if r.Chance(0.2) {
		snapshot = Pick(r.Rand, Where(r.snapshots, func(s *Snapshot) bool { return s.shell.machine == m })...)
	}
	twins, clockToo, longest := r.Chance(0.4), r.Chance(0.7), Pick(r.Rand, 4*(r.Setup.Latency+r.Setup.Sync), 200*Milli, 3*time.Second)
	var turn func(left int)
	turn = func(left int) {
		length := r.Between(longest/30, longest)
		if r.Chance(0.5) {
			r.later(length, r.sever([]*Machine{m}, Some(r.Rand, r.Members)))
		}
		r.later(length, func() {
			if left == 0 || !r.othersAreSound(m) {
				return
			}
			next := snapshot
			if twins && m.CanSnapshot() {
				snapshot = m.Snapshot()
			}
			next.Restore(clockToo)
			r.copied, r.lastFault = m, r.now
			r.restores++
			turn(left - 1)
		})
	}
	turn(Pick(r.Rand, 1, 1, 3, 12))
	return func() {}
}
