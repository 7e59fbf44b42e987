package store

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/storage"
	"github.com/ledgerline/tso/internal/core/store/witness"
	"github.com/ledgerline/tso/internal/core/wire"
)

// A member's command line and its disk may both name members that are long gone. So members tell each other the
// latest committed membership that they know of, and each talks to, and counts, the members of that one. Raft alone
// goes by the membership in the member's own catalog. Three rules say what a member believes; spec/starts.pml models them.
//
//   - A cluster's name comes first. A membership counts only if it comes from this member's cluster, and a member with
//     an empty disk takes a cluster's name only from members that list it.
//   - A membership replaces another only if it supersedes it, which a later era alone does not: see catalog.Membership.
//   - Only a member is believed. What a server remembers can make the store wait, and no more: see witnesses.go.
//
// A process that the latest membership does not list is an outsider: a newcomer that has not been added, or a member
// that has been removed. It stays out of Raft and grants nothing, but tells servers and clients where the members are.

// maxOutsiders bounds the outsiders that a member remembers, for an operator to add.
const maxOutsiders = 16

// Peers returns the addresses of the other processes that this member talks to as members.
func (m *Member) Peers() []ids.Address { return m.peers.Addresses(peers.Anyone) }

// Members returns the addresses of the store's members, as far as this process knows.
func (m *Member) Members() []ids.Address { return m.latest.Members }

// Outsider reports whether this process is not, or is no longer, one of the store's.
func (m *Member) Outsider() bool { return !m.latest.Follows(m.config.Self) || m.unlistedBy() != nil }

// Referral returns a present member for an outsider to send a caller to. It prefers those that have just answered.
func (m *Member) Referral(now clock.Instant) ids.Address {
	choice := slices.DeleteFunc(slices.Clone(m.latest.Members), func(address ids.Address) bool {
		p := m.peers.At(address)
		return p == nil || !p.Told.Within(peers.ReachTimeout, now)
	})
	if len(choice) == 0 {
		choice = m.latest.Members
	}
	return choice[m.config.Rand.IntN(len(choice))]
}

// agrees reports whether p goes by the same latest membership as this member.
func (m *Member) agrees(p *peers.Peer) bool {
	return p == m.peers.Self || p.Heartbeat.Membership.Latest == m.latest.Updated
}

// stale reports whether this member's catalog is from before the cluster formed, or lacks a change of members that has
// settled. Its disk is then an old one or a second store's, so its log must be replaced, however late that log is.
func (m *Member) stale() bool {
	return m.catalog.Cluster != m.cluster || !m.catalog.Membership.Includes(&m.latest)
}

// hasLatestMembership reports whether this member's catalog holds the latest membership that the member has heard of.
func (m *Member) hasLatestMembership() bool { return m.latest.Updated == m.catalog.Membership.Updated }

// learnMembership takes in a committed membership of this member's cluster, if it supersedes the latest.
func (m *Member) learnMembership(cluster ids.ClusterID, heard catalog.Membership) {
	if heard.Supersedes(&m.latest) {
		if m.cluster != 0 && m.latest.Since != heard.Since {
			m.config.Log.Info("the store's members have changed", "members", heard.Members)
		}
		m.cluster, m.latest = cluster, heard
	}
	m.updatePeers()
}

// updatePeers makes peers and members agree with what this member knows. Until it is proven, a member also tries the
// addresses on its command line, which may be newer than those on its disk.
func (m *Member) updatePeers() {
	addresses := slices.Concat(m.latest.Followers(), m.catalog.Membership.Followers(), []ids.Address{m.config.Self})
	if !m.life.IsProven() {
		addresses = append(addresses, m.config.Peers...)
	}
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)
	m.clocks.SetPeers(addresses, m.latest.Has)
	m.peers.Set(m.config.Self, addresses, m.latest.Has)
}

// handleMembership takes in the membership that another store process knows of.
func (m *Member) handleMembership(from ids.Address, cluster ids.ClusterID, heard *catalog.Membership) {
	if cluster == 0 || heard.Verify() != nil || m.disowns(from, heard) {
		return
	}
	if cluster == m.cluster && m.ofLostEra(heard) {
		return
	}
	listed := m.cluster == 0 && heard.Follows(m.peers.Self.Address) && heard.Follows(from)
	if cluster == m.cluster || listed {
		m.learnMembership(cluster, *heard)
	}
	if cluster != m.cluster || !m.latest.Includes(heard) {
		m.hear(from, witness.Testimony{Cluster: cluster, Membership: *heard, FromMember: true})
	}
}

// ofLostEra reports whether a membership is of a later era than the one in which the store works. That era is lost, though
// a wrong clock gave it a higher number. To believe in it would stop every leader of this one. A change of members is lost
// with it, unless that change has settled.
func (m *Member) ofLostEra(membership *catalog.Membership) bool {
	return m.beginsEra(membership.Updated.Term) && m.catalog.Membership.Includes(membership) && m.worksWithoutLaterEra()
}

// forgetLostEra drops what this member heard of a lost era at a time when the store did not work, as during a restart or an
// election. It is then as if that message had come now.
func (m *Member) forgetLostEra() {
	if m.ofLostEra(&m.latest) {
		m.latest = m.catalog.Membership
		m.updatePeers()
	}
}

