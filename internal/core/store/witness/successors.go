package witness

import (
	"maps"
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
)

// An operator who restores a backup vouches that its cluster has stopped for good, but machines start by themselves when their
// power returns. So the restored cluster's members keep calling the old members' addresses, more often than a store that
// starts listens for witnesses. A store that hears two of them does not restart, or halts. One may be a thief.
//
// A drill makes no such calls. But before release 0.3.0 a rehearsal could also pass for a real restore, and such a copy may still
// run. So an older member's call counts only against a store that was stopped during the restore. spec/successor.pml models this.
//
// A server says the same from its file: see server/ancestry.go. It counts toward the two. By itself it holds up a restart, as any
// witness can, but does not halt a store that runs.

const enoughSuccessors = 2

// Succession is what a member of a restored cluster says in such a call.
type Succession msg.Succession

func (s Succession) replaces(own ids.ClusterID, c *catalog.Catalog) bool {
	return msg.Succession(s).Replaces(own, c.Descent())
}

func (s Succession) witness() Witness {
	return Witness{s.From, "that cluster " + s.Successor.Hex() + " was restored in place of this one"}
}

// successors holds the last call of each member of a restored cluster.
type successors map[ids.Address]heardSuccession

type heardSuccession struct {
	Succession
	heard      clock.Instant
	fromServer bool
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

// Supersede takes in a call from a member of a restored cluster, and reports whether the calls are now grounds to halt.
// A member that starts again has forgotten them, and must be told anew.
func (e *Evidence) Supersede(now clock.Instant, call Succession, own ids.ClusterID, c *catalog.Catalog) (halt bool) {
	return e.hearSuccession(heardSuccession{Succession: call, heard: now}, own, c)
}

// HearReplacement is Supersede for a server's word. It also reports whether an operator has overruled that.
func (e *Evidence) HearReplacement(now clock.Instant, call Succession, own ids.ClusterID, c *catalog.Catalog) (halt, overruled bool) {
	halt = e.hearSuccession(heardSuccession{Succession: call, heard: now, fromServer: true}, own, c)
	return halt, e.Overruled(now, call.From) && call.replaces(own, c)
}

func (e *Evidence) hearSuccession(call heardSuccession, own ids.ClusterID, c *catalog.Catalog) (halt bool) {
	now := call.heard
	if !call.replaces(own, c) || e.Overruled(now, call.From) || len(e.successors) >= maxWitnesses {
		return false
	}
	e.successors[call.From] = call
	for _, s := range e.successors.corroborated(func(s Succession) bool { return s.Real || c.WasOutDuringRestore(s.Stopped) }) {
		halt = e.Believe(now, s.witness()) || halt
	}
	return halt
}

// Believe makes a witness grounds to halt, and reports whether it did. The witness counts until an operator overrules it.
func (e *Evidence) Believe(now clock.Instant, w Witness) bool {
	if e.Overruled(now, w.Address) || len(e.believed) >= maxWitnesses {
		return false
	}
	e.believed[w.Address] = w
	return true
}

// successorsAgainst returns the members of restored clusters that a restart must wait on.
func (e *Evidence) successorsAgainst(c *catalog.Catalog) (found []Witness) {
	for _, s := range e.successors.corroborated(func(s Succession) bool { return c.EndsBeforeRestore(s.Stopped) }) {
		found = append(found, s.witness())
	}
	return found
}

// serversAgainst returns the servers whose files show a successor.
func (e *Evidence) serversAgainst() (found []Witness) {
	for _, call := range e.successors.fromServers() {
		found = append(found, call.witness())
	}
	return found
}

// fromServers returns the servers' calls, by address.
func (s successors) fromServers() (calls []Succession) {
	for _, from := range slices.Sorted(maps.Keys(s)) {
		if s[from].fromServer {
			calls = append(calls, s[from].Succession)
		}
	}
	return calls
}

// ReplacedBy returns the ID of a cluster that has been restored in place of this one, in hexadecimal, or "".
func (e *Evidence) ReplacedBy() string {
	calls := e.successors.corroborated(func(Succession) bool { return true })
	calls = append(calls, e.successors.fromServers()...)
	if len(calls) > 0 {
		return calls[0].Successor.Hex()
	}
	return ""
}
