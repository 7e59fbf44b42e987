package store

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/report"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/storage"
)

// Compaction returns all that has been saved as one write with a snapshot, for a disk that needs a new file.
func (m *Member) Compaction() (raftlog.Write, error) { return m.replica.Compaction() }

// SaveAgain makes sure that there is a batch to save, for a disk that has lost the log.
func (m *Member) SaveAgain() { m.replica.SaveAgain() }

// NoteLostLog makes the status say, for a while, that the disk has lost the log.
func (m *Member) NoteLostLog(now clock.Instant) { m.replica.Log().NoteLoss(now) }

// CatalogBytes errs high on the size of the next snapshot.
func (m *Member) CatalogBytes() int {
	return max(m.catalog.SnapshotBound(), m.replica.Log().SnapshotBytes())
}

// NoteRoom takes in how many bytes the disk says that a snapshot and its log can take.
func (m *Member) NoteRoom(bytes int) { m.replica.NoteRoom(bytes) }

// hasLessRoom reports whether a member has said that its disk has less room than some bytes.
func (m *Member) hasLessRoom(p *peers.Peer, bytes int) bool {
	return m.peers.Reachable(p) && p.Heartbeat.Room != 0 && p.Heartbeat.Room < bytes
}

// refuseForRoom turns a command away if no majority could go on saving after it, since ceilings and failovers matter more. The few
// small commands that mend a cluster pass, and so do the balancer's. A store without groups has no service to lose.
// Ahead is how much the commands before this one may yet add to the catalog.
func (m *Member) refuseForRoom(op catalog.Operation, ahead int) *catalog.Error {
	mends := []catalog.Kind{catalog.AddMember, catalog.RemoveMember, catalog.RevokeKeys, catalog.Drain, catalog.RemoveServer}
	goesOn := op.Kind == catalog.Exchange && (op.Cell.Call == nil || len(op.Cell.Call.Offers) == 0) // Tenants that have left must arrive.
	if op.Automatic || goesOn || slices.Contains(mends, op.Kind) || len(m.catalog.Groups) == 0 || m.catalog.Carries(op) {
		return nil
	}
	size := m.CatalogBytes() + ahead + op.GrowthBound()
	short := func(p *peers.Peer) bool { return m.hasLessRoom(p, storage.RoomNeeded(size)) }
	fits := func(p *peers.Peer) bool { return m.peers.Voter(p) && !short(p) }
	if m.peers.Count(short) == 0 || m.peers.Count(fits) >= m.peers.Majority() {
		return nil
	}
	return &catalog.Error{
		Problem: "the store keeps its last room for ceilings and failovers: the volumes of " + report.Abridge(m.peers.Addresses(short)) + " are too full",
		Next:    "make room there, and repeat the command",
	}
}