// tellMembership sends the latest membership to a process that may lack it, if either's disk holds the entry that formed the
// cluster. That disk need not say that the entry is committed: the only member that knows so may be unable to save it. A name
// that no disk holds is not passed on, since it could keep the members from ever forming. A member with an empty disk may be
// the only one to know the latest membership, and a restart that needs it counts it only once the others agree with it.
func (m *Member) tellMembership(to ids.Address) {
	p := m.peers.At(to)
	holds := m.log.Holds(m.latest.Since) || p != nil && m.peers.Reachable(p) && !p.Heartbeat.Last.Before(m.latest.Since)
	if m.savedMembership != (ids.Position{}) || m.cluster != 0 && holds {
		m.send(to, &msg.Message{Membership: new(m.latest)})
	}
}

// handleOutsider answers a heartbeat from a process that is not a peer. To a process of another cluster, the
// answer's cluster ID shows its mistake.
func (m *Member) handleOutsider(from ids.Address, cluster ids.ClusterID, heartbeat *msg.Heartbeat) {
	maps.DeleteFunc(m.outsiders, func(a ids.Address, heard clock.Instant) bool {
		return a == from || !heard.Within(peers.ReachTimeout, m.now)
	})
	foreign := wire.Foreign(cluster, m.cluster)
	if foreign {
		m.hear(from, witness.Testimony{Cluster: cluster})
	} else if len(m.outsiders) < maxOutsiders {
		m.outsiders[from] = m.now
	}
	removed := m.serving() && slices.Contains(m.catalog.FormerMembers, from) // It passes callers on to members that answer it.
	if foreign || removed || heartbeat.Membership.Latest != m.latest.Updated {
		m.tellMembership(from)
	}
}

// tellSilentServers tells the members' addresses to the servers in the catalog that are silent. Such a server may have
// been cut off, or stopped, while every member that it knows of was replaced. Or it is this member that is out of date,
// and the server, which renews with later members, answers with its testimony. Or this member has a new IP, which
// the server learns from the connection.
func (m *Member) tellSilentServers() {
	heard := map[ids.Address]bool{}
	for _, c := range m.detector.All() {
		// A contact counts as heard when it is made, and a member that has just started must not wait for that to wear off.
		heard[c.Address] = heard[c.Address] || c.Round != 0 && c.Heard.Within(time.Second, m.now)
	}
	for _, s := range m.catalog.ServersWhere(func(s *catalog.Server) bool { return !heard[s.Address] }) {
		m.tellMembership(s.Address)
	}
}

// outsiderError says why an outsider does nothing, and what its operator can do.
func (m *Member) outsiderError() error {
	if m.peers.MostlyForeign(m.config.Peers) {
		return fmt.Errorf("this data directory belongs to cluster %x, whose members are %v, and most of --peers to another; check --peers and --data", m.cluster, m.latest.Members)
	}
	members := m.latest.Members
	if other := m.unlistedBy(); other != nil {
		members = other
	}
	return fmt.Errorf("this process is not one of the store's members, %v: add it with `tso member add %s`; or, if it was removed, stop it and destroy its data directory",
		members, m.peers.Self.Address)
}

// applyMembership acts on an entry that has updated the catalog's membership, which was old before.
func (m *Member) applyMembership(old catalog.Membership) {
	current := m.catalog.Membership
	m.learnMembership(m.catalog.Cluster, current)
	if old.Members != nil { // The entry that forms the cluster lists the members with which Raft began.
		m.reconfigureRaft(old, current)
	}
	if current.Since != old.Since {
		// A restart goes by what a disk knows to be committed, so for once a new commit index is worth a sync.
		node, w := m.node, raftlog.Write{HardState: m.log.Hard()}
		m.log.Enqueue(&w, func() {
			if m.node == node {
				m.log.Store(w)
				m.savedMembership = current.Since
			}
		})
	}
}

// reconfigureRaft tells Raft how the membership has changed. The entries are ordinary ones, so Raft does not check that
// only one change is under way; the leader's own rules in members.go are stricter.
func (m *Member) reconfigureRaft(old, current catalog.Membership) {
	change := func(kind pb.ConfChangeType, address ids.Address) {
		m.node.ApplyConfChange(&pb.ConfChange{Type: &kind, NodeId: new(peers.RaftID(address))})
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
			state.Voters = append(state.Voters, peers.RaftID(address))
		} else {
			state.Learners = append(state.Learners, peers.RaftID(address))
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

// membershipPending reports whether a leader's log holds an update of the membership that the leader has not applied.
// The leader proposes nothing meanwhile. Raft would commit such a proposal by a majority of the old members, but a
// restart that finds the update waits only for the new ones, of which a single one might hold the proposal.
func (m *Member) membershipPending() bool {
	if m.catalog.Applied.Term == m.log.Term() || m.catalog.Applied.Revision >= m.log.LastSaved().Revision {
		return m.role.duties.membership
	}
	return slices.ContainsFunc(m.unapplied(), func(e *pb.Entry) bool {
		command, _ := storage.CommandOf(e)
		return command.Membership != nil || command.Restart != nil
	})
}

// unapplied returns the entries that are saved, and not yet applied.
func (m *Member) unapplied() []*pb.Entry { return m.log.After(m.catalog.Applied.Revision) }

// loggedMembers returns the members after each change that this member's log holds, and that it does not know to be committed.
func (m *Member) loggedMembers() [][]ids.Address {
	if m.stale() {
		return nil
	}
	return m.membersAfterLatest(m.unapplied())
}

func (m *Member) membersAfterLatest(entries []*pb.Entry) (sets [][]ids.Address) {
	for _, e := range entries {
		command, _ := storage.CommandOf(e)
		if command.Membership != nil && m.latest.Updated.Before(storage.PositionOf(e)) {
			sets = append(sets, command.Membership.Members)
		}
	}
	return sets
}
