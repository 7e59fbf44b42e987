package witness

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/view"
)

const (
	// maxWitnesses bounds each kind of evidence that a member keeps.
	maxWitnesses = 2 * ids.MaxServers
	// Memory is how long a witness counts after it was last heard. It is as long as a restart waits for missing members.
	Memory = 2 * time.Second
	// OverruleTime is how long an operator's overruling lasts. An address may be an honest witness's later on.
	OverruleTime = 10 * time.Minute
)

// Witness is a process that the store is waiting on.
type Witness struct {
	Address   ids.Address
	Remembers string
}

func (w Witness) String() string { return fmt.Sprintf("%s remembers %s", w.Address, w.Remembers) }

// Evidence is what one member has been told, and does not act on. Heartbeats and renewals carry the rest: see Sighting.
type Evidence struct {
	testimony  map[ids.Address]Testimony
	proofs     map[ids.Address]proof   // See proofs.go.
	successors successors              // See successors.go.
	believed   map[ids.Address]Witness // They count until an operator overrules them, even if they fall silent.

	overruled  map[ids.Address]clock.Instant // When an operator overruled each address.
	disowned   ids.Position                  // Updated, of the membership that an operator has made this member forget.
	disownedAt clock.Instant
}

// New returns the evidence of a member that has just started.
func New() *Evidence {
	return &Evidence{
		testimony: map[ids.Address]Testimony{}, proofs: map[ids.Address]proof{}, successors: successors{},
		believed: map[ids.Address]Witness{}, overruled: map[ids.Address]clock.Instant{},
	}
}

// Store is what a member holds itself, against which the evidence is weighed.
type Store struct {
	Self    ids.Address
	Cluster ids.ClusterID    // Zero if the member knows of none.
	Latest  *view.Membership // The latest that the member has heard of.
	Catalog *catalog.Catalog
	Serving bool
	// Remembers is the member's last applied entry, if the log in question is known to lack one of its commands.
	Remembers ids.Position
	Copies    []ids.Address // The members whose disks may be old copies, if a restart would need several of them.
}

// Sighting is a member's or a server's word that an entry was committed.
type Sighting struct {
	Address   ids.Address
	Committed ids.Position
}

// Expire forgets the witnesses that have fallen silent. Successors are kept unless the store serves, since they may be holding
// up a restart.
func (e *Evidence) Expire(now clock.Instant, serving bool) {
	maps.DeleteFunc(e.testimony, func(_ ids.Address, t Testimony) bool { return !t.heard.Within(Memory, now) })
	if serving {
		maps.DeleteFunc(e.successors, func(_ ids.Address, s heardSuccession) bool { return !s.heard.Within(Memory, now) })
	}
}

// Halts reports whether there is good evidence that the store's log is no longer the cluster's history.
func (e *Evidence) Halts(c *catalog.Catalog) bool { return len(e.believed) > 0 || e.Loss(c) != nil }

// Against returns the processes that remember what a log which ends at last lacks, by address. Members and servers are the
// sightings of those that were heard within Memory.
func (e *Evidence) Against(now clock.Instant, last ids.Position, s Store, members, servers []Sighting) []Witness {
	found := slices.AppendSeq(e.proofsAgainst(last, s.Catalog), maps.Values(e.believed))
	if last.Before(s.Latest.Updated) { // The member that said so may be gone, which leaves this one as the only witness.
		found = append(found, Witness{s.Self, fmt.Sprintf("hearing of revision %d", s.Latest.Updated.Revision)})
	}
	if s.Remembers != (ids.Position{}) {
		found = append(found, signed(s.Self, s.Remembers))
	}
	// Once a running store has halted for a loss, every server is ahead of it. Only their marks say whether a restart makes up for that.
	marksDecide := e.Loss(s.Catalog) != nil
	if marksDecide {
		servers = nil
	}
	for address, t := range e.testimony {
		if remembers := t.against(last, s, marksDecide); remembers != "" {
			found = append(found, Witness{address, remembers})
		}
	}
	for _, saw := range slices.Concat(members, servers) {
		//plant:witness-by-revision term1 = last.Revision < saw.Committed.Revision
		if last.Before(saw.Committed) && !e.Overruled(now, saw.Address) {
			found = append(found, Witness{saw.Address, fmt.Sprintf("revision %d", saw.Committed.Revision)})
		}
	}
	found = append(found, e.serversAgainst()...)
	if !s.Serving {
		found = append(found, e.successorsAgainst(s.Catalog)...)
	}
	for _, address := range s.Copies {
		found = append(found, Witness{address, report.CopiedDisk})
	}
	slices.SortStableFunc(found, func(a, b Witness) int { return cmp.Compare(a.Address, b.Address) })
	//plant:configured-members arg1 = $[:0]
	return slices.CompactFunc(found, func(a, b Witness) bool { return a.Address == b.Address })
}

// Overrule disregards some witnesses for OverruleTime.
func (e *Evidence) Overrule(now clock.Instant, addresses []ids.Address) {
	maps.DeleteFunc(e.overruled, func(address ids.Address, _ clock.Instant) bool { return !e.Overruled(now, address) })
	for _, address := range addresses {
		e.overruled[address] = now
		delete(e.successors, address)
		delete(e.testimony, address)
		delete(e.believed, address)
		e.waive(address)
	}
}

// Reinstate ends the overruling of an address.
func (e *Evidence) Reinstate(address ids.Address) { delete(e.overruled, address) }

// Overruled reports whether an operator has lately overruled an address.
func (e *Evidence) Overruled(now clock.Instant, address ids.Address) bool {
	return e.overruled[address].Within(OverruleTime, now)
}

// Disown disregards a membership for OverruleTime.
func (e *Evidence) Disown(now clock.Instant, membership *view.Membership) {
	e.disowned, e.disownedAt = membership.Updated, now
}

// Disowned reports whether a membership has lately been disowned.
func (e *Evidence) Disowned(now clock.Instant, membership *view.Membership) bool {
	return membership.Updated == e.disowned && e.disownedAt.Within(OverruleTime, now)
}
