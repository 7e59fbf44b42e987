package replica

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/version"
	"github.com/ledgerline/tso/internal/core/store/peers"
)

const (
	// electionTimeout is the leader's silence after which members take turns at calling an election. No lease needs a
	// leader, so tenants do not notice this wait. A failover does need one, and while a failover is waiting the
	// timeout is urgentTimeout. So a brief stall of the leader alone causes no election.
	electionTimeout = 200 * time.Millisecond
	urgentTimeout   = 2 * raftHeartbeatInterval
)

func (r *Replica) resetElection() { r.role.quietSince = r.now }

// elections returns how many elections have begun since the last entry in this member's log.
func (r *Replica) elections() uint64 {
	term := r.log.Term()
	return term - min(term, max(r.log.Last().Term, ids.EraOf(term).FirstTerm())) // Nobody campaigns in an era's first term.
}

// raftDistance is the distance for Raft's messages. In a restart they are not hedged, and so are as late as the connections.
func (r *Replica) raftDistance() time.Duration {
	if r.restarting() {
		return r.peers.StreamDistance()
	}
	return r.peers.Distance()
}

// electionPatience leaves the disk out of patience where no leader could be deposed, and no vote waits for a sync.
func (r *Replica) electionPatience() time.Duration {
	if r.catalog.Version >= version.UnsavedVotes && r.role.leader == nil && (r.elections() > 0 || r.restarting()) {
		return r.peers.Starved()
	}
	return r.patience()
}

// leaderTimeout returns the silence after which this member gives up its leader, or an election that is under way.
func (r *Replica) leaderTimeout() time.Duration {
	elections, patience := r.elections(), r.electionPatience()+r.raftDistance()/2
	switch {
	case elections > 0: // An election is under way, and a vote takes a round trip, or two syncs more in release 0.4.0.
		// Turns that are shorter than a message takes can split the vote in every term, so a split makes them longer.
		// Three times as long, a turn outlasts the one-way delay of any link that can keep an adaptive lease.
		return max(electionTimeout+3*patience, electionTimeout*time.Duration(min(elections, 3)))
	case r.FailoverWaits() && r.leaderHasHungUp(), r.restartIsGathered():
		return 0
	case r.FailoverWaits():
		return urgentTimeout + patience
	}
	return electionTimeout + patience
}

// secondsSilence reports whether this member gives up its leader at the call of a candidate that has. Each counts from the last
// message that reached it, and those differ a little. A call that came just too early would waste its turn.
func (r *Replica) secondsSilence() bool {
	return !r.Leading() && r.FailoverWaits() && !r.role.quietSince.Within(r.leaderTimeout()-raftHeartbeatInterval/2, r.now)
}

// restartIsGathered reports whether every member has just entered this member's restart, and none has been called to vote. There is
// then no leader whose silence must be waited out, and no latecomer whose later era would undo the election. The connections
// must be prompt, or the calls of many short turns would arrive together, and split the vote.
func (r *Replica) restartIsGathered() bool {
	term := r.log.Term()
	isFresh := r.catalog.Cluster != 0 && r.restarting() && term == ids.EraOf(term).FirstTerm() && r.role.quietSince.Within(electionTimeout, r.now)
	return isFresh && r.peers.Every(func(p *peers.Peer) bool {
		return (p == r.peers.Self || r.peers.HeardDirectly(p)) && peers.InRaft(p) && p.Heartbeat.Term == term
	})
}

// NoteHangUp takes in that the process at an address has closed its connection to this member.
func (r *Replica) NoteHangUp(now clock.Instant, address ids.Address) {
	if r.role.leader != nil && r.role.leader.Address == address {
		r.leaderHungUp, r.role.looked = now, now // To take a turn that has passed could split the vote with the next.
	}
}

// leaderHasHungUp reports whether the leader has closed its connection, and has sent nothing since. Its process has most likely
// died, so a failover need not wait out its silence. If it lives, the members that still hear it refuse their pre-votes.
func (r *Replica) leaderHasHungUp() bool { return r.leaderHungUp > r.role.quietSince }

// hastenElection asks for a tick at once if a failover has just begun to wait for a leader that has hung up.
func (r *Replica) hastenElection() {
	if r.life.InRaft() && !r.Leading() && r.leaderHasHungUp() && r.FailoverWaits() && !r.role.urgent {
		r.tickBy(r.now)
	}
}

