package replica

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
func (r *Replica) tickCatchUp() {
	leader := r.role.leader
	ahead := func(p *peers.Peer) bool { return r.log.Last().Revision < p.Heartbeat.Committed.Revision }
	if leader == nil || leader == r.peers.Self || !ahead(leader) {
		r.role.behindSince = 0
		return
	}
	r.role.behindSince = cmp.Or(r.role.behindSince, r.now)
	if leader.Heartbeat.CanCommit || r.role.behindSince.Within(snapshotTimeout, r.now) {
		return
	}
	var donors []*peers.Peer
	for _, p := range r.peers.Members {
		if p != r.peers.Self && p != leader && r.peers.Connected(p) && ahead(p) && r.vouchesFor(p, p.Heartbeat.Committed) {
			donors = append(donors, p)
		}
	}
	if len(donors) > 0 {
		r.join(r.nextDonor(donors, joinInterval), 0)
	}
}

// vouchesFor reports whether p's heartbeat shows that this member's leader holds a committed entry. The entry must have been
// applied by p in the leader's term, since a later leader may have committed entries that this one lacks. And it must be
// of the leader's era, since a restart may have lost committed entries of an earlier one.
func (r *Replica) vouchesFor(p *peers.Peer, entry ids.Position) bool {
	term := r.log.Term()
	return p.Heartbeat.Term == term && !p.Heartbeat.Committed.Before(entry) && ids.EraOf(entry.Term) == ids.EraOf(term)
}

// takeSnapshot gives Raft the snapshot in another member's log, as if the leader had sent it. Raft then tells the leader.
func (r *Replica) takeSnapshot(from *peers.Peer, image raftlog.Image) {
	leader, applied := r.role.leader, storage.PositionOf(image.Snapshot.GetMetadata())
	if leader == nil || leader == r.peers.Self || !r.vouchesFor(from, applied) {
		return
	}
	if r.log.Idle() && !r.lagsCommits() && r.log.Last().Revision < applied.Revision && !r.role.wantsLog {
		r.stepNode(&pb.Message{Type: pb.MsgSnap.Enum(), From: &leader.ID, To: &r.peers.Self.ID, Term: r.log.Hard().Term, Snapshot: image.Snapshot})
	}
}
