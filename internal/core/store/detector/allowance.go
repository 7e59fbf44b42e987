package detector

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/store/grant"
)

// An overloaded server renews late, and for the length of a short lease it looks like a dead one. To dismiss it passes its load
// to the others and leaves clients with wrong routes, so each such dismissal causes the next.
//
// So quick dismissals have an allowance. Beyond it a member is patient: it bears each server's trouble as it would under
// a lease of lease.TroubleCap, and takes no server's trouble for its own alone. The promise of 10 s allows for such leases,
// even if successors fail in turn.

// allowance is how many primaries may be dismissed quickly in sharedMemory. It is enough for all the servers of one group.
const allowance = ids.GroupSize

// patientSilence is the silence that a patient member bears. It leaves the rest of lease.TroubleCap to the dismissal.
const patientSilence = lease.TroubleCap * 9 / 10

// allowanceUsed counts the primaries that were lately dismissed though they ran. One that has not been heard since counts
// only until a patient member would have given up on it too.
func (j Judge) allowanceUsed() (used int) {
	for _, c := range j.all {
		if c.deposed.Within(lease.TroubleCap, j.now) || c.ran && c.deposed.Within(sharedMemory, j.now) {
			used++
		}
	}
	return used
}

// noteRunning finds out from a renewal whether a dismissed server was running. Such a server may take a new incarnation before it
// says any more. Unlike a new process, it then has a view from the start.
func (j Judge) noteRunning(c *Server, renew *grant.Renewal) {
	c.ran = c.deposed != 0
	if !c.renewed && renew.View != (ids.Position{}) {
		for _, earlier := range j.all {
			earlier.ran = earlier.ran || earlier.Address == c.Address && earlier.deposed != 0
		}
	}
	c.renewed = true
}

// chooseSuspects lists the doubted servers that the allowance covers, and those that even a patient member suspects.
// If it does not cover them all, none is listed quickly: so many at once may have a common cause, which will pass.
func (j Judge) chooseSuspects(doubted []*Server, fleet fleetHealth) (suspects []ids.Incarnation) {
	used := j.allowanceUsed()
	// An overload may outlast the memory of the dismissals that it began with.
	if used >= allowance || j.allowanceSpent.Within(sharedMemory, j.now) && j.sharedTrouble == j.now {
		j.allowanceSpent = j.now
	}
	fleet.patient = true
	var quick []ids.Incarnation
	for _, c := range doubted {
		s := j.Record(c)
		if j.suspects(c, s, fleet) {
			suspects = append(suspects, c.Incarnation)
			continue
		}
		quick = append(quick, c.Incarnation)
		if j.catalog.Leads(s.Address) > 0 {
			used++
		}
	}
	j.patient = j.allowanceSpent.Within(sharedMemory, j.now) || used > allowance
	if j.patient {
		return suspects
	}
	return slices.Concat(suspects, quick)
}

// leaseBorne returns the length of lease by which a server's silence is judged.
func (j Judge) leaseBorne(c *Server, s *catalog.Server, patient bool) time.Duration {
	if patient {
		return max(j.LeaseOf(c, s), patientSilence)
	}
	return j.LeaseOf(c, s)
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
