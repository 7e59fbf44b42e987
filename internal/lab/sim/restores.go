package sim

import (
	"slices"
	"time"
)

// With Size.Restores, one member at a time is restored from snapshots of its memory throughout the run, while the store keeps
// restarting and electing leaders. Random faults seldom take a snapshot in the few milliseconds that such a step lasts. The
// member may also be given an old or empty disk, since it is then still the only one that has forgotten anything.

var restoresPlot = plot{"a member is restored throughout", withOneLoss, (*SeededRun).favorRestores, (*SeededRun).watchForSteps}

// favorRestores replaces most of the run's faults with restores, and with those that make the store restart or a member lag.
func (r *SeededRun) favorRestores() {
	m := &r.Mix
	m.faults = slices.Concat(m.faults[:1], Some(r.Rand, []fault{
		(*SeededRun).storeBlackout, (*SeededRun).strandAndRestartStore, (*SeededRun).bounceMember, (*SeededRun).bounceMember,
		(*SeededRun).isolate, (*SeededRun).cutLinks, (*SeededRun).blockMessageKind, (*SeededRun).replayLate,
		(*SeededRun).slowDisk, (*SeededRun).hangDisk, (*SeededRun).swapDisk,
	}))
	m.faults = append(m.faults, (*SeededRun).restoreMember, (*SeededRun).restoreMember, (*SeededRun).strandAndRestartStore)
	m.faultGap, m.longest = r.Between(200*Milli, 2*time.Second), min(m.longest, 2*time.Second)
	m.Outage, m.siege = 0, min(m.siege, 2*time.Second)
	for _, moment := range []Moment{Elected, Rejoining, Restarting, campaigning} {
		m.aim[moment] = Pick(r.Rand, 0, 0.2, 0.7)
	}
}

func (r *SeededRun) bounceMember(m *Machine) func() { return r.bounce(r.memberNear(m)) }

// watchForSteps now and then begins to restore a member that is in the middle of a step: it leads or follows a restart, or
// saves something.
func (r *SeededRun) watchForSteps() {
	midStep := func(m *Machine) bool {
		p := m.Member()
		return p != nil && r.othersAreSound(m) && (p.Installing() || p.Catalog().Restarting() || m.Drive.Saving != nil && !p.Serving())
	}
	var last time.Duration
	pause := r.Between(100*Milli, 2*time.Second)
	r.every(r.Setup.Latency+r.Setup.Sync, func() {
		if busy := Where(r.Members, midStep); len(busy) > 0 && r.now > last+pause {
			last = r.now
			r.restoreMember(Pick(r.Rand, busy...))
		}
	})
}

// and returns a plot that plays both.
func (p plot) and(other plot) *plot {
	return &plot{
		name:    p.name + ", and " + other.name,
		limit:   func(m *mix) { p.limit(m); other.limit(m) },
		prepare: func(r *SeededRun) { p.prepare(r); other.prepare(r) },
		strike:  func(r *SeededRun) { p.strike(r); other.strike(r) },
	}
}
