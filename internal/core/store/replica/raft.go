package replica

import (
	"io"
	stdlog "log"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/reserve"
)

const (
	raftHeartbeatInterval = 30 * time.Millisecond
	// quorumHeartbeats is how many Raft heartbeats a leader sends, with no answer from a majority, before it steps
	// down.
	quorumHeartbeats = 20
	// ticksPerRoundTrip paces a far leader's heartbeats, and its repeats of reservations.
	ticksPerRoundTrip = 6

	// snapshotTimeout is how long a snapshot may be on its way before it counts as lost.
	snapshotTimeout = time.Second

	maxAppendBytes     = 1 << 20
	maxAppendsInFlight = 256
	// maxBytesInFlight is half of what a link queues. The link would drop the rest, and Raft would encode it again.
	maxBytesInFlight = 4 << 20
)

// role is this member's place in the present term.
type role struct {
	leader *peers.Peer // Nil if there is no leader, or the leader has gone quiet.

	quietSince    clock.Instant // When a leader was last heard, or an election last moved.
	campaigned    clock.Instant // When this member last asked for pre-votes.
	withdrawn     bool          // It has since granted a rival's pre-vote, and ignores the grants of its own; see withdrawsFor.
	looked        clock.Instant // When this member last checked whether it is its turn to campaign.
	raftHeartbeat clock.Instant // When this member, as leader, last ticked Raft.
	progress      clock.Instant // When an entry was last applied, or none was waiting.
	transferred   clock.Instant // When commits last waited for entries that were crossing a link.
	behindSince   clock.Instant // Since when this member has lacked entries that its leader has applied, or zero.

	urgent   bool // The turns to campaign were short when this member last looked.
	wantsLog bool // This member has asked the leader of a later era for its whole log, and asks until the log comes.

	unreserved reserve.Queue // Used only while this member leads.
	backlog    backlog
	handover   handover
}

// startRaft makes this member take part in Raft, with the log that it has loaded.
func (r *Replica) startRaft() {
	r.endProvisional()
	r.node = assert.Must(raft.NewRawNode(&raft.Config{
		ID:      r.peers.Self.ID,
		Storage: startingStorage{r.log.Storage(), r.confStateOf(r.catalog)},
		Applied: uint64(r.catalog.Applied.Revision),

		HeartbeatTick: 1,
		ElectionTick:  quorumHeartbeats,
		CheckQuorum:   true,
		PreVote:       true,

		StepDownOnRemoval: true,

		AsyncStorageWrites:        true,
		DisableProposalForwarding: true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxInflightMsgs:           maxAppendsInFlight,
		MaxInflightBytes:          maxBytesInFlight,
		MaxUncommittedEntriesSize: reserve.MaxBytes,

		// This package logs elections itself, so the library's log is discarded. Its panics still carry their text.
		Logger: &raft.DefaultLogger{Logger: stdlog.New(io.Discard, "", 0)},
	}))
	r.addVacantSeat()
	r.role = role{progress: r.now, quietSince: r.now}
	r.config.StateMachine.LeaderChanged()
}

func (r *Replica) leaveRaft() {
	r.node, r.role = nil, role{}
	r.config.StateMachine.LeaderChanged()
}

// Leading reports whether this member is the store's leader, as far as it knows.
func (r *Replica) Leading() bool { return r.role.leader == r.peers.Self }

// tickRaft runs Raft's timers. The library is ticked only in a leader. Elections are timed here instead: see
// nextTurn.
func (r *Replica) tickRaft() {
	if !r.life.InRaft() {
		return
	}
	if r.log.Last().Revision == r.catalog.Applied.Revision && r.role.unreserved.Len() == 0 {
		r.role.progress = r.now
	}
	if r.Leading() {
		r.tickLeader()
		return
	}
	timeout := r.leaderTimeout()
	if r.role.leader != nil && r.peers.LeaderIsSilent(r.role.quietSince, timeout) {
		_ = r.node.ForgetLeader() // From now on this member will vote for another candidate.
	}
	urgent := r.FailoverWaits() || r.restartIsGathered()
	if urgent && !r.role.urgent {
		r.role.looked = r.now // The turns have just become shorter. To take one that has passed could split the vote with the next.
	}
	r.role.urgent = urgent
	myTurn := r.takeTurn(timeout)
	// A member whose disk is busy or hung does not campaign, since it would only delay a better candidate.
	yields := r.diskLags() && r.role.quietSince.Within(peers.StallLimit, r.now)
	//plant:memory-voter-counts drop term2
	//plant:campaigns-behind drop term8
	if myTurn && r.writtenOffVoter() == nil && !yields && !r.awaitsSlowVote() && r.log.Idle() && !r.stale() && r.electable(r.log.Term(), r.log.Last()) && !r.lagsCommits() {
		r.role.campaigned, r.role.withdrawn = r.now, false
		_ = r.node.Campaign()
	}
}

func (r *Replica) tickLeader() {
	// A long round trip may be a queue, which more ticks would lengthen. And a new leader's first answers must come within quorumHeartbeats.
	if !r.role.raftHeartbeat.TryReset(raftHeartbeatInterval+r.raftDistance()/ticksPerRoundTrip, r.now) {
		return
	}
	r.tickReservations()
	r.node.Tick()
	for _, p := range r.peers.All {
		if p.SnapshotSent != 0 && r.config.Outbox.Sending(p.Address) {
			p.SnapshotSent = r.now
		}
		if p.SnapshotSent != 0 && !p.SnapshotSent.Within(snapshotTimeout, r.now) {
			p.SnapshotSent = 0
			r.node.ReportSnapshot(p.ID, raft.SnapshotFailure) // Raft ignores this if the snapshot did arrive.
		}
	}
}

