package sim

import (
	"slices"
	"time"
)

// This file decides whether a member with a hung disk counts as up. The guarantees say that one such member "counts as able to
// save, if its disk failed while a majority of the others worked". The judge goes by the faults, and not by what the member says of
// itself, or a store that merely waited for the disk would excuse itself.

// hang is the judge's record of a hung disk.
type hang struct {
	process Process       // The member's process, which has run beside the store's only failed disk...
	since   time.Duration // ...since this time.

	noExcuse bool          // The member counts as up.
	countsAt time.Duration // When it began to.
}

// observeHungDisk counts a member as up once a majority of the others have worked beside its hung disk for RecoveryLimit. That
// lasts for as long as the member's process stays in one working majority.
func (r *SeededRun) observeHungDisk(m *Machine) {
	h := &m.Drive.hang
	anotherFailed := func(other *Machine) bool { return other != m && !other.Drive.works() }
	switch {
	case !m.Drive.hung || !m.Running() || !slices.Contains(r.Members, m):
		*h = hang{}
	case h.noExcuse && r.staysInMajority(m, h.countsAt):
	case h.noExcuse || h.process != m.Process || slices.ContainsFunc(r.Followers(), anotherFailed):
		*h = hang{process: m.Process, since: r.now}
	case max(h.since, r.othersWorkSince(m)) <= r.now-RecoveryLimit:
		if !m.up() {
			m.mended = r.now
		}
		h.noExcuse, h.countsAt = true, r.now
	}
}

// othersWorkSince returns the time since which a majority without m has been up, and linked to itself and to m, or never.
func (r *SeededRun) othersWorkSince(m *Machine) time.Duration {
	since := never
	for _, q := range r.quorums {
		if len(q.members) >= r.Majority() && !slices.Contains(q.members, m) {
			since = min(since, max(q.doubted, r.linkedSince(q.members), r.linksWorkSince(append([]*Machine{m}, q.members...))))
		}
	}
	return since
}

// staysInMajority reports whether one majority with m has been up and linked ever since some time.
func (r *SeededRun) staysInMajority(m *Machine, since time.Duration) bool {
	return slices.ContainsFunc(r.quorums, func(q *party) bool {
		return len(q.members) >= r.Majority() && slices.Contains(q.members, m) && max(q.doubted, r.linkedSince(q.members)) <= since
	})
}
