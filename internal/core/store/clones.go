package store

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

// reserve asks the other members for the next place in this leader's log, and reports whether there was room to wait for it.
func (m *Member) reserve(data []byte) bool {
	if m.node.BasicStatus().LeadTransferee != raft.None {
		return false
	}
	request := m.role.unreserved.Add(data, m.log.Last())
	if request == nil {
		return false
	}
	m.askToReserve(request)
	return true
}

func (m *Member) askToReserve(request *msg.Reserve) {
	for _, address := range m.voters() {
		if p := m.peers.At(address); p != nil && p != m.peers.Self && m.role.unreserved.Awaits(address) {
			m.sendPeer(p, &msg.Message{Reserve: request})
		}
	}
}

// voters returns the members that Raft counts.
func (m *Member) voters() []ids.Address {
	if m.catalog.Cluster == 0 {
		return m.latest.Members
	}
	return m.catalog.Membership.Members
}

// tickReservations repeats the requests that may have been lost, and the appends that Raft has refused.
func (m *Member) tickReservations() {
	m.appendReserved()
	if m.role.unreserved.Len() > 0 {
		m.askToReserve(m.role.unreserved.Repeat())
	}
}

// handleReserve answers a leader's request for places, if that is of this member's term.
func (m *Member) handleReserve(leader *peers.Peer, request *msg.Reserve) {
	if !m.life.InRaft() || len(request.Places) == 0 || request.Places[len(request.Places)-1].Entry.Term != m.log.Term() {
		return
	}
	m.sendPeer(leader, &msg.Message{Reserved: new(m.start.reserved.Reserve(request, m.log.Last()))})
}

// handleReserved takes in the last place that a member has reserved or filled.
func (m *Member) handleReserved(p *peers.Peer, held msg.Reservation) {
	if !m.leadsWithout(held.Entry) {
		return
	}
	own := m.role.unreserved.Note(p.Address, held)
	if !own {
		m.startAfresh("another member has reserved a place for an entry that this leader did not propose")
		return
	}
	m.appendReserved()
}

// appendReserved hands Raft the entries whose places a majority has reserved. The members that count are the same
// for every clone of the leader, since nothing is proposed while a change of members is pending.
func (m *Member) appendReserved() {
	for {
		data, reserved := m.role.unreserved.Next(m.voters(), m.config.Self)
		if !reserved || m.node.Propose(data) != nil {
			return // An entry that Raft refuses keeps its place, since no other may have it.
		}
		m.role.unreserved.Appended()
	}
}

// subjectOf returns the Subject to send with one of Raft's messages: see msg.Raft.
func (m *Member) subjectOf(message *pb.Message) (subject ids.Position) {
	switch message.GetType() {
	case pb.MsgVoteResp:
		if m.start.ballot.term == message.GetTerm() {
			return m.start.ballot.log
		}
	case pb.MsgHeartbeat, pb.MsgApp:
		m.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if id == message.GetTo() {
				subject.Revision = ids.Revision(progress.Match)
			}
		})
		term, err := m.log.Storage().Term(uint64(subject.Revision))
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
func (m *Member) stepUnlessCloned(message *pb.Message, subject ids.Position) {
	term := message.GetTerm()
	named := ids.Position{Term: message.GetLogTerm(), Revision: ids.Revision(message.GetIndex())}
	switch kind := message.GetType(); {
	case term < m.log.Term():
	case kind == pb.MsgVote && term == m.log.Term() && message.GetFrom() == m.log.Hard().GetVote():
		return
	case kind == pb.MsgVoteResp && !message.GetReject() && subject != m.log.Last():
		return
	case kind == pb.MsgAppResp && m.leadsWithout(ids.Position{Term: term, Revision: named.Revision}):
		m.startAfresh("another member has acknowledged an entry that this leader did not write")
		return
	case (kind == pb.MsgHeartbeat || kind == pb.MsgApp) && m.lacksAcknowledged(subject):
		m.startAfresh("this member lacks an entry that it has acknowledged")
		return
	case kind == pb.MsgHeartbeat && (m.log.Last().Term != term || message.GetCommit() > uint64(m.log.Last().Revision)):
		message.Commit = nil // Raft would not check that this log is the leader's up to there.
	}
	m.stepNode(message)
	if message.GetType() != pb.MsgVote {
		return
	}
	if status := m.node.BasicStatus(); status.GetTerm() == term && status.GetVote() == message.GetFrom() {
		m.start.ballot = ballot{term, named}
	}
}

// lacksAcknowledged reports whether this member's log lacks an entry that a leader counts as acknowledged. Raft acknowledges its commit
// index without comparing entries, so the last applied entry is checked too: it may be a second store's, in a term of the same number.
func (m *Member) lacksAcknowledged(entry ids.Position) bool {
	applied := m.catalog.Applied
	return entry.Revision >= applied.Revision && entry != applied && !m.log.Holds(entry)
}

// leadsWithout reports whether this member leads the term of an entry that it has not written.
func (m *Member) leadsWithout(entry ids.Position) bool {
	return m.Leading() && entry.Term == m.log.Term() && m.log.Last().Before(entry)
}

// startAfresh makes a member that has been cloned count as one that has just started, with a disk that may be old.
func (m *Member) startAfresh(why string) {
	m.config.Log.Warn("this member was restored from a snapshot of its memory, or a copy of it runs too; joining again", "why", why)
	m.withdraw(life.Cloned)
}
