package replica

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/store/peers"
)

// On a thin link a large append takes seconds. Dropping it as late would have Raft send it again, for ever, and each copy
// would make the next message later still. Only time depends on what this file decides, since Raft bears any delay or loss.

const (
	largeAppendBytes = 16 << 10
	// largeRepeatInterval is how long a link keeps a message while it has no connection.
	largeRepeatInterval = time.Second
)

// tickTransfers records whether a large message is arriving, and whether commits must wait for one.
func (r *Replica) tickTransfers() {
	waits := r.config.Outbox.Receiving()
	if waits {
		r.peers.Receiving = r.now
	}
	if r.Leading() {
		hasAll := func(p *peers.Peer) bool { return r.peers.Voter(p) && !r.config.Outbox.Sending(p.Address) }
		waits = !r.role.progress.Within(electionTimeout, r.now) && r.peers.Count(hasAll) < min(r.peers.Majority(), r.peers.Count(r.peers.Voter))
	}
	if waits {
		r.role.transferred = r.now
	}
}

// isBeingSentLog reports whether any member says that it is sending a log to p, which is outside Raft. That member's link may be
// stuck, so this is no reason for another to withhold its own log.
func (r *Replica) isBeingSentLog(p *peers.Peer) bool {
	return !peers.InRaft(p) && slices.ContainsFunc(r.peers.All, func(q *peers.Peer) bool {
		return r.peers.Reachable(q) && slices.Contains(q.Heartbeat.SendingTo, p.Address)
	})
}

// needsProbes reports whether the link to p must be probed. Probes and their acknowledgements would take a fifth of a thin link, and
// the store has no use for them while it commits without a member that is being sent a log.
func (r *Replica) needsProbes(p *peers.Peer) bool {
	return !r.isBeingSentLog(p) && !r.isBeingSentLog(r.peers.Self) || len(r.peers.Committing()) == 0
}

// slowedByLink reports whether an append is large, or has queued behind a large message.
func (r *Replica) slowedByLink(message *pb.Message) bool {
	return message.GetType() == pb.MsgApp && (r.config.Outbox.Receiving() || r.peers.Receiving.Within(peers.TransferLimit, r.now))
}

// noteAppend records the entries in a message for p, and reports whether they repeat some that are still being sent.
func (r *Replica) noteAppend(p *peers.Peer, message *pb.Message) (needless bool) {
	if message.GetType() != pb.MsgApp || len(message.Entries) == 0 {
		return false
	}
	last := ids.Position{Term: message.GetTerm(), Revision: ids.Revision(message.GetIndex()) + ids.Revision(len(message.Entries))}
	first := ids.Position{Term: message.GetTerm(), Revision: ids.Revision(message.GetIndex()) + 1}
	if !p.Appended.Before(first) && !r.mayRepeat(p, message) {
		return true
	}
	p.Appended = last
	return false
}

// mayRepeat reports whether p may be sent entries again, and records it if so. Raft would repeat them after each answer to a heartbeat.
// Nothing shows the copies that wait for a connection, or in the member that relays them, so large ones are also spaced out.
func (r *Replica) mayRepeat(p *peers.Peer, message *pb.Message) bool {
	if r.config.Outbox.Sending(p.Address) {
		return false
	}
	if proto.Size(message) < largeAppendBytes {
		return true
	}
	via := r.peers.NextHop(p)
	return (via == nil || !r.config.Outbox.Sending(via.Address)) && p.Repeated.TryReset(largeRepeatInterval, r.now)
}
