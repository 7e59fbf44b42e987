package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/store/peers"
)

// On a thin link a large append takes seconds. Dropping it as late would have Raft send it again, for ever, and each copy
// would make the next message later still. Only time depends on what this file decides, since Raft bears any delay or loss.

// noteLargeArrival records whether the message from p that is being handled is a large one.
func (r *Replica) noteLargeArrival(p *peers.Peer) {
	if r.config.Outbox.Receiving() {
		p.LargeArrived = r.now
	}
}

// slowedByLink reports whether an append is large, or has queued behind a large message.
func (r *Replica) slowedByLink(p *peers.Peer, message *pb.Message) bool {
	return message.GetType() == pb.MsgApp && p.LargeArrived.Within(peers.LateLimit, r.now)
}

// noteAppend records the entries in a message for p, and reports whether they repeat some that are still being sent.
func (r *Replica) noteAppend(p *peers.Peer, message *pb.Message) (needless bool) {
	if message.GetType() != pb.MsgApp || len(message.Entries) == 0 {
		return false
	}
	last := ids.Position{Term: message.GetTerm(), Revision: ids.Revision(message.GetIndex()) + ids.Revision(len(message.Entries))}
	first := ids.Position{Term: message.GetTerm(), Revision: ids.Revision(message.GetIndex()) + 1}
	if !p.Appended.Before(first) && r.config.Outbox.Sending(p.Address) {
		return true
	}
	p.Appended = last
	return false
}
