package sim

import (
	"math/rand/v2"
	"reflect"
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
	shell         member
	restoreMemory func()
	drive         drive
	candidacy     candidacy
	clock         clock.Instant
	taken         time.Duration
}

// canSnapshot reports whether a machine runs a store member whose memory snapshotMemory can record. It cannot while the
// member saves another's log, since the new catalog is then held only by a closure. Nor does it record the events that wait
// for a paused process, one of which may be the end of a save.
func (m *Machine) canSnapshot() bool {
	return m.member() != nil && len(m.backlog) == 0 && !reflect.ValueOf(m.member().Member).Elem().FieldByName("start").FieldByName("installing").Bool()
}

// Snapshot takes a snapshot of a store member, once canSnapshot allows it. A save may be under way.
func (m *Machine) Snapshot() *Snapshot {
	m.world.Await(recoveryLimit, m.canSnapshot)
	m.world.tracef("snapshot %v", m)
	p := m.member()
	s := &Snapshot{*p, snapshotMemory(p.Member), *m.drive, m.memory.candidacy, m.clock(), m.world.now}
	s.drive.saving = s.drive.saving.clone()
	return s
}

// Restore replaces whatever runs on the snapshot's machine. The clock goes back too, or else has run on.
func (s *Snapshot) Restore(clockToo bool) {
	m := s.shell.machine
	w := m.world
	m.Kill()
	w.tracef("restore %v to %v, with its clock: %t", m, s.taken, clockToo)
	w.judge.latest = assert.Must(catalog.Load(w.judge.latest.Snapshot())) // It may be in the memory that is restored.
	s.restoreMemory()

	d := s.drive
	d.file, d.logged, d.loggedAt, d.slow, d.hung = slices.Clip(d.file), nil, ids.Position{}, m.drive.slow, m.drive.hung
	*m.drive = d
	if d.saving != nil {
		m.drive.begin(d.saving.clone())
	}

	p := new(s.shell)
	p.lock.member, p.submitted, p.renewals, p.grants.Messages, p.restored = p, map[catalog.RequestID]func(catalog.Outcome){}, nil, nil, true
	m.off, m.base, m.since = false, s.clock, s.taken
	if clockToo {
		m.since = w.now
	}
	m.paths, m.memory = fallback.Paths{}, memory{started: w.now, candidacy: s.candidacy}
	m.process, m.armed, m.mended = p, clock.Never, w.now
	m.arm(m.clock())
}

// drawsRestores reports whether a seed's run restores members, if its store is even and stays so.
func drawsRestores(seed uint64) bool { return rand.New(rand.NewPCG(seed, 23)).IntN(3) > 0 }

// othersAreSound reports whether every member but m remembers all that it has promised. One that was restored does
// so again once a new process has been proven there.
func (r *run) othersAreSound(m *Machine) bool {
	if c := r.copied; c != nil && c != m && (!c.proven() || c.member().restored) {
		return false
	}
	return !slices.ContainsFunc(r.stores, func(other *Machine) bool { return other != m && other.drive.forgot })
}

// restoreMember takes a snapshot of a member, and soon restores that or an earlier one. It may do so again and again, or let
// the copy and the original take turns, which is how two processes that run at once look to the others. At each turn
// the member may be cut off from some of them, so that the two reach different ones.
func (r *run) restoreMember(m *Machine) func() {
	if m.drive == nil && r.victims != nil {
		return nil
	}
	m = r.memberNear(m)
	if r.victims == nil && !r.othersAreSound(m) && r.copied != nil {
		m = r.copied
	}
	if !m.canSnapshot() {
		return nil
	}
	snapshot := m.Snapshot()
	r.snapshots = append(r.snapshots, snapshot)
	if r.chance(0.2) {
		snapshot = pick(r.rand, where(r.snapshots, func(s *Snapshot) bool { return s.shell.machine == m })...)
	}
	twins, clockToo, longest := r.chance(0.4), r.chance(0.7), pick(r.rand, 4*(r.setup.Latency+r.setup.Sync), 200*ms, 3*time.Second)
	var turn func(left int)
	turn = func(left int) {
		length := r.between(longest/30, longest)
		if r.chance(0.5) {
			r.later(length, r.sever([]*Machine{m}, some(r.rand, r.Members)))
		}
		r.later(length, func() {
			if left == 0 || !r.othersAreSound(m) {
				return
			}
			next := snapshot
			if twins && m.canSnapshot() {
				snapshot = m.Snapshot()
			}
			next.Restore(clockToo)
			r.copied, r.lastFault = m, r.now
			r.restores++
			turn(left - 1)
		})
	}
	turn(pick(r.rand, 1, 1, 3, 12))
	return func() {}
}
