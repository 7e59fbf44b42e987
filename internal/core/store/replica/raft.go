package replica

import (
	"errors"
	"io"
	stdlog "log"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/store/life"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/reserve"
	"github.com/ledgerline/tso/internal/core/store/storage"
)

const (
	raftHeartbeatInterval = 30 * time.Millisecond
	// electionTimeout is the leader's silence after which members take turns at calling an election. No lease needs a
	// leader, so tenants do not notice this wait. A failover does need one, and while a failover is waiting the
	// timeout is urgentTimeout. So a brief stall of the leader alone causes no election.
	electionTimeout = 200 * time.Millisecond
	urgentTimeout   = 2 * raftHeartbeatInterval
	// quorumHeartbeats is how many Raft heartbeats a leader sends, with no answer from a majority, before it steps
	// down.
	quorumHeartbeats = 20

	// snapshotTimeout is how long a snapshot may be on its way before it counts as lost.
	snapshotTimeout = time.Second

	maxAppendBytes     = 1 << 20
	maxAppendsInFlight = 256
)

// role is this member's place in the present term.
type role struct {
	leader *peers.Peer // Nil if there is no leader, or the leader has gone quiet.

	quietSince    clock.Instant // When a leader was last heard, or an election last moved.
	looked        clock.Instant // When this member last checked whether it is its turn to campaign.
	raftHeartbeat clock.Instant // When this member, as leader, last ticked Raft.
	progress      clock.Instant // When an entry was last applied, or none was waiting.
	behindSince   clock.Instant // Since when this member has lacked entries that its leader has applied, or zero.

	urgent   bool // A failover was waiting when this member last looked.
	wantsLog bool // This member has asked the leader of a later era for its whole log, and asks until the log comes.

	unreserved  reserve.Queue // Used only while this member leads.
	sawEveryLog bool          // See seesEveryLog.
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

func (r *Replica) resetElection() { r.role.quietSince = r.now }

// elections returns how many elections have begun since the last entry in this member's log.
func (r *Replica) elections() uint64 {
	term := r.log.Term()
	return term - min(term, max(r.log.Last().Term, ids.EraOf(term).FirstTerm())) // Nobody campaigns in an era's first term.
}

// leaderTimeout returns the silence after which this member gives up its leader, or an election that is under way.
func (r *Replica) leaderTimeout() time.Duration {
	elections, patience := r.elections(), r.patience()+r.peers.Distance()/2
	switch {
	case elections > 0: // An election is under way, and a vote takes two syncs and a round trip.
		// Turns that are shorter than a message takes can split the vote in every term, so a split makes them longer.
		// Three times as long, a turn outlasts the one-way delay of any link that can keep an adaptive lease.
		return max(electionTimeout+3*patience, electionTimeout*time.Duration(min(elections, 3)))
	case r.FailoverWaits():
		return urgentTimeout + patience
	}
	return electionTimeout + patience
}

// FailoverWaits reports whether this member suspects a server, or has released one.
func (r *Replica) FailoverWaits() bool {
	return len(r.peers.Self.Heartbeat.Suspects)+len(r.peers.Self.Heartbeat.Released) > 0
}

// awaitsSlowVote reports whether an election is under way that a slow disk may yet decide. If every majority has such a
// disk, members with quick ones would begin the next term before its vote was saved, in every term. A vote may wait for the
// save that is under way, and then takes its own. The wait is bounded, since the disk may be quick again by now.
func (r *Replica) awaitsSlowVote() bool {
	syncTime := r.peers.VotersSyncTime()
	return r.elections() > 0 && syncTime >= peers.SlowSync && r.role.quietSince.Within(electionTimeout+2*min(syncTime, peers.StallLimit), r.now)
}

// nextTurn returns the first moment after the given one at which this member may campaign.
//
// Random waits, as in plain Raft, are sometimes nearly equal and split the vote, and the more often the shorter they
// are. So each timeout after the first is divided into one turn for each member. Members count from the same event, the
// leader's last message or the last vote, and so agree on the turns. The order rotates with the term.
func (r *Replica) nextTurn(after clock.Instant, timeout time.Duration) clock.Instant {
	members := uint64(len(r.peers.Members))
	place := (uint64(slices.Index(r.peers.Members, r.peers.Self)+1) + r.log.Term()) % members
	cycle := r.turnCycle(timeout)
	first := r.role.quietSince.Add(timeout + cycle*time.Duration(place)/time.Duration(members))
	if after < first {
		return first
	}
	return after.Add(cycle - after.Sub(first)%cycle)
}

// takeTurn reports whether a turn to campaign has come, by this member's clock or by the others', and begins the wait for the next.
func (r *Replica) takeTurn(timeout time.Duration) bool {
	come := r.now >= r.nextTurn(r.role.looked, timeout) || r.peers.TurnIsOverdue(r.role.quietSince, timeout+r.turnCycle(timeout))
	r.role.looked = r.now
	r.tickBy(r.nextTurn(r.now, timeout))
	if come {
		r.peers.AwaitNextTurn()
	}
	return come
}

// turnCycle returns the time in which every member has one turn. A turn must outlast a message's way to the next member.
func (r *Replica) turnCycle(timeout time.Duration) time.Duration {
	return timeout + r.peers.Distance()*time.Duration(len(r.peers.Members))/2
}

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
	if r.FailoverWaits() && !r.role.urgent {
		r.role.looked = r.now // The turns have just become shorter. To take one that has passed could split the vote with the next.
	}
	r.role.urgent = r.FailoverWaits()
	myTurn := r.takeTurn(timeout)
	// A member whose disk is busy or hung does not campaign, since it would only delay a better candidate.
	if myTurn && !r.awaitsSlowVote() && r.log.Idle() && !r.stale() && r.electable(r.log.Term(), r.log.Last()) {
		_ = r.node.Campaign()
	}
}

