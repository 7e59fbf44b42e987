package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/storage"
	"github.com/ledgerline/tso/internal/core/view"
)

// This file keeps Raft's voters in step with the membership in the catalog, and finds changes of it in the log.

// applyMembership acts on an entry that has updated the catalog's membership, which was old before.
func (r *Replica) applyMembership(old view.Membership) {
	current := r.catalog.Membership
	r.learnMembership(r.catalog.Cluster, current)
	//plant:first-voters drop
	if old.Members != nil { // The entry that forms the cluster lists the members with which Raft began.
		r.reconfigureRaft(old, current)
	}
	if current.Since != old.Since {
		r.saveCommit(func() { r.savedMembership = current.Since })
	}
}

// saveCommit saves the commit index, which is seldom worth a sync. But a restart goes by what a disk knows to be committed.
func (r *Replica) saveCommit(then func()) {
	node, w := r.node, raftlog.Write{HardState: r.log.Hard()}
	r.log.Enqueue(&w, func() {
		if r.node == node {
			r.log.Store(w)
			then()
		}
	})
}

// reconfigureRaft tells Raft how the membership has changed. The entries are ordinary ones, so Raft does not check that
// only one change is under way; the leader's own rules in package store are stricter.
func (r *Replica) reconfigureRaft(old, current view.Membership) {
	change := func(kind pb.ConfChangeType, address ids.Address) {
		r.node.ApplyConfChange(&pb.ConfChange{Type: &kind, NodeId: new(peers.RaftID(address))})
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
func (r *Replica) confStateOf(c *catalog.Catalog) *pb.ConfState {
	//plant:configured-members after if !r.life.IsProven() && c.Boots[r.config.Self] != r.start.nonce { membership = r.latest }
	membership, state := c.Membership, new(pb.ConfState)
	if c.Cluster == 0 {
		membership.Members = r.latest.Members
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

// MembershipPending reports whether a leader's log holds an update of the membership that the leader has not applied.
// The leader proposes nothing meanwhile. Raft would commit such a proposal by a majority of the old members, but a
// restart that finds the update waits only for the new ones, of which a single one might hold the proposal.
// Proposed says whether this leader has proposed such an update itself.
func (r *Replica) MembershipPending(proposed bool) bool {
	if r.catalog.Applied.Term == r.log.Term() || r.catalog.Applied.Revision >= r.log.LastSaved().Revision {
		return proposed
	}
	return slices.ContainsFunc(r.unapplied(), func(e *pb.Entry) bool {
		command, _ := storage.CommandOf(e)
		return command.Membership != nil || command.Restart != nil
	})
}

// unapplied returns the entries that are saved, and not yet applied.
func (r *Replica) unapplied() []*pb.Entry { return r.log.After(r.catalog.Applied.Revision) }

// loggedMembers returns the members after each change that this member's log holds, and that it does not know to be committed.
func (r *Replica) loggedMembers() [][]ids.Address {
	if r.stale() {
		return nil
	}
	return r.membersAfterLatest(r.unapplied())
}

func (r *Replica) membersAfterLatest(entries []*pb.Entry) (sets [][]ids.Address) {
	for _, e := range entries {
		command, _ := storage.CommandOf(e)
		if command.Membership != nil && r.latest.Updated.Before(storage.PositionOf(e)) {
			sets = append(sets, command.Membership.Members)
		}
	}
	return sets
}

// voters returns the members that Raft counts.
func (r *Replica) voters() []ids.Address {
	if r.catalog.Cluster == 0 {
		return r.latest.Members
	}
	//plant:configured-members value = r.latest.Members
	return r.catalog.Membership.Members
}
