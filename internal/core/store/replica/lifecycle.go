package replica

import (
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store/life"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/reserve"
)

// This file takes the transitions of package life, apart from Copy, which is in empty.go.

// start is what belongs to one start of this member, and is dropped when it withdraws.
type start struct {
	nonce    ids.Nonce
	admitted clock.Instant // When it was proven by joining, or zero.

	// What this member has promised since it started, and has not saved: see clones.go.
	reserved reserve.Promise
	ballot   ballot

	joined clock.Instant // When this member last sent a Join.
	joins  int           // How many Joins it has sent, so that it asks the other members in turn.
	donor  *peers.Peer   // To whom it sent the last.

	stuck stuck
	era   ids.Era // The era of the restart that this member began, or zero if it began none.

	floor           floorSearch
	room            room
	provisional     provisional
	diskless        disklessRequest
	partnersRecords []catalog.Diskless // Those in the latest log that this member was sent while its own disk was empty.
	refilled        bool               // It has saved such a log as its own.

	warned    clock.Instant // When a problem with a log was last logged.
	explained clock.Instant // When warnIfWaiting last logged.
}

func (r *Replica) newNonce() ids.Nonce { return ids.Nonce(r.config.Rand.Uint64() | 1) }

// install replaces the log and its catalog, and takes part in Raft once the new log is saved.
func (r *Replica) install(image raftlog.Image, c *catalog.Catalog) {
	r.enterRaftAfter(raftlog.Write(image), c, func() { r.load(image, c) })
}

// enterRaftAfter saves a write, which may bring a catalog, calls saved, and then takes part in Raft afresh.
func (r *Replica) enterRaftAfter(w raftlog.Write, c *catalog.Catalog, saved func()) {
	r.life.Enter()
	r.leaveRaft()
	r.log.EnqueueWith(&w, c, func() {
		r.life.Saved()
		saved()
		r.startRaft()
	})
}

// updateProven marks this member proven once the catalog shows its nonce, or the restart that it began.
func (r *Replica) updateProven() {
	joined := r.catalog.Boots[r.peers.Self.Address] == r.start.nonce
	restarted := r.start.era != 0 && r.catalog.Era >= r.start.era
	if r.life.State() == life.Unproven && (joined || restarted) {
		r.life.Prove()
		if !restarted { // A restart dismisses every server.
			r.start.admitted = r.now
		}
		r.updatePeers()
		r.config.Log.Info("this member is proven", "revision", r.catalog.Applied.Revision)
	}
}

// withdraw leaves Raft. The member counts as having started again, and so needs a new nonce.
func (r *Replica) withdraw(why life.Reason) {
	r.config.Log.Info("the store works without this member", "removed", r.Outsider(), "stale", r.stale())
	r.life.Withdraw(why)
	r.leaveRaft()
	r.start = start{nonce: r.newNonce()}
	r.updatePeers()
}

// reasonToWithdraw says why this member has no place in Raft, or returns "".
func (r *Replica) reasonToWithdraw() life.Reason {
	switch {
	case !r.life.InRaft():
		return ""
	case r.Outsider():
		return life.Removed
	case r.followsSecondStore():
		return life.Stale
	case r.restartIsUnneeded():
		return life.NeedlessRestart
	case r.isLeftBehind():
		return life.LeftBehind
	}
	return ""
}

// followsSecondStore reports whether this member is stale, and is not just voting in a restart that will replace its log.
func (r *Replica) followsSecondStore() bool {
	return r.stale() && (r.Leading() || !r.restarting() || r.committedInThisEra())
}

// committedInThisEra reports whether this member has applied an entry of the restart that it is in. A stale member can
// have done that only in a second store, since the real store's log has every settled change before such an entry.
func (r *Replica) committedInThisEra() bool {
	return r.catalog.Cluster == r.cluster && ids.EraOf(r.catalog.Applied.Term) == ids.EraOf(r.log.Term())
}

// formsTooLate reports whether this member entered Raft to form a cluster, and has since heard of another. It must leave
// before the next message arrives, or its vote could restart that cluster from a minority of its disks.
func (r *Replica) formsTooLate() bool {
	//plant:empty-disk-counts,forming-restarts term3 = false
	return r.cluster != 0 && ids.EraOf(r.latest.Updated.Term) != ids.EraOf(r.log.Term()) && r.blank()
}