func (r *Replica) tickLeader() {
	// The first answers to a new leader must come within quorumHeartbeats.
	if !r.role.raftHeartbeat.TryReset(raftHeartbeatInterval+r.peers.Distance()/quorumHeartbeats, r.now) {
		return
	}
	r.tickReservations()
	r.node.Tick()
	for _, p := range r.peers.All {
		if p.SnapshotSent != 0 && !p.SnapshotSent.Within(snapshotTimeout, r.now) {
			p.SnapshotSent = 0
			r.node.ReportSnapshot(p.ID, raft.SnapshotFailure) // Raft ignores this if the snapshot did arrive.
		}
	}
}

// HandOverLead asks Raft to make the member that is furthest along the leader. This member must be leading.
func (r *Replica) HandOverLead() {
	var successor *peers.Peer
	progress := r.node.Status().Progress
	for _, p := range r.peers.Members {
		if p != r.peers.Self && r.peers.Voter(p) && (successor == nil || progress[p.ID].Match > progress[successor.ID].Match) {
			successor = p
		}
	}
	if successor != nil {
		r.node.TransferLeader(successor.ID)
	}
}

// stepRaft hands another member's message to Raft, unless it is late or one of the store's own rules forbids it.
func (r *Replica) stepRaft(from *peers.Peer, sent *msg.Raft) {
	message := new(pb.Message)
	if !r.life.InRaft() || proto.Unmarshal(sent.Data, message) != nil || message.GetFrom() != from.ID || message.GetTo() != r.peers.Self.ID {
		return
	}
	// The late messages of a leader that is gone would put off both an election and a restart.
	limit := peers.LateLimit
	if message.GetType() == pb.MsgSnap {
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
	}
	r.stepUnlessCloned(message, sent.Subject)
}

