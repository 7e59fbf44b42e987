package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/restart"
	"github.com/ledgerline/tso/internal/core/store/storage"
)

// This file tells package restart what a member knows.

func (r *Replica) factsOfEntry(clockDoubt time.Duration) restart.Facts {
	stuck := &r.start.stuck
	return restart.Facts{
		Members: r.factsOfMembers(), Strict: r.Strict(),
		Barred:    r.time() == 0 || !r.latest.Has(r.peers.Self.Address) || r.Outsider() || r.awaitedOldPeer() != nil || r.RefuseToForm() != nil,
		Witnesses: func() int { return len(r.Witnesses()) },
		Entry: &restart.Entry{
			Forming: r.forming(), Blank: r.cluster == 0 || r.blank(), AfterOutage: r.catalog.IsOutAt(r.time()),
			Stretch: r.now.Sub(cmp.Or(stuck.since, r.now)), Earlier: stuck.earlier, ClockDoubt: clockDoubt,
			Needed: r.needsNewcomers(peers.InRaft), TestsDisk: r.diskNeedsTest(),
		},
	}
}

// factsOfCandidate is for a candidate in a term, whose log ends at last.
func (r *Replica) factsOfCandidate(term uint64, last ids.Position) restart.Facts {
	// A log that holds an entry of this restart began with the latest log. Raft's own rule guards what was added since,
	// so a leader that cannot get its entries across does not become the only one who may lead.
	holder := r.holderOfLogAfter(last)
	ofThisRestart := func(p ids.Position) bool { return ids.EraOf(p.Term) == ids.EraOf(term) }
	strict := r.Strict()
	//plant:strict-skips-added drop term4
	//plant:strict-skips-log drop term3
	seesAll := strict && r.peers.Every(r.peers.Connected) && r.peers.Every(r.agrees) && !r.lacksLoggedMember()
	return restart.Facts{
		Strict:    strict,
		Barred:    !r.latest.Has(r.peers.Self.Address), // A removed member may lack an offset that the others have put in use.
		Witnesses: func() int { return len(r.witnessesAgainst(last)) },
		Candidate: &restart.Candidate{Outdone: holder != nil && (!ofThisRestart(last) || !ofThisRestart(holder.Heartbeat.Last)), SeesAll: seesAll},
	}
}

func (r *Replica) factsOfMembers() restart.Members {
	members, tests := make(restart.Members, len(r.peers.Members)), r.grantingMajorityHasNewcomer()
	for i, p := range r.peers.Members {
		// A member that has only just been heard for the first time has yet to see the need to test its disk.
		justHeard := tests && p != r.peers.Self && p.Heartbeat.Origin.Sent.Sub(p.FirstSent) < restart.ListenTime
		heardBy := func(q *peers.Peer) bool {
			return q == p || !r.peers.Voter(q) || slices.Contains(q.Heartbeat.Steady, p.Address)
		}
		members[i] = restart.Member{
			Address: p.Address, Disk: r.diskOf(p), SinceStart: p.Heartbeat.SinceStart,
			Running: r.peers.Voter(p), InTouch: r.peers.Voter(p) && r.peers.Every(heardBy), Saves: !p.Heartbeat.DiskInDoubt && !justHeard,
		}
	}
	return members
}

func (r *Replica) diskOf(p *peers.Peer) restart.Disk {
	switch heartbeat := &p.Heartbeat; {
	case !r.peers.Reachable(p):
		return restart.OutOfReach
	case heartbeat.Last == storage.Genesis:
		return restart.Empty
	case heartbeat.CopiedDisk:
		return restart.Copy
	case heartbeat.MarkedCopy && heartbeat.Last.Before(r.hearsay.disk.latest): // Its member has yet to hear that the store went on.
		return restart.Copy
	case heartbeat.MarkedCopy && r.hasLog(p):
		return restart.MarkedCopy
	}
	return restart.Original
}
