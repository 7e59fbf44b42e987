package store

import (
	"fmt"
	"hash/fnv"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/wire"
)

// A member's command line and its disk may both name members that are long gone. So processes tell each other the
// latest committed membership that they know of, and each member talks to, and counts, the members of that one. Raft
// alone goes by the membership in the member's own catalog.
//
// A process that the latest membership does not list is an outsider: a newcomer that has not been added, or a member
// that has been removed. It stays out of Raft and grants nothing, but tells servers and clients where the members are.

// maxStrangers bounds the outsiders that a member remembers, for an operator to add.
const maxStrangers = 16

// stranger is a process that sends this member heartbeats, but is not among its peers.
type stranger struct {
	address ids.Address
	heard   clock.Instant
}

// raftID derives a member's ID in Raft from its address. An address that is removed and added again keeps its ID, which
// is as safe as any other start: see rejoin.go.
func raftID(address ids.Address) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(address))
	return hash.Sum64()>>2 + 1 // Raft reserves zero and the highest IDs.
}

// Peers returns the addresses of the other processes that this member talks to as members.
func (m *Member) Peers() []ids.Address { return m.addresses(anyone) }

// Members returns the addresses of the store's members, as far as this process knows.
func (m *Member) Members() []ids.Address { return m.latest.Members }

// Outsider reports whether this process is not, or is no longer, one of the store's.
func (m *Member) Outsider() bool { return !m.latest.Follows(m.config.Self) }

// hasLatestMembership reports whether this member's catalog holds the latest membership that the member has heard of.
func (m *Member) hasLatestMembership() bool { return m.latest.Updated == m.catalog.Membership.Updated }

// learnMembership takes in a committed membership, unless this member knows a later one.
func (m *Member) learnMembership(heard catalog.Membership) {
	if m.latest.Updated.Before(heard.Updated) {
		if m.knowsCluster() && m.latest.Since != heard.Since {
			m.config.Log.Info("the store's members have changed", "members", heard.Members)
		}
		m.latest = heard
	}
	m.updatePeers()
}

// updatePeers makes peers and members agree with what this member knows. Until it is proven, a member also tries the
// addresses on its command line, which may be newer than those on its disk.
func (m *Member) updatePeers() {
	addresses := slices.Concat(m.latest.Followers(), m.catalog.Membership.Followers(), []ids.Address{m.config.Self})
	if !m.start.proven {
		addresses = append(addresses, m.config.Peers...)
	}
	slices.Sort(addresses)
	var peers, members []*peer
	for _, address := range slices.Compact(addresses) {
		p := m.peerAt(address)
		if p == nil {
			p = &peer{address: address, id: raftID(address)}
		}
		peers = append(peers, p)
		if m.latest.Has(address) {
			members = append(members, p)
		}
	}
	m.peers, m.members, m.self = peers, members, peers[slices.Index(addresses, m.config.Self)]
}

// handleMembership takes in the membership that another process knows of. An empty disk does not say which cluster is
// its own, so such a member does not listen to outsiders: one may be left over from an earlier cluster at these addresses.
func (m *Member) handleMembership(from ids.Address, cluster ids.ClusterID, heard *catalog.Membership) {
	concerned := heard.Follows(from) && (m.peerAt(from) != nil || heard.Follows(m.self.address))
	if cluster != 0 && (cluster == m.catalog.Cluster || m.catalog.Cluster == 0 && concerned) && heard.Verify() == nil {
		m.learnMembership(*heard)
	}
}

// tellMembership sends the latest membership to a process that may lack it.
func (m *Member) tellMembership(to ids.Address) {
	if m.catalog.Cluster != 0 {
		m.send(to, &msg.Message{Membership: new(m.latest)})
	}
}

// handleStranger answers a heartbeat from a process that is not a peer. To a process of another cluster, the
// answer's cluster ID shows its mistake.
func (m *Member) handleStranger(from ids.Address, cluster ids.ClusterID, heartbeat *msg.Heartbeat) {
	m.strangers = slices.DeleteFunc(m.strangers, func(s stranger) bool { return s.address == from || !s.heard.Within(reachTimeout, m.now) })
	foreign := wire.Foreign(cluster, m.catalog.Cluster)
	if !foreign && len(m.strangers) < maxStrangers {
		m.strangers = append(m.strangers, stranger{from, m.now})
	}
	if foreign || heartbeat.Membership.Latest.Before(m.latest.Updated) {
		m.tellMembership(from)
	}
}

// hearsStranger reports whether a stranger at an address has been heard lately.
func (m *Member) hearsStranger(address ids.Address) bool {
	return slices.ContainsFunc(m.strangers, func(s stranger) bool { return s.address == address && s.heard.Within(reachTimeout, m.now) })
}

// tellSilentServers tells the members' addresses to the servers in the catalog that are silent. Such a server may have
// been cut off, or stopped, while every member that it knows of was replaced.
func (m *Member) tellSilentServers() {
	if m.latest.Changes == 0 {
		return
	}
	heard := map[ids.Address]bool{}
	for _, c := range m.contacts.all {
		heard[c.address] = heard[c.address] || c.heard.Within(time.Second, m.now)
	}
	for _, s := range m.catalog.ServersWhere(func(s *catalog.Server) bool { return !heard[s.Address] }) {
		m.tellMembership(s.Address)
	}
}

// outsiderError says why an outsider does nothing, and what its operator can do.
func (m *Member) outsiderError() error {
	return fmt.Errorf("this process is not one of the store's members, %v: add it with `tso member add %s`; or, if it was removed, stop it and destroy its data directory",
		m.latest.Members, m.self.address)
}

