package replica

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/storage"
)

// A member with an empty disk has no part in a restart. If the restart needs it, it first copies the log of a partner.

// emptyImage returns the log that stands for an empty disk.
func (r *Replica) emptyImage() raftlog.Image {
	c := catalog.New()
	c.Applied = storage.Genesis
	return raftlog.Image{
		Snapshot:  r.snapshotOf(c).Snapshot,
		HardState: &pb.HardState{Term: new(storage.Genesis.Term), Commit: new(uint64(storage.Genesis.Revision))},
	}
}

// partnerToCopy returns the member whose log this member may copy onto its empty disk, and the latest term of those that it
// compared. With that copy, this member can take part in a restart.
//
// Every majority includes one of any half of the seats, so the latest log of a half has every committed entry, unless one
// of those disks is old. The copy would then let half of the disks outvote the rest. So the half must be proven, or an
// operator must have vouched for it by overruling this member.
func (r *Replica) partnerToCopy() (partner *peers.Peer, term uint64) {
	//plant:half-of-disks drop term2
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

// donorOfCopy returns whom to ask for a partner's log. Any member with the same log will do, and the partner's link may not carry it.
// Each has time to begin a large copy, since no entry tells the others that one is on its way.
func (r *Replica) donorOfCopy(partner *peers.Peer) *peers.Peer {
	differs := func(p *peers.Peer) bool { return !r.hasDisk(p) || p.Heartbeat.Last != partner.Heartbeat.Last }
	return r.nextDonor(slices.DeleteFunc(slices.Clone(r.peers.Members), differs), firstBytesTimeout)
}

// emptyBesideHalf reports whether this is a member whose disk is empty, while the disks of half of the seats are in reach.
func (r *Replica) emptyBesideHalf() bool {
	//plant:waits-for-disks term4 = false
	return r.blank() && r.cluster != 0 && r.latest.Has(r.peers.Self.Address) && r.peers.Count(r.hasDisk) >= r.peers.Quorum().Half()
}

// disksHoldEveryEntry reports whether the other disks in reach hold every committed entry, though one disk is old. A majority
// does, unless several are copies. So does a half whose members have all been proven since their processes started, since
// none of their disks is old.
func (r *Replica) disksHoldEveryEntry() bool {
	notOld := func(p *peers.Peer) bool { return r.hasDisk(p) && (peers.Proven(p) || p.Heartbeat.WasProven) }
	return r.peers.Count(r.hasDisk) >= r.peers.Majority() && len(r.copiesInDoubt()) == 0 || r.peers.Count(notOld) >= r.peers.Quorum().Half()
}

// hasDisk is like hasLog, but leaves out a disk that is written off.
func (r *Replica) hasDisk(p *peers.Peer) bool {
	return r.hasLog(p) && !r.isWrittenOff(p, r.start.partnersRecords, r.hasLog)
}

// hasLog reports whether p is another member in reach, whose log counts and is not empty. A member that went down while the
// cluster formed is stale without having forgotten anything, so its log counts.
func (r *Replica) hasLog(p *peers.Peer) bool {
	missedForming := p != r.peers.Self && r.agrees(p) && !r.overruled(p.Address) && r.precedesForming(p.Heartbeat.Last)
	return (r.credible(p) || missedForming) && r.peers.Connected(p) && p.Heartbeat.Last != storage.Genesis
}

// copyPartner saves a log as this member's own, if it holds every committed entry. If the log changes the members, other
// majorities may have committed more since, so half of those members must have no more either.
func (r *Replica) copyPartner(image raftlog.Image, c *catalog.Catalog) {
	r.start.partnersRecords = disklessRecords(c, image.Entries)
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
	r.log.EnqueueWith(new(raftlog.Write(image)), c, func() { r.life.Saved(); r.load(image, c); r.start.refilled = true })
}