// noteLeaderMessage restarts the election timer for a message from the leader, and asks for the leader's log if Raft
// cannot safely bring this member into the leader's era. It returns whether to deliver the message to Raft.
func (r *Replica) noteLeaderMessage(leader *peers.Peer, message *pb.Message) bool {
	r.role.quietSince = r.now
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
		return r.log.Idle()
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

// Settle carries out all the work that Raft has ready, and the queued steps that need no write. Every event ends with
// it, and so with the grant path up to date.
func (r *Replica) Settle() {
	defer r.updateGrantPath()
	for {
		switch {
		case r.life.InRaft() && r.formsTooLate():
			r.withdraw(life.FormedTooLate)
		case r.life.InRaft() && r.node.HasReady():
			r.handle(r.node.Ready())
		case !r.log.RunStep():
			return
		}
	}
}

func (r *Replica) handle(ready raft.Ready) {
	if ready.SoftState != nil {
		r.setLeader(ready.Lead)
	}
	if ready.GetVote() != raft.None && (ready.GetVote() != r.log.Hard().GetVote() || ready.GetTerm() != r.log.Term()) {
		r.resetElection() // Give the candidate time.
	}
	r.deliver(ready.Messages)
	r.finishReads()
}

func (r *Replica) setLeader(id uint64) {
	leader := r.peers.WithID(id)
	if leader == r.role.leader {
		return
	}
	if r.Leading() {
		r.resetElection()
	}
	r.role.leader, r.role.progress = leader, r.now
	r.role.unreserved = reserve.Queue{}
	r.role.sawEveryLog = leader == r.peers.Self && r.seesEveryLog()
	r.config.StateMachine.LeaderChanged()
	if leader == r.peers.Self && r.restarting() {
		r.config.Clocks.Forget(r.now)
	}
	if leader != nil {
		r.config.Log.Info("the store has a leader", "leader", leader.Address)
	}
}

// deliver takes each of Raft's messages to its place: the disk, the catalog, Raft itself or a peer.
func (r *Replica) deliver(messages []*pb.Message) {
	for _, message := range messages {
		switch to := message.GetTo(); to {
		case raft.LocalAppendThread:
			r.persist(message)
		case raft.LocalApplyThread:
			for _, e := range message.Entries {
				r.apply(e)
			}
			r.deliver(message.Responses)
		case r.peers.Self.ID:
			err := r.node.Step(message)
			assert.That(err == nil || errors.Is(err, raft.ErrStepPeerNotFound), "Raft refused its own message") // This member may have been removed.
		default:
			p := r.peers.WithID(to)
			if p == nil || r.Leading() && r.hung() {
				continue
			}
			if message.GetType() == pb.MsgAppResp && ids.EraOf(message.GetTerm()) < ids.EraOf(r.log.Term()) {
				continue // The save has ended since this member entered a restart, which may have gone ahead without the entries.
			}
			if message.GetType() == pb.MsgSnap {
				p.SnapshotSent = r.now
			}
			r.sendPeer(p, &msg.Message{Raft: &msg.Raft{Origin: r.Origin(), Subject: r.subjectOf(message), Data: assert.Must(proto.Marshal(message))}})
		}
	}
}

// apply applies a committed entry to the catalog. Every member applies every entry.
func (r *Replica) apply(e *pb.Entry) {
	if r.failure != nil {
		return
	}
	command, membership := assert.Must(storage.CommandOf(e)), r.catalog.Membership
	result := r.catalog.ApplyEntry(storage.PositionOf(e), command, e.Data)
	r.stopIfTooNew(r.catalog.Version.Check())
	if r.catalog.Membership.Updated != membership.Updated {
		r.applyMembership(membership)
	}
	r.role.progress = r.now
	r.updateProven()
	r.config.StateMachine.Applied(e, command, result)
	if command.Boot != nil {
		r.applyBoot(command.Boot)
	}
}

// replaceCatalog switches to a catalog that came from a snapshot or a loaded log, not from applying one more entry.
func (r *Replica) replaceCatalog(c *catalog.Catalog) {
	r.endProvisional()
	r.catalog, r.savedMembership, r.deliveredBy = c, c.Membership.Since, 0
	r.learnMembership(c.Cluster, c.Membership)
	r.updateProven()
	r.config.StateMachine.CatalogReplaced(c)
	r.config.Grants.ReplaceServers(r.standing(), c.ServersWhere(nil))
}

// SendToLeader forwards a command to another member that leads, if there is one. The command may be lost.
func (r *Replica) SendToLeader(command *catalog.Command) {
	if r.role.leader != nil {
		r.sendPeer(r.role.leader, &msg.Message{Forward: command})
	}
}
