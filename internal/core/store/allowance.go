package store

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

// allowanceUsed counts the primaries that were lately dismissed though they ran. One that has not been heard since counts
// only until a patient member would have given up on it too.
func (m *Member) allowanceUsed() (used int) {
	for _, c := range m.contacts.all {
		if c.deposed.Within(lease.TroubleCap, m.now) || c.ran && c.deposed.Within(sharedMemory, m.now) {
			used++
		}
	}
	return used
}

// noteRunning finds out from a renewal whether a dismissed server was running. Such a server may take a new incarnation before it
// says any more. Unlike a new process, it then has a view from the start.
func (m *Member) noteRunning(c *contact, renew *grant.Renewal) {
	c.ran = c.deposed != 0
	if !c.renewed && renew.View != (ids.Position{}) {
		for _, earlier := range m.contacts.all {
			earlier.ran = earlier.ran || earlier.address == c.address && earlier.deposed != 0
		}
	}
	c.renewed = true
}

// chooseSuspects lists the doubted servers that the allowance covers, and those that even a patient member suspects.
// If it does not cover them all, none is listed quickly: so many at once may have a common cause, which will pass.
func (m *Member) chooseSuspects(doubted []*contact, fleet fleetHealth) (suspects []ids.Incarnation) {
	cs, used := &m.contacts, m.allowanceUsed()
	// An overload may outlast the memory of the dismissals that it began with.
	if used >= allowance || cs.allowanceSpent.Within(sharedMemory, m.now) && cs.sharedTrouble == m.now {
		cs.allowanceSpent = m.now
	}
	fleet.patient = true
	var quick []ids.Incarnation
	for _, c := range doubted {
		s := m.catalog.Incarnation(c.address, c.incarnation)
		if m.suspects(c, s, fleet) {
			suspects = append(suspects, c.incarnation)
			continue
		}
		quick = append(quick, c.incarnation)
		if m.catalog.Leads(s.Address) > 0 {
			used++
		}
	}
	cs.patient = cs.allowanceSpent.Within(sharedMemory, m.now) || used > allowance
	if cs.patient {
		return suspects
	}
	return slices.Concat(suspects, quick)
}

// leaseBorne returns the length of lease by which a server's silence is judged.
func (m *Member) leaseBorne(c *contact, s *catalog.Server, patient bool) time.Duration {
	if patient {
		return max(m.leaseOf(c, s), lease.TroubleCap)
	}
	return m.leaseOf(c, s)
}

// bearableFor returns the most requests a second that cannot be the cause of a server's trouble. In an overload, servers
// that serve as many as a healthy one fall behind too, for the repeats and copies that they are sent. So a patient member
// leaves a busy server alone, unless its trouble outlasts any backlog, as that of a bad link does.
func (f fleetHealth) bearableFor(c *contact, now clock.Instant) uint64 {
	if f.patient && c.worseSince.Within(sharedMemory, now) {
		return harmlessRate
	}
	return f.bearableRate
}
