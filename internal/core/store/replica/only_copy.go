package replica

import (
	"math"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/storage"
	"github.com/ledgerline/tso/internal/core/trail"
)

// When most members go back to old disks, the log of one that did not is the only copy of some commands. The others' logs soon
// have a later term, so Raft would replace it. This member is therefore a witness, as a server is: it keeps its log until an
// operator accepts the loss, and then sets it aside. But it stops a store that is serving only for a lost advance, which sends a
// tenant back. For any other command it sets its log aside at once. spec/histories.pml models this.

// wholeLog is the catalog that the saved log leads to, and what it was worked out from.
type wholeLog struct {
	catalog, from *catalog.Catalog
	last          ids.Position
}

// keptLog is a refusal to give up this member's log.
type keptLog struct {
	mark trail.Mark   // Of that log.
	from ids.Position // Where the log ended that would have replaced it.
}

// refuses reports whether this member has found that a log lacks one of its commands, and has not been overruled.
func (r *Replica) refuses(last ids.Position) bool {
	kept := r.hearsay.kept
	return kept.from == last && kept.mark.Position == r.catalog.Applied && !r.overruled(r.config.Self)
}

// tickKeptLog repeats this member's objection to a log that is still in reach, since a member that starts again has forgotten it.
func (r *Replica) tickKeptLog() {
	if r.peers.Count(func(p *peers.Peer) bool { return r.refuses(p.Heartbeat.Last) && r.credible(p) }) > 0 {
		r.shareLoss(&msg.Loss{Witness: r.config.Self, Mark: r.hearsay.kept.mark})
	}
}

// replayWhole returns the catalog that all of an image's entries lead to, given that of its commit index. A member saves an
// entry before it learns that the entry is committed, and a restart from its log commits them all.
func replayWhole(committed *catalog.Catalog, entries []*pb.Entry) *catalog.Catalog {
	if len(entries) == 0 || storage.PositionOf(entries[len(entries)-1]) == committed.Applied {
		return committed
	}
	whole, err := storage.ReplayFrom(committed, raftlog.Image{Entries: entries, HardState: &pb.HardState{Commit: new(uint64(math.MaxUint64))}})
	if err != nil {
		return committed // The member stops if it comes to apply that entry.
	}
	return whole
}

// catalogForMarks returns the catalog by which to judge a restart from a log that ends at last. If that is another log than this
// member's, it may rightly have other entries than the uncommitted ones here.
func (r *Replica) catalogForMarks(last ids.Position) *catalog.Catalog {
	if r.Serving() || last != r.log.LastSaved() || !r.hearsay.NeedsOperator(r.catalog) {
		return r.catalog
	}
	if w := &r.hearsay.whole; w.from != r.catalog || w.last != last {
		*w = wholeLog{replayWhole(r.catalog, r.unapplied()), r.catalog, last}
	}
	return r.hearsay.whole.catalog
}

// keepsLogFrom reports whether this member must not give up its log for another member's. If it has proof of its own, it also
// halts the others. The catalog is that of the image's commit index.
func (r *Replica) keepsLogFrom(from *peers.Peer, image raftlog.Image, c *catalog.Catalog) bool {
	if c.Cluster != r.catalog.Cluster {
		return false
	}
	if !r.provesLossIn(c) && !r.hearsay.NeedsOperator(c) {
		return false
	}
	theirs := replayWhole(c, image.Entries)
	if r.provesLossIn(theirs) && (len(r.peers.Committing()) == 0 || r.hasAdvanceBeyond(theirs)) {
		// A new leader's log can overtake the heartbeat which says that it commits. This member asks again, and decides then.
		if from.Heartbeat.Last.Term < storage.LastOf(image).Term && !r.hasAdvanceBeyond(theirs) {
			return true
		}
		mark := r.catalog.Mark()
		r.hearsay.kept = keptLog{mark: mark, from: storage.LastOf(image)}
		r.shareLoss(&msg.Loss{Witness: r.config.Self, Mark: mark})
		return true
	}
	// This member may not know that its last entries were committed, but a server's mark does.
	return r.hearsay.Prefers(r.catalogForMarks(r.log.LastSaved()), theirs)
}

// holderOfLogToCompare returns a member whose log has been through a restart without this member's, or nil. A waiting member
// asks for that log at once, so that it can object while the others still listen for witnesses.
func (r *Replica) holderOfLogToCompare() *peers.Peer {
	holder := r.holderOfLogAfter(r.ownLog())
	if holder == nil || len(r.catalog.Groups) == 0 || r.refuses(holder.Heartbeat.Last) {
		return nil
	}
	if ids.EraOf(holder.Heartbeat.Committed.Term) <= max(r.catalog.Era, r.hearsay.compared) {
		return nil
	}
	return holder
}

// compareWith objects to such a log, if it lacks an advance.
func (r *Replica) compareWith(from *peers.Peer, image raftlog.Image, c *catalog.Catalog) {
	era := ids.EraOf(c.Applied.Term)
	if era <= r.catalog.Era { // It may be a late copy of this member's own past.
		return
	}
	//plant:only-log-given-up term2 = false
	objects := r.hasAdvanceBeyond(c) && r.keepsLogFrom(from, image, c)
	if !objects {
		r.hearsay.compared = max(r.hearsay.compared, era)
	}
}

// objectToSnapshot halts the store if a snapshot that Raft has taken lacks an advance. The log that had it is set aside by now.
func (r *Replica) objectToSnapshot(next *catalog.Catalog) {
	if r.provesLossIn(next) && r.hasAdvanceBeyond(next) {
		r.hearsay.NoteLoss(r.now, msg.Loss{Witness: r.config.Self, Mark: r.catalog.Mark()})
	}
}

// provesLossIn reports whether a catalog lacks a command that this member has applied, and whose loss nobody has accepted.
func (r *Replica) provesLossIn(c *catalog.Catalog) bool {
	mark := r.catalog.Mark()
	return !r.overruled(r.config.Self) && !c.HasCommandsOf(mark) && !c.Admits(mark)
}

func (r *Replica) hasAdvanceBeyond(other *catalog.Catalog) bool {
	for range r.catalog.OffsetsAbove(other) {
		return true
	}
	return false
}

// losesCommands reports whether this member's log must be set aside before another replaces it, which is a catalog and later entries.
func (r *Replica) losesCommands(c *catalog.Catalog, entries []*pb.Entry) raftlog.Keeping {
	if r.catalog.Cluster != c.Cluster || len(r.catalog.Groups) == 0 {
		return raftlog.NotKept
	}
	own := r.catalog
	if w := r.hearsay.whole; w.from == own && r.hearsay.ProvesCommandsOf(w.catalog) {
		own = w.catalog
	}
	if c.Contains(own) == trail.Contained {
		return raftlog.NotKept
	}
	switch replayWhole(c, entries).Contains(own) {
	case trail.Contained:
		return raftlog.NotKept
	case trail.Undecided:
		return raftlog.KeptWhileRoom
	}
	return raftlog.KeptForGood
}
