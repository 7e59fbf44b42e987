package replica

import (
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// vacantSeat is a voter in Raft that never answers. With it, Raft's majorities are those of package quorum: 3 of 3 or 4
// members, and 4 of 5 or 6. No peers.RaftID is this high.
//
// The seat exists only in a running Raft node. No snapshot lists it, since every release reads a snapshot's voters
// as its members.
const vacantSeat = 1<<62 + 1

// addVacantSeat gives Raft the vacant seat. Call it whenever Raft may have taken its voters from a snapshot or a catalog,
// before any other event.
func (r *Replica) addVacantSeat() {
	//plant:no-vacant-seat Type = pb.ConfChangeAddLearnerNode.Enum()
	r.node.ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeAddNode.Enum(), NodeId: new(uint64(vacantSeat))})
}

// stepNode hands Raft a message from another member.
func (r *Replica) stepNode(message *pb.Message) {
	_ = r.node.Step(message) // Raft refuses only messages that no member should have sent.
	//plant:snapshot-loses-seat drop
	if message.GetType() == pb.MsgSnap {
		r.addVacantSeat()
	}
}

// RefuseToForm says why this member and the others on its command line form no store though all are in reach, or returns nil.
func (r *Replica) RefuseToForm() *catalog.Error {
	if !r.forming() {
		return nil
	}
	return r.oddStoreRefusal()
}

// oddStoreRefusal says why the members on the command line may not form a store, or returns nil.
func (r *Replica) oddStoreRefusal() *catalog.Error {
	//plant:odd-store arg1 = 4
	if !quorum.Of(len(r.config.Peers)).HasVacantSeat() {
		return nil
	}
	return &catalog.Error{
		Problem: fmt.Sprintf("%d members form no new store, because an odd store counts as the next even one with a dead member", len(r.config.Peers)),
		Next:    "list 4 or 6 in --peers",
	}
}
