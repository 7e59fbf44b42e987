package store

import (
	"maps"
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
)

// An operator who restores a backup vouches that its cluster has stopped for good, but machines start by themselves when their
// power returns. So the restored cluster's members keep calling the old members' addresses, more often than a store that
// starts listens for witnesses. A store that hears two of them does not restart, or halts. One may be a thief.
//
// That holds only for a store that really was stopped during the restore. Otherwise the operator's word was false, and
// the restore may be a rehearsal beside the cluster that the databases use. spec/successor.pml models this.

const (
	// SupersedeInterval is how often a member calls each of its cluster's predecessors. It leaves the rest of a restart's wait
	// for the call to connect and arrive.
	SupersedeInterval = listenTime / 2
	enoughSuccessors  = 2
)

// Succession is what a member of a restored cluster says in such a call.
type Succession struct {
	From                ids.Address
	Replaced, Successor ids.ClusterID
	Stopped             stamp.Timestamp // By when the replaced cluster had stopped, if the operator was right.
}

func (s Succession) witness() Witness {
	return Witness{s.From, "that cluster " + s.Successor.Hex() + " was restored in place of this one"}
}

// successors holds the last call of each member of a restored cluster.
type successors map[ids.Address]heardSuccession

type heardSuccession struct {
	Succession
	heard clock.Instant
}

// corroborated returns the calls that pass a test, by address, or none if too few do.
func (s successors) corroborated(test func(Succession) bool) (calls []Succession) {
	for _, from := range slices.Sorted(maps.Keys(s)) {
		if call := s[from].Succession; test(call) {
			calls = append(calls, call)
		}
	}
	if len(calls) < enoughSuccessors {
		return nil
	}
	return calls
}

// Supersede takes in a call from a member of a restored cluster.
func (m *Member) Supersede(now clock.Instant, call Succession) {
	m.begin(now)
	heard := m.hearsay.successors
	if call.Replaced == 0 || call.Replaced != m.Cluster() || m.overruled(call.From) || len(heard) >= maxWitnesses {
		return
	}
	heard[call.From] = heardSuccession{call, now}
	for _, s := range heard.corroborated(func(s Succession) bool { return m.catalog.WasOutDuringRestore(s.Stopped) }) {
		m.HaltFor(s.witness())
	}
}

// tickSuccessors forgets the successors that have fallen silent, unless they may be holding up a restart.
func (m *Member) tickSuccessors() {
	if m.serving() {
		maps.DeleteFunc(m.hearsay.successors, func(_ ids.Address, s heardSuccession) bool { return !s.heard.Within(witnessTime, m.now) })
	}
}

// successorsAgainstRestart returns the members of restored clusters that a restart must wait on.
func (m *Member) successorsAgainstRestart() (found []Witness) {
	if m.serving() {
		return nil
	}
	for _, s := range m.hearsay.successors.corroborated(func(s Succession) bool { return m.catalog.EndsBeforeRestore(s.Stopped) }) {
		found = append(found, s.witness())
	}
	return found
}

// replacedBy returns the ID of a cluster that has been restored in place of this one, in hexadecimal, or "".
func (m *Member) replacedBy() string {
	if calls := m.hearsay.successors.corroborated(func(Succession) bool { return true }); len(calls) > 0 {
		return calls[0].Successor.Hex()
	}
	return ""
}