// applyMembership acts on an entry that has updated the catalog's membership, which was old before.
func (m *Member) applyMembership(old catalog.Membership) {
	current := m.catalog.Membership
	m.learnMembership(current)
	if old.Members != nil { // The entry that forms the cluster lists the members with which Raft began.
		m.reconfigureRaft(old, current)
	}
	if current.Since != old.Since {
		// A restart goes by what a disk knows to be committed, so for once a new commit index is worth a sync.
		node, w := m.node, raftlog.Write{HardState: m.log.hard}
		m.log.enqueue(&w, func() {
			if m.node == node {
				m.log.store(w)
				m.log.savedMembership = current.Since
			}
		})
	}
}

// reconfigureRaft tells Raft how the membership has changed. The entries are ordinary ones, so Raft does not check that
// only one change is under way; the leader's own rules in members.go are stricter.
func (m *Member) reconfigureRaft(old, current catalog.Membership) {
	change := func(kind pb.ConfChangeType, address ids.Address) {
		m.node.ApplyConfChange(&pb.ConfChange{Type: &kind, NodeId: new(raftID(address))})
	}
	for _, address := range current.Followers() {
		switch {
		case current.Has(address) && !old.Has(address):
			change(pb.ConfChangeAddNode, address)
		case !current.Has(address) && (old.Has(address) || !old.Follows(address)):
			change(pb.ConfChangeAddLearnerNode, address)
		}
	}
	for _, address := range old.Followers() {
		if !current.Follows(address) {
			change(pb.ConfChangeRemoveNode, address)
		}
	}
}

// confStateOf returns a catalog's membership in Raft's terms.
func (m *Member) confStateOf(c *catalog.Catalog) *pb.ConfState {
	membership, state := c.Membership, new(pb.ConfState)
	if c.Cluster == 0 {
		membership.Members = m.latest.Members
	}
	for _, address := range membership.Followers() {
		if membership.Has(address) {
			state.Voters = append(state.Voters, raftID(address))
		} else {
			state.Learners = append(state.Learners, raftID(address))
		}
	}
	return state
}

// startingStorage starts Raft with the catalog's membership, which may be later than that of the log's snapshot.
type startingStorage struct {
	raft.Storage
	members *pb.ConfState
}

func (s startingStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	hard, _, err := s.Storage.InitialState()
	return hard, s.members, err
}

// A restart of the store must not go back to an earlier membership, whose majority could run beside the real store. So
// a member takes no part in a new era whose leader's log lacks the membership that the member has applied: it does not
// vote for that leader, follow it, or count toward opening its era. Once an era has opened, its log lacks nothing that is still in force.

// membershipReport returns what this member's heartbeats say about memberships.
func (m *Member) membershipReport() msg.MembershipReport {
	applied := &m.catalog.Membership
	return msg.MembershipReport{
		Latest: m.latest.Updated, Applied: applied.Since, Updated: applied.Updated, Saved: m.log.savedMembership, Logged: m.loggedMembership(),
	}
}

// loggedMembership returns the last entry in the saved log that updates the membership, whether or not it is known to be
// committed. Only a restart needs to know, so a member that is serving does not look beyond its catalog.
func (m *Member) loggedMembership() ids.Position {
	if m.serving() {
		return m.catalog.Membership.Updated
	}
	return m.searchLogForMembership()
}

// membershipPending reports whether a leader's log holds an update of the membership that the leader has not applied.
// The leader proposes nothing meanwhile. Raft would commit such a proposal by a majority of the old members, but a
// restart that finds the update waits only for the new ones, of which a single one might hold the proposal.
func (m *Member) membershipPending() bool {
	if m.catalog.Applied.Term == m.log.hard.GetTerm() {
		return m.role.duties.membership
	}
	return m.searchLogForMembership() != m.catalog.Membership.Updated
}

func (m *Member) searchLogForMembership() ids.Position {
	l, applied := &m.log, m.catalog.Membership.Updated
	first, last := uint64(m.catalog.Applied.Revision)+1, assert.Must(l.storage.LastIndex())
	stored := ids.Position{Term: assert.Must(l.storage.Term(last)), Revision: ids.Revision(last)}
	if l.searched != stored && first <= last {
		l.searched, l.found = stored, ids.Position{}
		for _, e := range assert.Must(l.storage.Entries(first, last+1, math.MaxUint64)) {
			if command, _ := commandOf(e); command.Membership != nil || command.Restart != nil {
				l.found = positionOf(e)
			}
		}
	}
	if l.searched != stored {
		return applied
	}
	return ids.Later(applied, l.found)
}

// lacksMembership reports whether the log of one member lacks the membership that another has applied.
func lacksMembership(one, another msg.MembershipReport) bool {
	return one.Applied != another.Applied && one.Logged.Before(another.Updated)
}

// shunsRestart reports whether this member must ignore a message by which p would lead it in a new era.
func (m *Member) shunsRestart(p *peer, message *pb.Message) bool {
	if ids.EraOf(message.GetTerm()) <= m.catalog.Era || raft.IsResponseMsg(message.GetType()) {
		return false
	}
	// A removed member's log may lack an offset that the remaining members have put in use, so its vote vouches for nothing.
	asksVote := message.GetType() == pb.MsgVote || message.GetType() == pb.MsgPreVote
	removed := m.catalog.Membership.Leaving == m.self.address || m.catalog.Cluster != 0 && !m.catalog.Membership.Follows(m.self.address)
	// But if the candidate has applied this member's return, then this disk is merely an old one, like any from before the removal.
	addedAgain := m.latest.Has(m.self.address) && p.heartbeat.Membership.Applied == m.latest.Since
	return asksVote && removed && !addedAgain || lacksMembership(p.heartbeat.Membership, m.membershipReport())
}
