package store

import (
	"maps"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
)

// An operator who restores a backup vouches that its cluster has stopped for good, but machines start by themselves when their
// power returns. So the restored cluster's members keep calling the old members' addresses, more often than a store that
// starts listens for witnesses. A member that hears two of them halts. One is not enough, since its key may be stolen.
// spec/successor.pml models this.

// SupersedeInterval is how often a member calls each of its cluster's predecessors. It leaves the rest of listenTime for the
// call to connect and arrive.
const SupersedeInterval = listenTime / 2

// successors holds when each member of a restored cluster last said that it has replaced this one.
type successors map[ids.Address]clock.Instant

// hear notes a call, and reports whether another member has lately said the same.
func (s successors) hear(now clock.Instant, from ids.Address) (corroborated bool) {
	maps.DeleteFunc(s, func(_ ids.Address, heard clock.Instant) bool { return !heard.Within(witnessTime, now) })
	if len(s) < maxContacts {
		s[from] = now
	}
	return len(s) >= 2
}

// Supersede takes the word of a member of the cluster successor, which says that it was restored in place of another.
func (m *Member) Supersede(now clock.Instant, from ids.Address, replaced, successor ids.ClusterID) {
	m.now = now
	if replaced == 0 || replaced != m.Cluster() || m.overruled(from) {
		return
	}
	if m.successors == nil {
		m.successors = successors{}
	}
	corroborated := m.successors.hear(now, from)
	if !corroborated {
		return
	}
	for address := range m.successors {
		m.HaltFor(Witness{address, "that cluster " + successor.Hex() + " was restored in place of this one"})
	}
}
