package store

import (
	"math"
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/storage"
	"github.com/ledgerline/tso/internal/core/store/witness"
)

// Witness is a process that the store is waiting on.
type Witness = witness.Witness

// hearsay is what this member has been told by witnesses, and the timers of its own inquiries.
type hearsay struct {
	*witness.Evidence
	asked   clock.Instant // When this member last asked the servers that its catalog names.
	checked clock.Instant // When it last asked the other members whether they have the entries of the servers' marks.
	shared  clock.Instant // When it last told them of a loss.
}

// hear records a testimony. It may also send a heartbeat to the members that the testimony names. They answer with their
// membership, which this member can believe.
func (m *Member) hear(from ids.Address, t witness.Testimony) {
	if !m.hearsay.Hear(m.now, from, t, m.cluster) {
		return
	}
	for _, address := range t.Membership.Members {
		if m.peers.At(address) == nil {
			m.send(address, &msg.Message{Heartbeat: new(m.peers.Self.Heartbeat)})
		}
	}
}

func (m *Member) hearsRival() bool { return m.hearsay.HasRival(m.cluster, &m.latest) }

func (m *Member) overruled(address ids.Address) bool { return m.hearsay.Overruled(m.now, address) }

// unlistedBy returns the members of a cluster that has answered this empty member without listing it, or nil.
func (m *Member) unlistedBy() []ids.Address {
	if m.cluster != 0 {
		return nil
	}
	return m.hearsay.MembersNamedBy(m.config.Peers)
}

// tickHearsay forgets old testimony, and asks for fresh. A server that knows later members does not renew here, so it
// must be asked. The leader asks as often as a member that may restart the store, since a silent server may be answering
// clients for a second store until it is told of this one. The other members ask less often, in sweepContacts.
func (m *Member) tickHearsay() {
	m.hearsay.Expire(m.now, m.serving())
	m.tickHalt()
	mayRestart := !m.serving() && !m.Outsider() && len(m.peers.Committing()) == 0
	if (mayRestart || m.Leading()) && m.hearsay.asked.TryReset(joinInterval, m.now) {
		m.tellSilentServers()
	}
}

// credible reports whether what another member says about its log counts in a restart.
func (m *Member) credible(p *peers.Peer) bool {
	return p != m.peers.Self && p.Heard.Within(witness.Memory, m.now) && m.agrees(p) && !p.Heartbeat.Membership.Stale && !m.overruled(p.Address)
}

// witnessesAgainst returns the processes that remember what a log which ends at last lacks, by address.
func (m *Member) witnessesAgainst(last ids.Position) []witness.Witness {
	var members, servers []witness.Sighting
	for _, p := range m.peers.All {
		if m.credible(p) {
			members = append(members, witness.Sighting{Address: p.Address, Committed: p.Heartbeat.Committed})
		}
	}
	for _, c := range m.detector.All() {
		if c.Heard.Within(witness.Memory, m.now) {
			servers = append(servers, witness.Sighting{Address: c.Address, Committed: c.Committed})
		}
	}
	own := witness.Store{Self: m.config.Self, Cluster: m.cluster, Latest: &m.latest, Catalog: m.catalog, Serving: m.serving()}
	return m.hearsay.Against(m.now, last, own, members, servers)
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

// Overrule makes this member disregard some witnesses for some minutes. If one of them is a member, this member also
// forgets a membership that every log in reach lacks, and disregards it for as long. The members would otherwise go on
// repeating that membership to each other. To overrule an empty member is to give up what its disk held: see partnerToCopy.
func (m *Member) Overrule(now clock.Instant, addresses []ids.Address) {
	m.begin(now)
	defer m.settle()
	m.hearsay.Overrule(now, addresses)
	namesMember := slices.ContainsFunc(addresses, func(a ids.Address) bool { return m.peers.At(a) != nil })
	holdsIt := func(p *peers.Peer) bool { return m.hasDisk(p) && !p.Heartbeat.Last.Before(m.latest.Updated) }
	if namesMember && m.bestLog().Before(m.latest.Updated) && m.peers.Count(holdsIt) == 0 && !m.life.Installing() {
		m.hearsay.Disown(now, &m.latest)
		m.cluster, m.latest = 0, catalog.Membership{Members: m.config.Peers}
		m.learnMembership(m.catalog.Cluster, m.catalog.Membership)
	}
}

// disowns reports whether this member disregards a membership that it is told of. It takes the membership back from a
// member whose log holds it, since that log may only have been out of reach when the operator spoke.
func (m *Member) disowns(from ids.Address, heard *catalog.Membership) bool {
	if !m.hearsay.Disowned(m.now, heard) {
		return false
	}
	p := m.peers.At(from)
	return p == nil || !m.peers.Reachable(p) || m.overruled(from) || p.Heartbeat.Last.Before(heard.Updated)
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
