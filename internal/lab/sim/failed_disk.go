package sim

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store"
)

// With Size.FailedDisk, one disk has saved nothing for seconds when the faults begin. Random faults seldom hang a disk for so long.
// The run allows one more disk to be old, and then tolerates the loss of no entry.

var failedDiskPlot = plot{"one disk has failed", withOneLoss, (*SeededRun).failDisk, (*SeededRun).relyOnFailedDisk}

// diskThenMinorityPlot is for ordinary runs. It is over before their faults begin, since one at any member that is left would start
// the 10 s afresh.
var diskThenMinorityPlot = plot{"one disk fails, and then a minority", func(*mix) {}, (*SeededRun).failOverBesideFailedDisk, func(*SeededRun) {}}

func (r *SeededRun) failOverBesideFailedDisk() {
	r.failDisk()
	away := Shuffled(r.Rand, Where(r.Members, func(m *Machine) bool { return m.Drive.works() }))[r.Majority()-1:]
	heal := r.Cut(away, r.Others(away...))
	r.Await(RecoveryLimit+2*observeInterval, r.demandFailover().over)
	heal()
	r.heal(r.Machines)
	r.Run(recordLimit)
}

// demandFailover switches off some tenant's primary, and asks for that tenant.
func (r *SeededRun) demandFailover() *timedCall {
	tenant := r.DrawTenant()
	if primary := r.Primary(tenant); primary != nil {
		primary.PowerOff()
	}
	return r.insist(r.NewClient(), tenant)
}

// failDisk hangs a disk, and waits until its member counts as up again.
func (r *SeededRun) failDisk() {
	m := Pick(r.Rand, r.Members...)
	m.HangDisk()
	if !r.Await(RecoveryLimit+2*observeInterval, m.up) {
		r.Failf("no store: the disk of %v has saved nothing for %v, and the other members do not work", m, RecoveryLimit)
	}
}

// relyOnFailedDisk takes a minority away, so that every commit needs the diskless member. It then either demands a failover, or
// restarts the store from the disks that are the least likely to hold those commits.
func (r *SeededRun) relyOnFailedDisk() {
	diskless := Where(r.Members, func(m *Machine) bool { return m.up() && !m.Drive.works() })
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
		r.demandFailover()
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
	if slices.ContainsFunc(machines, (*Machine).votesFromMemory) && len(Where(machines, (*Machine).proven)) < len(machines) {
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
		case m.hasLostItsMemory() && len(Where(savers, hasDisk)) < 2 && slices.ContainsFunc(w.membershipsInForce(machines), tooFew):
			return false
		}
	}
	return true
}

// hasLostItsMemory reports whether a member's process has stopped since it was proven, or has found that it was restored from a
// snapshot. Either way, what it held only in memory is gone.
func (m *Machine) hasLostItsMemory() bool {
	return !m.countsAsProven() || m.Member().restored && !m.Member().vouched
}

// recordLimit is how soon the record must follow the loss of the diskless member, or of a minority.
const recordLimit = 2 * time.Second

// judgeDisklessRecord fails the run if a majority has had recordLimit to bring the record up to date, and has not. So disksSuffice
// excuses a wait only where D241 does.
func (r *SeededRun) judgeDisklessRecord(q *party) {
	if !r.shouldChangeRecord(q.members) {
		q.recordFit = r.now
	} else if since := max(q.recordFit, q.doubted, r.linkedSince(q.members)); since < r.now-recordLimit {
		r.Failf("stale record: it is %+v, though %v have had cause to change it since %v", r.Catalog().Diskless, q.members, since)
	}
}

// shouldChangeRecord reports whether some members are a working majority, under a record that would keep them from restarting the
// store. It names a member that they have lost, or one that they need and not the rest of them as its savers.
func (r *SeededRun) shouldChangeRecord(members []*Machine) bool {
	record := r.Catalog().Diskless
	named := r.At[record.Member]
	works := func(m *Machine) bool { return m.serving() && slices.Contains(r.Members, m) }
	if named == nil || len(members) < r.Majority() || len(Where(members, works)) < len(members) {
		return false
	}
	heard := func(other *Machine) bool {
		hears := func(m *Machine) bool { return r.Judge.heard[[2]*Machine{other, m}] > r.now-observeInterval }
		return !slices.Contains(members, other) && slices.ContainsFunc(members, hears)
	}
	alone := !slices.ContainsFunc(r.Followers(), heard)
	if !slices.Contains(members, named) {
		return alone || !named.Running() && !heard(named) // Any other member may pass its messages on.
	}
	omitted := func(m *Machine) bool { return m != named && !slices.Contains(record.Savers, m.Address) }
	return alone && len(members) == r.Majority() && slices.ContainsFunc(members, omitted)
}

// noteHeard is called when a message arrives. Even a late copy makes its sender seem to be in reach.
func (m *Machine) noteHeard(from *Machine) {
	if w := m.World; m.Drive != nil && from.Drive != nil && w.Catalog().Diskless.Member != "" {
		w.Judge.heard[[2]*Machine{from, m}] = w.now
	}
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
