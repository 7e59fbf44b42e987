package store

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/peers"
)

// A member's machine may be restored from a snapshot of its memory, and the original may still run. Such a clone cannot tell
// that it is one. Any two majorities share a second member, which outvotes whatever the clone has forgotten as
// a voter. But Raft also takes a term and an index to name one entry, and two clones of a leader would write two. So:
//
//   - A leader appends an entry only once a majority has reserved its place for it. A member reserves no place for two
//     entries, so of two clones that differ, only one can go on. The other's entry never reaches any log.
//   - A new leader's first entry is empty, and its place follows from the leader's log. So a member votes only once in a
//     term, even for the same candidate, and the vote counts only for a candidate with the log that it was given for.
//   - Nobody takes a leader's word for what is committed: see reads.go.
//   - A member that finds that it has forgotten something starts afresh, and joins again.
//
// Reservations are not saved. A member that starts again has joined before it reserves anything, so its log holds its
// nonce. Whatever it had reserved is then either before the nonce, or has lost its place. spec/leaders.pml models these rules.

const (
	// maxUnreserved bounds the entries that wait for their places. Beyond it, proposals are dropped.
	maxUnreserved = 4096
	// reserveOverlap is how many of those entries a new one's request names, in case it overtakes their requests.
	reserveOverlap = 16
)

// unreserved are the entries that a leader has proposed, and not yet appended to its log.
type unreserved struct {
	places []msg.Reservation
	data   [][]byte // Of each place.
	bytes  int

	latest   msg.Reservation              // Of the last entry proposed, appended or not. Zero before the first.
	reserved map[ids.Address]ids.Revision // How far each other member has reserved these places.
}

// appended returns the revision at which the leader's log ends, once it has proposed anything.
func (u *unreserved) appended() ids.Revision {
	return u.latest.Entry.Revision - ids.Revision(len(u.places))
}

// ballot is the last vote that a member has given to another.
type ballot struct {
	term uint64
	log  ids.Position // Where the candidate's log ended.
}

// reserve asks the other members for the next place in this leader's log, and reports whether there was room to wait for it.
func (m *Member) reserve(data []byte) bool {
	u := &m.role.duties.unreserved
	full := len(u.places) >= maxUnreserved || u.bytes > 0 && u.bytes+len(data) > maxUncommittedBytes
	if full || m.node.BasicStatus().LeadTransferee != raft.None {
		return false
	}
	if u.reserved == nil {
		u.latest.Entry, u.reserved = m.log.Last(), map[ids.Address]ids.Revision{}
	}
	hash := sha256.New()
	hash.Write(binary.BigEndian.AppendUint64(nil, u.latest.Digest))
	hash.Write(data)
	u.latest.Digest = binary.BigEndian.Uint64(hash.Sum(nil))
	u.latest.Entry.Revision++
	u.places, u.data, u.bytes = append(u.places, u.latest), append(u.data, data), u.bytes+len(data)
	m.askToReserve(u.places[max(len(u.places)-reserveOverlap, 0):])
	return true
}

func (m *Member) askToReserve(places []msg.Reservation) {
	u := &m.role.duties.unreserved
	request := &msg.Reserve{Appended: u.appended(), Places: slices.Clone(places)}
	for _, address := range m.voters() {
		if p := m.peers.At(address); p != nil && p != m.peers.Self && u.reserved[address] < u.latest.Entry.Revision {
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
	if places := m.role.duties.unreserved.places; len(places) > 0 {
		m.askToReserve(places)
	}
}

// handleReserve reserves places for a leader, unless another clone of that leader may still use one of them.
func (m *Member) handleReserve(leader *peers.Peer, request *msg.Reserve) {
	if m.node == nil || len(request.Places) == 0 {
		return
	}
	last, held := request.Places[len(request.Places)-1], m.start.reserved
	if last.Entry.Term != m.log.Term() {
		return
	}
	if held.Entry.Before(m.log.Last()) {
		held = msg.Reservation{Entry: m.log.Last()}
	}
	appended := ids.Position{Term: last.Entry.Term, Revision: request.Appended}
	if !appended.Before(held.Entry) || slices.Contains(request.Places, held) {
		m.start.reserved, held = last, last
	}
	m.sendPeer(leader, &msg.Message{Reserved: &held})
}

// handleReserved takes in the last place that a member has reserved or filled.
func (m *Member) handleReserved(p *peers.Peer, held msg.Reservation) {
	u := &m.role.duties.unreserved
	switch {
	case !m.Leading() || held.Entry.Term != m.log.Term() || !m.log.Last().Before(held.Entry):
	case slices.Contains(u.places, held):
		u.reserved[p.Address] = max(u.reserved[p.Address], held.Entry.Revision)
		m.appendReserved()
	default:
		m.startAfresh("another member has reserved a place for an entry that this leader did not propose")
	}
}

// appendReserved hands Raft the entries whose places a majority has reserved. The members that count are the same
// for every clone of the leader, since nothing is proposed while a change of members is pending.
func (m *Member) appendReserved() {
	u, voters := &m.role.duties.unreserved, m.voters()
	for len(u.places) > 0 {
		reservations := 0
		for _, address := range voters {
			if address == m.peers.Self.Address || u.reserved[address] >= u.places[0].Entry.Revision {
				reservations++
			}
		}
		if !quorum.Of(len(voters)).ReachedBy(reservations) {
			return
		}
		if m.node.Propose(u.data[0]) != nil {
			return // The entry keeps its place, since no other may have it.
		}
		u.bytes -= len(u.data[0])
		u.data[0] = nil
		u.places, u.data = u.places[1:], u.data[1:]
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

// stepUnlessCopied hands a message to Raft, unless it rests on something that another clone of this member, or of its sender, did.
func (m *Member) stepUnlessCopied(message *pb.Message, subject ids.Position) {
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
	m.withdraw()
	m.start.wasProven = false
}
