package store

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/storage"
)

// Disks can forget, but a running process does not. A witness is a member or a server, heard lately, that remembers
// what the disks at hand lack: a cluster, a membership, or a committed entry. While it hears a witness, the store does not
// form, does not elect a leader in a restart, and takes no `tso init` or `tso restore`.
//
// A witness may be left over from a cluster that is gone for good, or may lie. So its word changes nothing that lasts,
// and an operator can overrule it. A server stops a store that is running only with a member's signature: see halt.go.

const (
	// maxWitnesses bounds each kind of evidence that a member keeps.
	maxWitnesses = 2 * ids.MaxServers
	// witnessTime is how long a witness counts after it was last heard.
	witnessTime = absentWait
	// overruleTime is how long an operator's overruling lasts. An address may be an honest witness's later on.
	overruleTime = 10 * time.Minute
)

// Witness is a process that the store is waiting on.
type Witness struct {
	Address   ids.Address
	Remembers string
}

func (w Witness) String() string { return fmt.Sprintf("%s remembers %s", w.Address, w.Remembers) }

// hearsay is what this member has been told, and does not act on. Heartbeats and renewals carry the rest of the evidence.
type hearsay struct {
	testimony  map[ids.Address]testimony
	believed   map[ids.Address]Witness // See halt.go.
	proofs     proofs
	overruled  map[ids.Address]clock.Instant // When an operator overruled each address.
	disowned   ids.Position                  // Updated, of the membership that an operator has made this member forget.
	disownedAt clock.Instant
	successors successors    // See superseded.go.
	asked      clock.Instant // When this member last asked the servers that its catalog names.
}

func newHearsay() hearsay {
	return hearsay{
		testimony: map[ids.Address]testimony{}, believed: map[ids.Address]Witness{}, overruled: map[ids.Address]clock.Instant{},
		proofs: proofs{byWitness: map[ids.Address]proof{}}, successors: successors{},
	}
}

// testimony is the cluster that a process remembers and, if it has said so, that cluster's membership.
type testimony struct {
	cluster    ids.ClusterID
	membership catalog.Membership
	fromMember bool
	heard      clock.Instant
	checked    clock.Instant // When this member last asked the members that the same process named.
}

// hear records a testimony. If the testimony may be of this member's cluster, hear also sends a heartbeat to the members
// that it names. They answer with their membership, which this member can believe. Each witness has a timer of its own
// for that, so a liar neither crowds out the others nor has this member dial many addresses.
func (m *Member) hear(from ids.Address, t testimony) {
	h := &m.hearsay
	if t.cluster == 0 || m.overruled(from) || len(h.testimony) >= maxWitnesses {
		return
	}
	t.heard, t.checked = m.now, h.testimony[from].checked
	if (m.cluster == 0 || m.cluster == t.cluster) && t.checked.TryReset(peers.ReachTimeout, m.now) {
		for _, address := range t.membership.Members {
			if m.peers.At(address) == nil {
				m.send(address, &msg.Message{Heartbeat: new(m.peers.Self.Heartbeat)})
			}
		}
	}
	h.testimony[from] = t
}

// tickHearsay forgets old testimony, and asks for fresh. A server that knows later members does not renew here, so it
// must be asked. The leader asks as often as a member that may restart the store, since a silent server may be answering
// clients for a second store until it is told of this one. The other members ask less often, in sweepContacts.
func (m *Member) tickHearsay() {
	h := &m.hearsay
	maps.DeleteFunc(h.testimony, func(_ ids.Address, t testimony) bool { return !t.heard.Within(witnessTime, m.now) })
	m.tickSuccessors()
	m.tickHalt()
	mayRestart := !m.serving() && !m.Outsider() && len(m.peers.Committing()) == 0
	if (mayRestart || m.Leading()) && h.asked.TryReset(joinInterval, m.now) {
		m.tellSilentServers()
	}
}

// lacks reports whether a testimony has a settled change of this cluster's members that this member has never heard of.
func (m *Member) lacks(t testimony) bool {
	return t.cluster == m.cluster && !m.latest.Includes(&t.membership)
}

// hearsRival reports whether this member hears a member of a second store that neither store can yield to, because each
// has changed its members since they parted. Both then stop granting, since they would issue the same timestamps.
func (m *Member) hearsRival() bool {
	for _, t := range m.hearsay.testimony {
		if t.fromMember && m.lacks(t) {
			return true
		}
	}
	return false
}

// unlistedBy returns the members of a cluster that has answered this empty member without listing it, or nil.
func (m *Member) unlistedBy() []ids.Address {
	if m.cluster != 0 {
		return nil
	}
	for _, address := range m.config.Peers {
		if t := m.hearsay.testimony[address]; t.fromMember {
			return t.membership.Members
		}
	}
	return nil
}

// credible reports whether what another member says about its log counts in a restart.
func (m *Member) credible(p *peers.Peer) bool {
	return p != m.peers.Self && p.Heard.Within(witnessTime, m.now) && m.agrees(p) && !p.Heartbeat.Membership.Stale && !m.overruled(p.Address)
}