// stepRaft hands another member's message to Raft, unless it is late or one of the store's own rules forbids it.
func (r *Replica) stepRaft(from *peers.Peer, sent *msg.Raft) {
	message, loaded := sent.Loaded()
	if message == nil {
		message = new(pb.Message)
		if proto.Unmarshal(sent.Data, message) != nil {
			return
		}
	}
	r.offered = offered{message.GetSnapshot(), loaded}
	if !r.life.InRaft() || message.GetFrom() != from.ID || message.GetTo() != r.peers.Self.ID {
		return
	}
	// The late messages of a leader that is gone would put off both an election and a restart.
	limit := peers.LateLimit + r.peers.Distance()
	if message.GetType() == pb.MsgSnap || r.slowedByLink(message) {
		limit = math.MaxInt64 // A snapshot may be large, and so slow to arrive.
	}
	if !r.peers.Timely(from, sent.Origin, limit) {
		return
	}
	if r.beginsEra(message.GetTerm()) && (!r.agrees(from) || r.worksWithoutLaterEra()) {
		return // One of the two has yet to hear of the latest members, or the sender's restart is not needed.
	}
	switch message.GetType() {
	case pb.MsgVote, pb.MsgPreVote:
		last := ids.Position{Term: message.GetLogTerm(), Revision: ids.Revision(message.GetIndex())}
		if r.barredFromLeading(from) || !r.electable(message.GetTerm(), last) {
			return
		}
		if message.GetType() == pb.MsgPreVote && r.outranksRival(from, last) {
			return
		}
		if message.GetType() == pb.MsgPreVote && r.secondsSilence() {
			_ = r.node.ForgetLeader()
		}
		if message.GetType() == pb.MsgPreVote && r.withdrawsFor(last) {
			r.role.withdrawn = true
		}
		// Raft ignores a candidate while it hears a leader. But this one has won its pre-vote, and its term will depose that leader
		// anyway. If a stalled leader woke between the two votes, the store would be left with none.
		if message.GetType() == pb.MsgVote && message.GetTerm() > r.log.Term() {
			_ = r.node.ForgetLeader()
		}
	case pb.MsgTimeoutNow:
		if r.lagsCommits() {
			r.role.handover = handover{message, r.now}
			return
		}
	case pb.MsgPreVoteResp:
		if r.role.withdrawn && !message.GetReject() {
			return
		}
	case pb.MsgAppResp:
		//plant:memory-vote-counts drop
		r.limitToSavers(from, message)
	case pb.MsgApp, pb.MsgSnap, pb.MsgHeartbeat:
		if r.barredFromLeading(from) {
			return
		}
		if message.GetTerm() >= r.log.Term() {
			deliver := r.noteLeaderMessage(from, message)
			if !deliver {
				return
			}
		}
		if message.GetType() == pb.MsgHeartbeat {
			needless := r.noteRaftHeartbeat(from, sent.Origin)
			if needless {
				return
			}
		}
	}
	r.stepUnlessCloned(message, sent.Subject)
}

// noteLeaderMessage restarts the election timer for a message from the leader, and asks for the leader's log if Raft
// cannot safely bring this member into the leader's era. It returns whether to deliver the message to Raft.
func (r *Replica) noteLeaderMessage(leader *peers.Peer, message *pb.Message) bool {
	r.role.quietSince = r.now
	//plant:keeps-lost-entries term2 = false
	if r.mayHaveLostCommitted(message.GetTerm()) && (r.role.wantsLog || r.assumesCommitted(message)) {
		// The new era may have lost entries that this member holds as committed, and Raft would never notice. So this
		// member replaces its whole log with the leader's.
		r.role.wantsLog = true
		r.join(leader, 0)
		return false
	}
	switch message.GetType() {
	case pb.MsgApp:
		return !r.log.Full()
	case pb.MsgSnap:
		//plant:snapshot-overtakes-backlog drop term2
		return r.log.Idle() && !r.lagsCommits()
	}
	return true
}

// mayHaveLostCommitted reports whether the leader of a term may lack entries that this member holds as committed. An entry
// of that era in this member's log proves nothing until it is committed, since the era's next leader may lack it too.
func (r *Replica) mayHaveLostCommitted(term uint64) bool {
	return term > r.log.Last().Term && ids.EraOf(term) > ids.EraOf(r.catalog.Applied.Term)
}

// assumesCommitted reports whether Raft would handle a leader's message on the assumption that the leader's log holds
// all that this member has committed. An append that follows the commit index needs no such assumption: Raft accepts it
// only if the two logs agree on the entry before it, and so on all earlier entries. A snapshot beyond the commit
// index replaces the log. A new leader's heartbeats commit nothing until an append has been accepted.
func (r *Replica) assumesCommitted(message *pb.Message) bool {
	commit := r.node.BasicStatus().GetCommit()
	switch message.GetType() {
	case pb.MsgApp:
		return message.GetIndex() < commit
	case pb.MsgSnap:
		return message.GetSnapshot().GetMetadata().GetIndex() <= commit
	}
	return message.GetCommit() != 0
}

// SendToLeader forwards a command to another member that leads, if there is one. The command may be lost.
func (r *Replica) SendToLeader(command *catalog.Command) {
	if r.role.leader != nil {
		r.sendPeer(r.role.leader, &msg.Message{Forward: command})
	}
}
