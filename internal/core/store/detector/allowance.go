package detector

import (
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/store/grant"
	"github.com/ledgerline/tso/internal/core/view"
)

// An overloaded server renews late, and for the length of a short lease it looks like a dead one. To dismiss it passes its load
// to the others and leaves clients with wrong routes, so each such dismissal causes the next.
//
// So quick dismissals have an allowance, which those use up that load may have caused.
// Beyond it a member is patient: it bears each server's trouble as it would under
// a lease of lease.TroubleCap, and takes no server's trouble for its own alone. The promise of 10 s allows for such leases,
// even if successors fail in turn.

// allowance is how many primaries may be dismissed quickly in sharedMemory. It is enough for all the servers of one group.
const allowance = ids.GroupSize

// patientSilence is the silence that a patient member bears. It leaves the rest of lease.TroubleCap to the dismissal.
const patientSilence = lease.TroubleCap * 9 / 10

// allowanceUsed counts the primaries whose recent dismissal load may have caused: they were in trouble first, or were heard again
// before a patient member would have given up on them. Those that stopped abruptly, and may yet be heard so soon, are undecided.
func (j Judge) allowanceUsed() (used, undecided int) {
	for _, c := range j.all {
		switch justNow := c.deposed.Within(lease.TroubleCap, j.now); {
		case justNow && !c.abrupt, c.needless && c.deposed.Within(sharedMemory, j.now):
			used++
		case justNow:
			undecided++
		}
	}
	return used, undecided
}

// sickShare is the part of a large fleet that may be dismissed for sickness in sharedMemory. It leaves the rest half of the room that
// they have for a lost zone.
const sickShare = 6

// budgetCovers reports whether some sick primaries may now be dismissed. They still serve, and can hand their groups over instead. So
// they come last: every server that was lately dismissed alive counts against them, but theirs makes no member patient with silence.
// A machine counts once, since a group goes back to it if all the group's servers were dismissed.
func (j Judge) budgetCovers(sick []*Server) bool {
	machines := map[ids.Address]bool{}
	for _, c := range sick {
		machines[c.Address] = true
	}
	for _, c := range j.all {
		if c.deposed.Within(sharedMemory, j.now) && (c.sick || c.needless) {
			machines[c.Address] = true
		}
	}
	return len(machines) <= max(allowance, len(j.catalog.Servers)/sickShare)
}

// noteRunning finds out from a renewal whether a dismissed server was running. Such a server may take a new incarnation before it
// says any more. Unlike a new process, it then has a view from the start.
func (j Judge) noteRunning(c *Server, renew *grant.Renewal) {
	j.noteReturn(c)
	if !c.renewed && renew.View != (ids.Position{}) {
		for _, earlier := range j.all {
			if earlier.Address == c.Address {
				j.noteReturn(earlier)
			}
		}
	}
	c.renewed = true
}

// noteReturn decides whether a server's dismissal was needless, when its process is first heard after that.
func (j Judge) noteReturn(c *Server) {
	if c.deposed != 0 && !c.returned {
		c.returned, c.needless = true, !c.sick && (!c.abrupt || c.Awake().Within(patientSilence, j.now))
	}
}

// chooseSuspects lists the doubted servers that even a patient member suspects, and the rest if the allowance covers them all.
// If they are too many, only those that have stopped together are listed: see together.go. Next is when those will be, or never.
func (j Judge) chooseSuspects(doubted []*Server, fleet fleetHealth) (_ []ids.Incarnation, next clock.Instant) {
	used, undecided := j.allowanceUsed()
	// An overload may outlast the memory of the dismissals that it began with.
	if used >= allowance || j.allowanceSpent.Within(sharedMemory, j.now) && j.sharedTrouble == j.now {
		j.allowanceSpent = j.now
	}
	fleet.patient = true
	var suspects, quick []*Server
	for _, c := range doubted {
		s := j.Record(c)
		if j.suspects(c, s, fleet) {
			suspects = append(suspects, c)
			continue
		}
		quick = append(quick, c)
		if j.catalog.Leads(s.Address) > 0 {
			used++
		}
	}
	if len(quick) > 0 {
		used += j.overduePrimaries(doubted)
	}
	spent := j.allowanceSpent.Within(sharedMemory, j.now)
	j.patient, j.expectsFailover = spent || used+undecided > allowance, false
	switch {
	case !j.patient:
		suspects = append(suspects, quick...)
	case !spent:
		stopped := j.stoppedTogether(quick, undecided)
		j.expectsFailover = len(stopped) > 0
		if at := j.silentTogetherAt(stopped, fleet); at > j.now {
			return incarnationsOf(suspects), at
		}
		suspects = append(suspects, stopped...)
	}
	return incarnationsOf(suspects), clock.Never
}

// leaseBorne returns the length of lease by which a server's silence is judged. A far server gets at least its
// distance, up to patientSilence, however short its lease: a needless failover would cost its tenants several such round trips.
func (j Judge) leaseBorne(c *Server, s *view.Server, patient bool) time.Duration {
	if patient {
		return max(j.LeaseOf(c, s), patientSilence)
	}
	return max(j.LeaseOf(c, s), min(c.path.distance, patientSilence))
}

// bearableFor returns the most requests a second that cannot be the cause of a server's trouble. In an overload, servers
// that serve as many as a healthy one fall behind too, for the repeats and copies that they are sent. So a patient member
// leaves a busy server alone, unless its trouble outlasts any backlog, as that of a bad link does.
func (f fleetHealth) bearableFor(c *Server, now clock.Instant) uint64 {
	if f.patient && c.worseSince.Within(sharedMemory, now) {
		return harmlessRate
	}
	return f.bearableRate
}
