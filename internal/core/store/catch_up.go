package store

import (
	"cmp"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/storage"
)

// A member that is far behind needs a snapshot, and Raft has only the leader send one. If the leader's snapshots are lost
// and every majority needs one, nothing is committed. To replace that leader would be wrong if they are only slow, since
// each new leader would begin again. So the member asks the other followers for a snapshot too, and takes the first that
// comes. A snapshot holds only committed entries, which the leader has as well, so it does not matter who sent it.

// tickCatchUp asks the other followers in turn for their logs, while this member is behind and the leader commits nothing.
func (m *Member) tickCatchUp() {
	leader := m.role.leader
	ahead := func(p *peers.Peer) bool { return m.log.Last().Revision < p.Heartbeat.Committed.Revision }
	if leader == nil || leader == m.peers.Self || !ahead(leader) {
		m.role.behindSince = 0
		return
	}
	m.role.behindSince = cmp.Or(m.role.behindSince, m.now)
	if leader.Heartbeat.CanCommit || m.role.behindSince.Within(snapshotTimeout, m.now) {
		return
	}
	var donors []*peers.Peer
	for _, p := range m.peers.Members {
		if p != m.peers.Self && p != leader && m.peers.Connected(p) && ahead(p) && m.vouchesFor(p, p.Heartbeat.Committed) {
			donors = append(donors, p)
		}
	}
	if len(donors) > 0 {
		m.join(donors[m.start.joins%len(donors)], 0)
	}
}

// vouchesFor reports whether p's heartbeat shows that this member's leader holds a committed entry. The entry must have been
// applied by p in the leader's term, since a later leader may have committed entries that this one lacks. And it must be
// of the leader's era, since a restart may have lost committed entries of an earlier one.
func (m *Member) vouchesFor(p *peers.Peer, entry ids.Position) bool {
	term := m.log.Term()
	return p.Heartbeat.Term == term && !p.Heartbeat.Committed.Before(entry) && ids.EraOf(entry.Term) == ids.EraOf(term)
}

// takeSnapshot gives Raft the snapshot in another member's log, as if the leader had sent it. Raft then tells the leader.
func (m *Member) takeSnapshot(from *peers.Peer, image raftlog.Image) {
	leader, applied := m.role.leader, storage.PositionOf(image.Snapshot.GetMetadata())
	if leader == nil || leader == m.peers.Self || !m.vouchesFor(from, applied) {
		return
	}
	if m.log.Idle() && m.log.Last().Revision < applied.Revision && !m.role.wantsLog {
		m.stepNode(&pb.Message{Type: pb.MsgSnap.Enum(), From: &leader.ID, To: &m.peers.Self.ID, Term: m.log.Hard().Term, Snapshot: image.Snapshot})
	}
}