// FailoverWaits reports whether this member suspects a server, is about to, or has released one.
func (r *Replica) FailoverWaits() bool {
	return len(r.peers.Self.Heartbeat.Suspects)+len(r.peers.Self.Heartbeat.Released) > 0 || r.Serving() && r.config.Detector.ExpectsFailover()
}

// awaitsSlowVote reports whether an election is under way that a slow disk may yet decide, since release 0.4.0 saves its votes. If
// every majority has such a disk, members with quick ones would begin the next term before its vote was saved, in every term. A vote
// may wait for the save that is under way, and then takes its own. The wait is bounded, since the disk may be quick again by now.
func (r *Replica) awaitsSlowVote() bool {
	if r.catalog.Version >= version.UnsavedVotes {
		return false
	}
	syncTime := r.peers.VotersSyncTime()
	return r.elections() > 0 && syncTime >= peers.SlowSync && r.role.quietSince.Within(electionTimeout+2*min(syncTime, peers.StallLimit), r.now)
}

// nextTurn returns the first moment after the given one at which this member may campaign.
//
// Random waits, as in plain Raft, are sometimes nearly equal and split the vote, and the more often the shorter they
// are. So each timeout after the first is divided into one turn for each member. Members count from the same event, the
// leader's last message or the last vote, and so agree on the turns. The order rotates with the term.
func (r *Replica) nextTurn(after clock.Instant, timeout time.Duration) clock.Instant {
	members := uint64(len(r.peers.Members))
	place := (uint64(slices.Index(r.peers.Members, r.peers.Self)+1) + r.log.Term()) % members
	cycle := r.turnCycle(timeout)
	first := r.role.quietSince.Add(timeout + cycle*time.Duration(place)/time.Duration(members))
	if after < first {
		return first
	}
	return after.Add(cycle - after.Sub(first)%cycle)
}

// takeTurn reports whether a turn to campaign has come, by this member's clock or by the others', and begins the wait for the next.
func (r *Replica) takeTurn(timeout time.Duration) bool {
	come := r.now >= r.nextTurn(r.role.looked, timeout) || r.peers.TurnIsOverdue(r.role.quietSince, timeout+r.turnCycle(timeout))
	r.role.looked = r.now
	r.tickBy(r.nextTurn(r.now, timeout))
	if come {
		r.peers.AwaitNextTurn()
	}
	return come
}

// turnCycle returns the time in which every member has one turn. A turn must outlast a message's way to the next member.
func (r *Replica) turnCycle(timeout time.Duration) time.Duration {
	return max(timeout, urgentTimeout+r.electionPatience()) + r.raftDistance()*time.Duration(len(r.peers.Members))/2
}

// outranksRival breaks the tie between two members whose requests for pre-votes have crossed. Slow disks make that likely, since each
// member times its turns by its own syncs. If each granted the other's, both would vote for themselves, and a bare majority elect nobody.
// It applies once an election has failed, and only while the answers may be on their way, so a member that cannot win does not keep
// all others from it. An answer waits behind the save that its sender has under way.
func (r *Replica) outranksRival(rival *peers.Peer, itsLog ids.Position) bool {
	slowestSave := max(r.patience(), min(r.peers.VotersSyncTime(), peers.StallLimit))
	crossed := r.role.campaigned.Within(slowestSave+r.peers.Distance(), r.now)
	return crossed && r.elections() > 0 && itsLog == r.log.Last() && r.peers.Self.ID < rival.ID
}

// withdrawsFor reports whether this member gives up its own pre-vote, now that it grants a rival's. While a failover waits, turns
// are so short that a brief stall makes two overlap. If both won, they would split the vote, and the next would wait a whole timeout.
// A pre-vote that nobody wins costs only a turn. But turns may be shorter than every round trip, so this ends with the usual timeout.
func (r *Replica) withdrawsFor(itsLog ids.Position) bool {
	return r.elections() == 0 && !itsLog.Before(r.log.Last()) && r.role.quietSince.Within(electionTimeout, r.now)
}

// HandOverLead asks Raft to make the member that is furthest along the leader. This member must be leading.
func (r *Replica) HandOverLead() {
	var successor *peers.Peer
	status := r.node.Status()
	for _, p := range r.peers.Members {
		switch {
		case p == r.peers.Self || !r.peers.Voter(p):
		case p.ID == status.LeadTransferee:
			return // It may have been told to campaign already, and a second candidate could split the vote.
		case successor == nil || status.Progress[p.ID].Match > status.Progress[successor.ID].Match:
			successor = p
		}
	}
	if successor != nil {
		r.node.TransferLeader(successor.ID)
	}
}
