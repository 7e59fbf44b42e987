package replica

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store/life"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/reserve"
	"github.com/ledgerline/tso/internal/core/store/storage"
	"github.com/ledgerline/tso/internal/core/wire"
)

// Raft assumes that a disk never forgets, but a disk restored from an old copy looks like any other. So a member
// starts unproven and stays out of Raft. It becomes proven in one of two ways.
//
// Joining. The other members, without this one, commit its random nonce. Then one of them sends its own log, which
// replaces this member's. Every entry that this member acknowledged before it started lies before the nonce, so
// nothing is forgotten. Any candidate that it voted for has either won already, or lacks the nonce and cannot win.
// What this member's disk held, whether old, torn or nothing, plays no part.
//
// Restart. If no leader can be elected without this member, it has to use the disk that it has: see restart.go.
//
// Full disks can rule out both ways. The member then grants leases all the same: see provisional.go.

const (
	joinInterval = 200 * time.Millisecond
	warnInterval = 5 * time.Second
	// logTransitPerByte is about twice the time that it takes to encode, send, load and save one byte of a snapshot.
	logTransitPerByte = 100 * time.Nanosecond
)

// start is what belongs to one start of this member, and is dropped when it withdraws.
type start struct {
	nonce    ids.Nonce
	admitted clock.Instant // When it was proven by joining, or zero.

	// What this member has promised since it started, and has not saved: see clones.go.
	reserved reserve.Promise
	ballot   ballot

	joined clock.Instant // When this member last sent a Join.
	joins  int           // How many Joins it has sent, so that it asks the other members in turn.

	stuck stuck
	era   ids.Era // The era of the restart that this member began, or zero if it began none.

	room        room
	provisional provisional

	warned    clock.Instant // When a problem with a log was last logged.
	explained clock.Instant // When warnIfWaiting last logged.
}

