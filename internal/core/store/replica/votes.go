package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/store/peers"
)

// Raft saves a vote before it sends it, so that a member which starts again does not vote twice in a term, or help an earlier
// leader. Here no such member goes by the vote on its disk. It joins, and a candidate that it voted for has then either won or cannot
// win (join.go), or it enters a later era. So a vote need not wait for the disk, and is saved only with the next entries.
// spec/votes.pml models this.

// sendVotesAhead sends the votes and pre-votes that Raft has put behind a write.
func (r *Replica) sendVotesAhead(write *pb.Message) {
	isPreVote := func(m *pb.Message) bool { return m.GetType() == pb.MsgPreVoteResp && m.GetTo() != r.peers.Self.ID }
	isVote := func(m *pb.Message) bool {
		return isPreVote(m) || m.GetType() == pb.MsgVoteResp && m.GetTo() != r.peers.Self.ID
	}
	switch {
	case !slices.ContainsFunc(write.Responses, isVote):
	case r.mayVoteAhead():
		r.sendAhead(write, isVote)
	case r.log.SyncTime(r.now) >= electionTimeout: // Several candidates would get their pre-votes at once, and split the vote.
		write.Responses = slices.DeleteFunc(write.Responses, isPreVote)
	}
}

// sendAhead sends the messages that match, of those that Raft has put behind a write, and takes them off its list.
func (r *Replica) sendAhead(write *pb.Message, match func(*pb.Message) bool) {
	r.deliver(slices.DeleteFunc(slices.Clone(write.Responses), func(m *pb.Message) bool { return !match(m) }))
	write.Responses = slices.DeleteFunc(write.Responses, match)
}

// mayVoteAhead reports whether this member has saved its era (see eras.go), and can acknowledge entries. Otherwise a leader that
// needs it could commit nothing.
func (r *Replica) mayVoteAhead() bool {
	return ids.EraOf(r.log.SavedHard().GetTerm()) == ids.EraOf(r.log.Term()) && (!r.saveIsOverdue() || r.mayBeDiskless())
}

// saveIsOverdue is like saveIsStuck, but allows for a disk that is slow.
func (r *Replica) saveIsOverdue() bool {
	return r.log.SavingFor(min(r.log.LastSaveTime(), FullAfter)+peers.StallLimit, r.now)
}