// witnessesAgainst returns the processes that remember what a log which ends at last lacks, by address.
func (m *Member) witnessesAgainst(last ids.Position) (found []Witness) {
	found = slices.AppendSeq(m.hearsay.proofs.against(last, m.catalog), maps.Values(m.hearsay.believed))
	if last.Before(m.latest.Updated) { // The member that said so may be gone, which leaves this one as the only witness.
		found = append(found, Witness{m.peers.Self.Address, fmt.Sprintf("hearing of revision %d", m.latest.Updated.Revision)})
	}
	// Once a running store has halted for a loss, every server is ahead of it. Only their marks say whether a restart makes up for that.
	marksDecide := m.hearsay.proofs.loss(m.catalog) != nil
	for address, t := range m.hearsay.testimony {
		switch {
		case m.lacks(t) || t.cluster == m.cluster && last.Before(t.membership.Updated) && (t.fromMember || !marksDecide):
			found = append(found, Witness{address, fmt.Sprintf("the members %v", t.membership.Members)})
		case m.cluster == 0 && !last.Before(t.membership.Updated):
			// The log may hold the entry that formed that very cluster, and not know it to be committed.
		case t.cluster != m.cluster && len(m.catalog.Groups) == 0 && (m.cluster == 0 || m.serving()):
			found = append(found, Witness{address, fmt.Sprintf("cluster %016x", t.cluster)})
		}
	}
	saw := func(address ids.Address, committed ids.Position) {
		if last.Before(committed) && !m.overruled(address) {
			found = append(found, Witness{address, fmt.Sprintf("revision %d", committed.Revision)})
		}
	}
	for _, p := range m.peers.All {
		if m.credible(p) {
			saw(p.Address, p.Heartbeat.Committed)
		}
	}
	for _, c := range m.detector.All() {
		if c.Heard.Within(witnessTime, m.now) && !marksDecide {
			saw(c.Address, c.Committed)
		}
	}
	found = append(found, m.successorsAgainstRestart()...)
	slices.SortStableFunc(found, func(a, b Witness) int { return cmp.Compare(a.Address, b.Address) })
	return slices.CompactFunc(found, func(a, b Witness) bool { return a.Address == b.Address })
}

// Witnesses returns the processes that the store is waiting on, as far as this member knows.
func (m *Member) Witnesses() []Witness { return m.witnessesAgainst(m.bestLog()) }

// bestLog returns where the log ends that this member would restart from.
func (m *Member) bestLog() ids.Position {
	best := m.ownLog()
	switch holder := m.holderOfLogAfter(best); {
	case m.serving(): // A server may be ahead of this member for a moment, and that means nothing.
		best.Term = math.MaxUint64
	case holder != nil && !m.blank():
		best = holder.Heartbeat.Last
	}
	return best
}

// Overrule makes this member disregard some witnesses for overruleTime. If one of them is a member, this member also
// forgets a membership that every log in reach lacks, and disregards it for as long. The members would otherwise go on
// repeating that membership to each other. To overrule an empty member is to give up what its disk held: see partnerToCopy.
func (m *Member) Overrule(now clock.Instant, addresses []ids.Address) {
	m.begin(now)
	defer m.settle()
	h := &m.hearsay
	maps.DeleteFunc(h.overruled, func(address ids.Address, _ clock.Instant) bool { return !m.overruled(address) })
	for _, address := range addresses {
		h.overruled[address] = now
		delete(h.successors, address)
		delete(h.testimony, address)
		delete(h.believed, address)
		h.proofs.waive(address)
	}
	namesMember := slices.ContainsFunc(addresses, func(a ids.Address) bool { return m.peers.At(a) != nil })
	holdsIt := func(p *peers.Peer) bool { return m.hasDisk(p) && !p.Heartbeat.Last.Before(m.latest.Updated) }
	if namesMember && m.bestLog().Before(m.latest.Updated) && m.peers.Count(holdsIt) == 0 && !m.start.installing {
		h.disowned, h.disownedAt = m.latest.Updated, now
		m.cluster, m.latest = 0, catalog.Membership{Members: m.config.Peers}
		m.learnMembership(m.catalog.Cluster, m.catalog.Membership)
	}
}

// disowns reports whether this member disregards a membership that it is told of. It takes the membership back from a
// member whose log holds it, since that log may only have been out of reach when the operator spoke.
func (m *Member) disowns(from ids.Address, heard *catalog.Membership) bool {
	if heard.Updated != m.hearsay.disowned || !m.hearsay.disownedAt.Within(overruleTime, m.now) {
		return false
	}
	p := m.peers.At(from)
	return p == nil || !m.peers.Reachable(p) || m.overruled(from) || p.Heartbeat.Last.Before(heard.Updated)
}

func (m *Member) overruled(address ids.Address) bool {
	return m.hearsay.overruled[address].Within(overruleTime, m.now)
}

// refuseIfRemembered refuses to start a cluster's life beside processes that remember an earlier one. Members that cannot
// form for that reason refuse too, so that the operator is told at once.
func (m *Member) refuseIfRemembered(op catalog.Operation) *catalog.Error {
	empty := m.peers.Count(func(p *peers.Peer) bool { return m.peers.Reachable(p) && p.Heartbeat.Last == storage.Genesis }) >= m.peers.Majority()
	if op.Kind != catalog.Init && op.Kind != catalog.Restore || len(m.catalog.Groups) > 0 || !empty && !m.Leading() {
		return nil
	}
	witnesses := m.Witnesses()
	if len(witnesses) == 0 {
		return nil
	}
	return &catalog.Error{
		Problem: "this store is new, but running processes remember an earlier one: " + report.Abridge(witnesses),
		Next: "if that one had tenants, use `tso restore` and never `tso init`, which would send their timestamps back. " +
			"Restart or stop those processes first, or give --overrule",
	}
}