// emptyImage returns the log that stands for an empty disk.
func (r *Replica) emptyImage() raftlog.Image {
	c := catalog.New()
	c.Applied = storage.Genesis
	return raftlog.Image{
		Snapshot:  r.snapshotOf(c),
		HardState: &pb.HardState{Term: new(storage.Genesis.Term), Commit: new(uint64(storage.Genesis.Revision))},
	}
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

// tickJoin takes this member out of Raft if it has no place there, and asks to join while it is outside.
func (r *Replica) tickJoin() {
	if why := r.reasonToWithdraw(); why != "" {
		r.withdraw(why)
	}
	r.warnIfWaiting()
	if r.life.State() != life.Waiting || r.Outsider() {
		return
	}
	if committing := r.peers.Committing(); len(committing) > 0 {
		r.join(committing[r.start.joins%len(committing)], r.start.nonce)
	} else if partner, _ := r.partnerToCopy(); partner != nil {
		r.join(partner, 0)
	}
}

// committedInThisEra reports whether this member has applied an entry of the restart that it is in. A stale member can
// have done that only in a second store, since the real store's log has every settled change before such an entry.
func (r *Replica) committedInThisEra() bool {
	return r.catalog.Cluster == r.cluster && ids.EraOf(r.catalog.Applied.Term) == ids.EraOf(r.log.Term())
}

// partnerToCopy returns the member whose log this member may copy onto its empty disk, and the latest term of those that it
// compared. With that copy, this member can take part in a restart.
//
// Every majority includes one of any half of the seats, so the latest log of a half has every committed entry, unless one
// of those disks is old. The copy would then let half of the disks outvote the rest. So the half must be proven, or an
// operator must have vouched for it by overruling this member.
func (r *Replica) partnerToCopy() (partner *peers.Peer, term uint64) {
	if !r.emptyBesideHalf() || !r.disksHoldEveryEntry() && !r.overruled(r.peers.Self.Address) {
		return nil, 0
	}
	for _, p := range r.peers.Members {
		if r.hasDisk(p) {
			term = max(term, p.Heartbeat.Term)
			if partner == nil || partner.Heartbeat.Last.Before(p.Heartbeat.Last) {
				partner = p
			}
		}
	}
	return partner, term
}

// emptyBesideHalf reports whether this is a member whose disk is empty, while the disks of half of the seats are in reach.
func (r *Replica) emptyBesideHalf() bool {
	return r.blank() && r.cluster != 0 && r.latest.Has(r.peers.Self.Address) && r.peers.Count(r.hasDisk) >= r.peers.Quorum().Half()
}

// disksHoldEveryEntry reports whether the other disks in reach hold every committed entry, though one disk is old. A majority
// does. So does a half whose members have all been proven since their processes started, since none of their disks is old.
func (r *Replica) disksHoldEveryEntry() bool {
	notOld := func(p *peers.Peer) bool { return r.hasDisk(p) && (peers.Proven(p) || p.Heartbeat.WasProven) }
	return r.peers.Count(r.hasDisk) >= r.peers.Majority() || r.peers.Count(notOld) >= r.peers.Quorum().Half()
}

// hasDisk reports whether p is another member in reach, whose log counts and is not empty. A member that went down while the
// cluster formed is stale without having forgotten anything, so its log counts.
func (r *Replica) hasDisk(p *peers.Peer) bool {
	missedForming := p != r.peers.Self && r.agrees(p) && !r.overruled(p.Address) && r.precedesForming(p.Heartbeat.Last)
	return (r.credible(p) || missedForming) && r.peers.Connected(p) && p.Heartbeat.Last != storage.Genesis
}

// copyPartner saves a log as this member's own, if it holds every committed entry. If the log changes the members, other
// majorities may have committed more since, so half of those members must have no more either.
func (r *Replica) copyPartner(image raftlog.Image, c *catalog.Catalog) {
	partner, term := r.partnerToCopy()
	last := storage.LastOf(image)
	if partner == nil || last.Before(partner.Heartbeat.Last) || last.Before(r.latest.Updated) || r.latest.Updated.Before(c.Membership.Updated) {
		return
	}
	unknown := func(address ids.Address) bool {
		p := r.peers.At(address)
		return p == nil || !r.hasDisk(p) || last.Before(p.Heartbeat.Last)
	}
	for _, members := range r.membersAfterLatest(image.Entries) {
		if known := slices.DeleteFunc(slices.Clone(members), unknown); len(known) < quorum.Of(len(members)).Half() {
			return
		}
	}
	r.config.Log.Warn("no leader can be had without this member, whose disk is empty; copying the latest log", "from", partner.Address)
	image.HardState.Term = new(max(image.HardState.GetTerm(), term))
	r.life.Copy()
	r.log.Enqueue(new(raftlog.Write(image)), func() { r.life.Saved(); r.load(image, c) })
}

// formsTooLate reports whether this member entered Raft to form a cluster, and has since heard of another. It must leave
// before the next message arrives, or its vote could restart that cluster from a minority of its disks.
func (r *Replica) formsTooLate() bool {
	return r.cluster != 0 && ids.EraOf(r.latest.Updated.Term) != ids.EraOf(r.log.Term()) && r.blank()
}

// warnIfWaiting logs now and then why this member grants no leases.
func (r *Replica) warnIfWaiting() {
	switch {
	case r.Serving() && !r.hearsRival():
		r.start.explained = 0
	case r.start.explained == 0 && !r.Outsider():
		r.start.explained = r.now // An ordinary start takes a moment, and needs no explanation.
	case r.start.explained.TryReset(warnInterval, r.now):
		r.config.Log.Warn("not taking part in the store", "why", r.Ready())
	}
}

// join asks p for its log, which must hold the nonce unless that is zero.
func (r *Replica) join(p *peers.Peer, nonce ids.Nonce) {
	if r.start.joined.TryReset(joinInterval, r.now) {
		r.start.joins++
		r.sendPeer(p, &msg.Message{Join: &msg.Join{Nonce: nonce}})
	}
}

// handleJoin returns the command that commits a joining member's nonce, or sends it the log.
// The joining member repeats its Join while a
// large log is on its way, and all other events wait while a log is encoded. So a repeat is ignored until the log must have been
// lost.
func (r *Replica) handleJoin(p *peers.Peer, join *msg.Join) (forward *catalog.Command) {
	onItsWay := p.LogSentAt.Within(time.Duration(r.catalog.ApproximateBytes())*logTransitPerByte, r.now)
	switch {
	case join.Nonce == 0: // The sender is in Raft already, and needs only a later log. That comes from memory, however slow the disk.
		if !onItsWay && (!r.Leading() || r.log.LastSaved().Term == r.log.Term()) {
			r.sendLog(p)
		}
	case !r.life.InRaft():
	case r.catalog.Boots[p.Address] == join.Nonce:
		if !onItsWay {
			r.sendLog(p)
		}
	case r.Serving():
		p.Joining = join.Nonce
		return &catalog.Command{Boot: &catalog.Boot{Member: p.Address, Nonce: join.Nonce}}
	}
	return nil
}

// applyBoot acts on a joining member's nonce being committed. The member that received the Join sends its log. The
// other members only note that a log is on its way.
func (r *Replica) applyBoot(boot *catalog.Boot) {
	p := r.peers.At(boot.Member)
	if p == nil || r.catalog.Boots[p.Address] != boot.Nonce {
		return
	}
	p.LogSentAt = r.now
	if p.Joining == boot.Nonce {
		p.Joining = 0
		r.sendLog(p)
	}
}

func (r *Replica) sendLog(p *peers.Peer) {
	image := r.Image()
	image.HardState.Vote = nil // The vote is this member's, and must not become the receiver's.
	p.LogSentAt = r.now
	r.sendPeer(p, &msg.Message{JoinReply: raftlog.Encode(raftlog.Write(image))})
}

// handleJoinReply installs another member's log, if it holds this member's nonce or must replace this member's log.
func (r *Replica) handleJoinReply(from *peers.Peer, data []byte) {
	if r.awaitsAppliedEntries() {
		if image, _, err := raftlog.Decode(data); err == nil && image.Snapshot != nil {
			r.becomeProvisional(image)
		}
	}
	if r.life.Installing() {
		return
	}
	var c *catalog.Catalog
	image, _, err := raftlog.Decode(data)
	if err == nil && r.life.InRaft() && !r.yieldsTo(image) {
		r.takeSnapshot(from, image)
		return // This member does not need the whole log, which could take seconds to load.
	}
	if err == nil {
		c, err = storage.Replay(image)
	}
	if err != nil {
		r.stopIfTooNew(err)
		if r.start.warned.TryReset(warnInterval, r.now) {
			r.config.Log.Error("cannot read the log that another member sent", "member", from.Address, "reason", err)
		}
		return
	}
	switch {
	case wire.Foreign(c.Cluster, r.cluster) || !c.Membership.Includes(&r.latest):
		return // The sender is of a second store, and has yet to hear so.
	case r.life.InRaft(): // Raft's term must never fall, and a vote in that term must not be forgotten.
		if image.HardState.GetTerm() <= r.log.Term() {
			image.HardState.Term, image.HardState.Vote = r.log.Hard().Term, r.log.Hard().Vote
		}
	case c.Boots[r.peers.Self.Address] == r.start.nonce:
		r.config.Log.Info("joined the other members", "through", from.Address, "revision", c.Applied.Revision)
		if c.Era < ids.EraOf(r.latest.Updated.Term) {
			r.latest = c.Membership // This member's disk was of a lost era: see ofLostEra.
		}
	default:
		r.copyPartner(image, c)
		return
	}
	r.learnMembership(c.Cluster, c.Membership) // No other cluster may claim an empty member while the log is being saved.
	r.install(image, c)
}

// yieldsTo reports whether another member's log must replace this member's: it is a later log that has been handed
// over in a restart, or it is from a later era. A vote that is being saved goes first, since it may end the election.
func (r *Replica) yieldsTo(image raftlog.Image) bool {
	if r.restarting() && r.role.leader == nil {
		voting := !r.log.Idle() && r.start.ballot.term == r.log.Term() && !r.role.wantsLog
		return !voting && r.ownLog().Before(storage.LastOf(image))
	}
	return image.HardState.GetTerm() >= r.log.Term() && r.mayHaveLostCommitted(storage.LastOf(image).Term)
}

// install replaces the log and its catalog, and takes part in Raft once the new log is saved.
func (r *Replica) install(image raftlog.Image, c *catalog.Catalog) {
	r.enterRaftAfter(raftlog.Write(image), func() { r.load(image, c) })
}

// enterRaftAfter saves a write, calls saved, and then takes part in Raft afresh.
func (r *Replica) enterRaftAfter(w raftlog.Write, saved func()) {
	r.life.Enter()
	r.leaveRaft()
	r.log.Enqueue(&w, func() {
		r.life.Saved()
		saved()
		r.startRaft()
	})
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

func (r *Replica) newNonce() ids.Nonce { return ids.Nonce(r.config.Rand.Uint64() | 1) }
