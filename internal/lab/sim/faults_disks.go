package sim

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/core/catalog"
)

// These faults slow a store member's disk, or make it forget.

// memberNear returns m if m is a store member, and otherwise a random store member.
func (r *SeededRun) memberNear(m *Machine) *Machine {
	if m.Drive == nil {
		return Pick(r.Rand, r.Members...)
	}
	return m
}

func (r *SeededRun) slowDisk(m *Machine) func() {
	m = r.memberNear(m)
	m.SlowDisk(r.Between(10*time.Millisecond, time.Second))
	return m.RepairDisk
}

func (r *SeededRun) hangDisk(m *Machine) func() {
	m = r.memberNear(m)
	m.HangDisk()
	return m.RepairDisk
}

// harmOwnDisk slows, hangs or swaps the victim's disk, if it has one.
func (r *SeededRun) harmOwnDisk(m *Machine) func() {
	if m.Drive == nil {
		return nil
	}
	return Pick(r.Rand, (*SeededRun).slowDisk, (*SeededRun).hangDisk, (*SeededRun).swapDisk)(r, m)
}

// DiskCopy is what a store member's disk held at some moment.
type DiskCopy struct {
	file  []byte
	taken time.Duration
}

func (r *SeededRun) copyDisk(m *Machine) DiskCopy { return DiskCopy{m.Backup(), r.now} }

func (r *SeededRun) backUp() {
	for _, m := range r.Stores {
		r.Backups[m] = append(r.Backups[m], r.copyDisk(m))
	}
}

// mayForget reports whether m's disk can lose data without exceeding this run's limit on such disks.
func (r *SeededRun) mayForget(m *Machine) bool {
	followers := r.Followers()
	forgetful := Where(r.Stores, func(other *Machine) bool {
		d := other.Drive
		return other == m || d.old && !d.former || d.Forgot && slices.Contains(followers, other) || !d.Formed && slices.Contains(r.Members, other)
	})
	return len(forgetful) <= r.Mix.maxForgetful && (r.copied == nil || r.othersAreSound(m))
}

// swapDisk restarts a member with an empty, old or corrupt disk.
func (r *SeededRun) swapDisk(m *Machine) func() {
	m = r.memberNear(m)
	if !r.mayForget(m) {
		return nil
	}
	var file []byte
	switch kind := r.Rand.IntN(4); {
	case !r.Mix.OldDisks || kind == 0:
	case kind == 1 && len(m.Backup()) > 0:
		file = slices.Clone(m.Backup()) // Damage to the last record passes for a torn write, so it makes an old disk.
		file[r.Rand.IntN(len(file))] ^= 1 << r.Rand.IntN(8)
	case len(r.Backups[m]) > 0:
		file = Pick(r.Rand, r.Backups[m]...).file
	}
	m.SwapDisk(file)
	return m.Start
}

// revertToSnapshot restores a store member's virtual machine from a snapshot, so that its disk and its wall clock
// both go back.
func (r *SeededRun) revertToSnapshot(*Machine) func() {
	m := r.wrongClock()
	if m.Drive == nil || len(r.Backups[m]) == 0 || !r.Mix.OldDisks || !r.mayForget(m) {
		return nil
	}
	r.putBack(m, Pick(r.Rand, r.Backups[m]...))
	return m.Start
}

// putBack gives a member an old disk. If the member's wall clock is the one that may be wrong, the clock goes back
// too.
func (r *SeededRun) putBack(m *Machine, old DiskCopy) {
	m.SwapDisk(old.file)
	if m == r.wrongClock() {
		m.SetWall(r.commonWallError + old.taken - r.now)
	}
}

// copyDisks copies some members' disks. The returned function puts back as many of the copies as the run allows.
func (r *SeededRun) copyDisks(members []*Machine) (revert func()) {
	copies := map[*Machine]DiskCopy{}
	for _, m := range members {
		copies[m] = r.copyDisk(m)
	}
	return func() {
		for _, m := range members {
			if r.Mix.OldDisks && r.mayForget(m) {
				r.putBack(m, copies[m])
			}
		}
	}
}

// divide makes two majorities that share as few members as they can: one with the laggards, and one with the holders. What
// the second commits is lost to the first only if all the shared members forget it.
func (r *SeededRun) divide(members []*Machine) (laggards, shared, holders []*Machine) {
	spare := len(members) - r.Majority()
	return members[:spare], members[spare:r.Majority()], members[r.Majority():]
}

// loseEntries tries to make the store lose committed entries. First a minority of members misses some entries.
// Then the other members lose power, with or without the servers, and some come back with old or empty disks.
func (r *SeededRun) loseEntries(*Machine) func() {
	laggards, shared, holders := r.divide(Shuffled(r.Rand, r.Members))
	revert := r.copyDisks(Pick(r.Rand, shared, shared, shared[:1]))
	r.extendForLongFault(7 * time.Second) // The restart waits seconds for the holders.
	heal := r.Cut(laggards, r.Others(laggards...))
	for _, write := range []func(){r.operate, r.moveAhead, r.moveAhead} {
		r.later(r.Between(time.Millisecond, 500*time.Millisecond), write)
	}
	return func() {
		r.later(r.Between(time.Second, 10*time.Second), r.powerOff(holders))
		if r.Chance(0.8) {
			r.later(0, r.powerOff(Pick(r.Rand, r.Servers, r.Servers, Some(r.Rand, r.Servers))))
		}
		revert()
		for _, m := range shared {
			if !m.Drive.Forgot && r.mayForget(m) {
				m.SwapDisk(nil)
			}
			m.Start()
		}
		startRest := r.powerOff(Pick(r.Rand, nil, shared[1:]))
		startRest()
		heal()
	}
}

// restartTwice tries to cause two restarts of the store, the second of which knows nothing of the first. A
// minority of members is cut off, often during an advance. The store then restarts once from that minority and
// once from the other members, each time with the same old disks to complete the majority.
func (r *SeededRun) restartTwice(*Machine) func() {
	if r.extended || r.Mix.losesCopies {
		return nil
	}
	laggards, shared, holders := r.divide(Shuffled(r.Rand, r.Members))
	revert, sides := r.copyDisks(shared), [][]*Machine{holders, laggards}
	restartWith := func(side []*Machine) {
		r.powerOff(slices.Concat(r.Stores, r.Servers))
		revert()
		r.later(20*Milli, func() { r.heal(slices.Concat(side, shared, r.Servers)) })
	}
	first := r.About(40*Milli + 5*(r.Setup.Latency+r.Setup.Sync))
	if r.Chance(0.3) {
		first, sides = r.About(8*time.Second), Shuffled(r.Rand, sides)
	}
	second := first + 3500*Milli + r.Setup.leaseCap()
	r.extendForLongFault(second + 4*time.Second)
	r.Submit(r.advance(r.DrawTenant()), func(catalog.Outcome) {})
	// The block is one-way, so the laggards can still acknowledge what they are saving.
	r.later(2*r.Setup.Latency+r.Between(r.Setup.Latency/10, 20*Milli), func() {
		r.later(first, r.Disturb(r.Others(laggards...), laggards, Noise{Loss: 1}))
	})
	r.later(first, func() { restartWith(sides[0]) })
	r.later(second, func() { restartWith(sides[1]) })
	return func() {}
}
