package sim

import (
	"slices"
	"time"
)

// A restart that finds a leap announced and not made must wait for every member, whatever that
// does to the 10 s. The judge does not take the members' word for that state: it reads their disks.

const doubtPoll = 100 * ms

// doubt is what the judge has seen of that state since the healing.
type doubt struct {
	seen    time.Duration // When it last held, or zero.
	missing []*Machine    // The store members that were not healed.
	undo    []func()      // Of what was done to them.
	waited  bool          // It has cost a deadline.
}

// inDoubt reports whether a majority of disks have begun a restart with a leap announced and not
// made, and an unhealed member has not saved the log of that restart's leader, or may be unable to say so.
func (r *run) inDoubt() bool {
	if !r.Catalog().Restarting() {
		return false
	}
	begun := where(r.Members, func(m *Machine) bool {
		c := m.drive.catalog()
		return c != nil && c.Restarting() && c.Leap != nil
	})
	return len(begun) >= r.majority() && slices.ContainsFunc(r.doubt.missing, func(m *Machine) bool {
		return !m.running() || r.troubled(m, r.Members) || m.drive.last().Before(r.Catalog().Applied)
	})
}

func (r *run) watchDoubt() {
	if r.inDoubt() {
		r.doubt.seen = r.now
	}
	r.After(doubtPoll, r.watchDoubt)
}

// missf fails the run for a missed deadline, unless the store was in doubt within the last 10 s.
func (r *run) missf(format string, args ...any) {
	if seen := r.doubt.seen; seen != 0 && r.now-seen < recoveryLimit {
		r.tracef("excused, for the store was in doubt at %v: "+format, slices.Concat([]any{seen}, args)...)
		r.missed, r.doubt.waited = true, true
		return
	}
	r.failf(format, args...)
}

// endDoubt brings back the missing members if the store still waits for them, and returns when its 10 s begin.
func (r *run) endDoubt() time.Duration {
	d := &r.doubt
	if !r.inDoubt() {
		return d.seen // They have got through by themselves.
	}
	for _, undo := range d.undo {
		undo()
	}
	r.heal(d.missing)
	d.missing, d.seen = nil, 0
	return r.now
}
