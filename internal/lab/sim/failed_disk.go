package sim

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store"
)

// With Size.FailedDisk, one disk has saved nothing for seconds when the faults begin, so that its member votes from memory. Random
// faults seldom hang a disk for so long. The run allows one more disk to be old, and then tolerates the loss of no entry.

var failedDiskPlot = plot{"one disk has failed", withOneLoss, (*SeededRun).failDisk, (*SeededRun).relyOnFailedDisk}

func (r *SeededRun) failDisk() {
	m := Pick(r.Rand, r.Members...)
	m.HangDisk()
	if !r.Await(RecoveryLimit, m.votesFromMemory) {
		r.Failf("no store: the disk of %v has saved nothing for %v, and the member still waits for it", m, RecoveryLimit)
	}
}

// relyOnFailedDisk takes a minority away, so that every commit needs the diskless member. It then either demands a failover, or
// restarts the store from the disks that are the least likely to hold those commits.
func (r *SeededRun) relyOnFailedDisk() {
	diskless := Where(r.Members, (*Machine).votesFromMemory)
	if len(diskless) != 1 || len(r.Members) == r.Majority() {
		return
	}
	others := Shuffled(r.Rand, Where(r.Members, func(m *Machine) bool { return m != diskless[0] }))
	away, savers := others[r.Majority()-1:], others[:r.Majority()-1]
	revert, heal := r.copyDisks(savers[:1]), r.Cut(away, r.Others(away...))
	for _, write := range []func(){r.operate, r.moveAhead, r.moveAhead} {
		r.later(r.Between(Milli, 2*time.Second), write)
	}
	if r.Chance(0.5) {
		r.extendForLongFault(RecoveryLimit + time.Second)
		tenant := r.DrawTenant()
		if primary := r.Primary(tenant); primary != nil {
			primary.PowerOff()
		}
		r.insist(r.NewClient(), tenant)
		return
	}
	r.extendForLongFault(RecoveryLimit)
	r.later(Pick(r.Rand, r.Between(100*Milli, time.Second), 3*time.Second), func() {
		r.later(r.Between(3*time.Second, RecoveryLimit), r.powerOff(savers[1:]))
		start := r.powerOff(slices.Concat(diskless, savers[:1], r.Servers, Pick(r.Rand, nil, away)))
		revert()
		diskless[0].RepairDisk()
		heal()
		r.later(20*Milli, start)
	})
}

func (m *Machine) votesFromMemory() bool { return m.Member() != nil && m.Member().skipsSaves }

// disksSuffice reports whether some members that include a diskless one, or one that was, are as good as any others. While it is
// diskless they can neither restart the store, nor commit without the savers on record. Once it has stopped, its disk may lack
// entries, and counts only beside two savers. That holds only while a committed record names it, and not for a disk that was empty.
func (w *World) disksSuffice(machines []*Machine) bool {
	absent := func(m *Machine) bool { return !slices.Contains(machines, m) }
	latest := machines[0]
	for _, m := range machines {
		if latest.Drive.Last.Before(m.Drive.Last) {
			latest = m
		}
	}
	if slices.ContainsFunc(machines, (*Machine).votesFromMemory) && len(Where(machines, (*Machine).serving)) < len(machines) {
		return false
	}
	for _, record := range latest.Drive.disklessRecords() {
		m, savers := w.At[record.Member], w.StoresAt(record.Savers)
		hasDisk := func(other *Machine) bool { return other != m && !absent(other) && other.Drive.holdsRealLog() }
		tooFew := func(members []*Machine) bool { return !holdsMajority(members, machines, hasDisk) }
		switch {
		case m == nil || absent(m):
		case m.votesFromMemory() && slices.ContainsFunc(savers, absent):
			return false
		case w.Catalog().Diskless.Member != m.Address || m.Drive.Forgot && !m.Drive.old:
		case !m.countsAsProven() && len(Where(savers, hasDisk)) < 2 && slices.ContainsFunc(w.membershipsInForce(machines), tooFew):
			return false
		}
	}
	return true
}

// disklessRecords returns the catalog's record as of each entry that may be the last committed one, as far as the drive knows.
func (d *drive) disklessRecords() []catalog.Diskless {
	if d.View().Cluster == 0 || d.logged.Diskless.Nonce == 0 {
		return nil
	}
	if d.recordsAt != d.Last {
		image, _, _ := raftlog.Decode(d.File)
		d.records, d.recordsAt = nil, d.Last
		for commit := image.HardState.GetCommit(); commit <= uint64(LastOf(image).Revision); commit++ {
			image.HardState.Commit = &commit
			d.records = append(d.records, assert.Must(store.Replay(image)).Diskless)
		}
	}
	return d.records
}
