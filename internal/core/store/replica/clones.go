package replica

import (
	"errors"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/life"
	"github.com/ledgerline/tso/internal/core/store/peers"
)

// This file has the rules that make a clone of a member harmless. Package reserve explains them.

// ballot is the last vote that a member has given to another.
type ballot struct {
	term uint64
	log  ids.Position // Where the candidate's log ended.
}

// Propose asks the other members for the next place in this leader's log, and reports whether there was room to wait for it.
// The command takes effect later, when a majority has reserved that place and Raft has committed it.
func (r *Replica) Propose(data []byte) bool {
	if r.node.BasicStatus().LeadTransferee != raft.None {
		return false
	}
	request := r.role.unreserved.Add(data, r.log.Last())
	if request == nil {
		return false
	}
	// A far leader's tick repeats every request many times in a round trip, so a place that follows others can wait for that.
	//plant:unreserved-append instead r.appendReserved()
	if !r.peers.Far() || r.role.unreserved.Len() == 1 {
		r.askToReserve(request)
	}
	return true
}

func (r *Replica) askToReserve(request *msg.Reserve) {
	for _, address := range r.voters() {
		if p := r.peers.At(address); p != nil && p != r.peers.Self && r.role.unreserved.Awaits(address) {
			r.sendPeer(p, &msg.Message{Reserve: request})
		}
	}
}

// tickReservations repeats the requests that may have been lost, and the appends that Raft has refused.
func (r *Replica) tickReservations() {
	r.appendReserved()
	if r.role.unreserved.Len() > 0 {
		r.askToReserve(r.role.unreserved.Repeat())
	}
}

// handleReserve answers a leader's request for places, if that is of this member's term.
func (r *Replica) handleReserve(leader *peers.Peer, request *msg.Reserve) {
	if !r.life.InRaft() || len(request.Places) == 0 || request.Places[len(request.Places)-1].Entry.Term != r.log.Term() {
		return
	}
	r.sendPeer(leader, &msg.Message{Reserved: new(r.start.reserved.Reserve(request, r.log.Last()))})
}

// handleReserved takes in the last place that a member has reserved or filled.
func (r *Replica) handleReserved(p *peers.Peer, held msg.Reservation) {
	if !r.leadsWithout(held.Entry) {
		return
	}
	own := r.role.unreserved.Note(p.Address, held)
	if !own {
		r.startAfresh("another member has reserved a place for an entry that this leader did not propose")
		return
	}
	r.appendReserved()
}

// appendReserved hands Raft the entries whose places a majority has reserved. The members that count are the same
// for every clone of the leader, since nothing is proposed while a change of members is pending.
func (r *Replica) appendReserved() {
	for {
		data, reserved := r.role.unreserved.Next(r.voters(), r.config.Self)
		if !reserved || r.node.Propose(data) != nil {
			return // An entry that Raft refuses keeps its place, since no other may have it.
		}
		r.role.unreserved.Appended()
	}
}

// subjectOf returns the Subject to send with one of Raft's messages: see msg.Raft.
func (r *Replica) subjectOf(message *pb.Message) (subject ids.Position) {
	switch message.GetType() {
	case pb.MsgVoteResp:
		if r.start.ballot.term == message.GetTerm() {
			return r.start.ballot.log
		}
	case pb.MsgHeartbeat, pb.MsgApp:
		r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if id == message.GetTo() {
				subject.Revision = ids.Revision(progress.Match)
			}
		})
		term, err := r.log.Storage().Term(uint64(subject.Revision))
		if errors.Is(err, raft.ErrCompacted) {
			return ids.Position{} // A member that lacks the entry will be sent a snapshot.
		}
		subject.Term = term
		if err != nil {
			subject.Term = message.GetTerm() // The leader has yet to save the entry, so it is one of its own.
		}
	}
	return subject
}

// stepUnlessCloned hands a message to Raft, unless it rests on something that another clone of this member, or of its sender, did.
func (r *Replica) stepUnlessCloned(message *pb.Message, subject ids.Position) {
	term := message.GetTerm()
	named := ids.Position{Term: message.GetLogTerm(), Revision: ids.Revision(message.GetIndex())}
	switch kind := message.GetType(); {
	case term < r.log.Term():
	//plant:second-vote cond = false
	case kind == pb.MsgVote && term == r.log.Term() && message.GetFrom() == r.log.Hard().GetVote():
		return
	//plant:original-votes term3 = false
	case kind == pb.MsgVoteResp && !message.GetReject() && subject != r.log.Last():
		return
	case kind == pb.MsgAppResp && r.leadsWithout(ids.Position{Term: term, Revision: named.Revision}):
		r.startAfresh("another member has acknowledged an entry that this leader did not write")
		return
	case (kind == pb.MsgHeartbeat || kind == pb.MsgApp) && r.lacksAcknowledged(subject):
		r.startAfresh("this member lacks an entry that it has acknowledged")
		return
	//plant:commits-any-entry drop term2.term1
	case kind == pb.MsgHeartbeat && (r.log.Last().Term != term || message.GetCommit() > uint64(r.log.Last().Revision)):
		message.Commit = nil // Raft would not check that this log is the leader's up to there.
	}
	r.stepNode(message)
	if message.GetType() != pb.MsgVote {
		return
	}
	if status := r.node.BasicStatus(); status.GetTerm() == term && status.GetVote() == message.GetFrom() {
		r.start.ballot = ballot{term, named}
	}
}

// lacksAcknowledged reports whether this member's log lacks an entry that a leader counts as acknowledged. Raft acknowledges its commit
// index without comparing entries, so the last applied entry is checked too: it may be a second store's, in a term of the same number.
func (r *Replica) lacksAcknowledged(entry ids.Position) bool {
	applied := r.catalog.Applied
	//plant:commits-any-entry term3 = entry.Revision > r.log.Last().Revision
	return entry.Revision >= applied.Revision && entry != applied && !r.log.Holds(entry)
}

// leadsWithout reports whether this member leads the term of an entry that it has not written.
func (r *Replica) leadsWithout(entry ids.Position) bool {
	return r.Leading() && entry.Term == r.log.Term() && r.log.Last().Before(entry)
}

// startAfresh makes a member that has been cloned count as one that has just started, with a disk that may be old.
func (r *Replica) startAfresh(why string) {
	r.config.Log.Warn("this member was restored from a snapshot of its memory, or a copy of it runs too; joining again", "why", why)
	r.withdraw(life.Cloned)
}
