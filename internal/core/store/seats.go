package store

import (
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/core/catalog"
)

// vacantSeat is a voter in Raft that never answers. With it, Raft's majorities are those of package quorum: 3 of 3 or 4
// members, and 4 of 5 or 6. No peers.RaftID is this high.
//
// The seat exists only in a running Raft node. No snapshot lists it, so that logs stay readable for release 0.1.0, which
// takes every voter for a member.
const vacantSeat = 1<<62 + 1

// addVacantSeat gives Raft the vacant seat. Call it whenever Raft may have taken its voters from a snapshot or a catalog,
// before any other event.
func (m *Member) addVacantSeat() {
	m.node.ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeAddNode.Enum(), NodeId: new(uint64(vacantSeat))})
}

// stepNode hands Raft a message from another member.
func (m *Member) stepNode(message *pb.Message) {
	_ = m.node.Step(message) // Raft refuses only messages that no member should have sent.
	if message.GetType() == pb.MsgSnap {
		m.addVacantSeat()
	}
}

// oddStoreRefusal says why the members on the command line may not form a store, or returns nil.
func (m *Member) oddStoreRefusal() *catalog.Error {
	if !quorum.Of(len(m.config.Peers)).HasVacantSeat() {
		return nil
	}
	return &catalog.Error{
		Problem: fmt.Sprintf("%d members form no new store, because an odd store counts as the next even one with a dead member", len(m.config.Peers)),
		Next:    "list 4 or 6 in --peers",
	}
}
