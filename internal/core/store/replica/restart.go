package replica

import (
	"cmp"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/quorum"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/restart"
	"github.com/ledgerline/tso/internal/core/store/storage"
	"github.com/ledgerline/tso/internal/core/store/walltime"
)

// This file carries out a restart of the store, whose steps and rules are in package restart. The new era's term spreads to every
// member that hears it and agrees on the latest membership (eras.go). A member that holds the latest log, but does not win, hands
// it over.

// handOverTurns is how many turns the holder of the latest log has to win. That is cheaper than copying its log.
const handOverTurns = 3

// beginsEra reports whether a term lies in an era that this member has not seen opened.
func (r *Replica) beginsEra(term uint64) bool { return ids.EraOf(term) > r.catalog.Era }

// restarting reports whether this member has entered such an era.
func (r *Replica) restarting() bool { return r.beginsEra(r.log.Term()) }

func (r *Replica) tickRestart() {
	// A restart that has committed an entry has either kept an unsettled change of members, or lost it. It needs
	// its own members to open its era, so its membership counts as updated already.
	if kept := r.catalog.Membership; r.catalog.Cluster != 0 && r.catalog.Restarting() && len(kept.Unsaved)+len(r.latest.Unsaved) > 0 {
		kept.Updated = r.catalog.Applied
		r.learnMembership(r.catalog.Cluster, kept)
	}
	//plant:kept-lost-era drop
	r.forgetLostEra()
	r.followIntoEra()
	switch {
	case r.life.Installing():
	case !r.life.InRaft():
		r.restartIfStuck()
	case r.Leading() || r.role.leader != nil && !r.restarting():
	//plant:replaced-voters cond = false
	case r.log.Idle() && r.log.Holds(r.latest.Since) && r.catalog.Applied.Revision < r.latest.Since.Revision:
		// Another member has said that this change is committed. Raft must count by it: the old members may have no majority left.
		commit := uint64(r.latest.Since.Revision)
		r.log.SetHard(&pb.HardState{Term: r.log.Hard().Term, Vote: r.log.Hard().Vote, Commit: &commit})
		r.log.Store(raftlog.Write{HardState: r.log.Hard()})
		r.startRaft()
	case r.restarting() && !r.keepsCopy():
		r.askForLaterLog()
	}
}

// restartIfStuck restarts the store if joining it stays impossible.
func (r *Replica) restartIfStuck() {
	// A leader that depends on an unhealthy member comes and goes, so such a leader does not start the wait afresh. Nor
	// does the leader of a restart, which can admit nobody until it has opened its era, and may fail before then.
	if len(r.peers.Committing()) > 0 && r.peers.HealthyMajority(peers.Proven) {
		r.start.stuck = stuck{}
		return
	}
	latest, doubt := r.config.Clocks.ForRestart(r.now)
	verdict := restart.Decide(r.factsOfEntry(doubt))
	if !verdict.Possible() {
		r.start.stuck.interrupt(r.now)
		return
	}
	r.start.stuck.since, r.start.stuck.until = cmp.Or(r.start.stuck.since, r.now), r.now
	if verdict == restart.Go {
		r.restart(latest)
	}
}

// stuck is the time for which a restart has been possible, and joining has not.
type stuck struct {
	since   clock.Instant // When the present stretch of such time began, or zero between stretches.
	until   clock.Instant // The last tick of the latest stretch.
	earlier time.Duration // The sum of the stretches before it, back to the last break of restart.AbsentWait.
}

func (s *stuck) interrupt(now clock.Instant) {
	if s.since != 0 {
		s.earlier += s.until.Sub(s.since)
		s.since = 0
	}
	if !s.until.Within(restart.AbsentWait, now) {
		s.earlier = 0
	}
}

// blank reports whether this member's disk is empty, or holds only an attempt to form another cluster than the one that
// it has heard of. Such a disk has none of that cluster's entries, so it must not help to restart it. The cluster's own
// earliest logs lack its name too. They end before the entry that formed it, which is Since until the members change.
func (r *Replica) blank() bool {
	last := r.log.LastSaved()
	if last == storage.Genesis {
		return true
	}
	//plant:attempt-is-disk value = false
	return r.catalog.Cluster != r.cluster && !r.precedesForming(last) && !r.log.Holds(r.latest.Since)
}

func (r *Replica) precedesForming(last ids.Position) bool {
	//plant:attempt-after-restart value = last.Before(r.latest.Updated)
	return r.latest.Changes == 0 && last.Before(r.latest.Since)
}

// forming reports whether every member on the command line is in reach, and none has heard of a cluster.
func (r *Replica) forming() bool {
	return r.cluster == 0 && r.peers.Every(func(p *peers.Peer) bool { return r.peers.Reachable(p) && p.Heartbeat.Peers != nil })
}

// restart enters Raft with this member's own disk, under the first term of a new era.
func (r *Replica) restart(latest stamp.Timestamp) {
	era := r.newEra(latest)
	r.start.era, r.start.room.hidesEra = era, r.grantingMajorityHasNewcomer()
	if r.catalog.Cluster != 0 {
		r.config.Log.Warn("no leader can be had without this member; restarting the store from its disks",
			"reachable", r.peers.Count(r.peers.Reachable), "members", len(r.peers.Members))
	}
	hard := &pb.HardState{Term: new(era.FirstTerm()), Commit: new(uint64(r.catalog.Applied.Revision))}
	if r.log.MatchesDisk() { // Only the term needs saving. Writing a large log again would take seconds.
		w := raftlog.Write{HardState: hard}
		r.enterRaftAfter(w, nil, func() { r.log.Store(w) })
		return
	}
	image := r.Image()
	image.HardState = hard
	r.install(image, r.catalog)
}

// worksWithoutLaterEra reports whether the store works in this member's era, and has no need of members that are in a
// later one. A member that comes late to a restart brings such an era, and entering it would only cost every server
// its lease again. The test rests on this member's own state, because just after a restart the heartbeats do not yet
// show any member as proven or healthy.
func (r *Replica) worksWithoutLaterEra() bool {
	return r.Serving() && r.CanCommit() && !r.needsNewcomers(func(p *peers.Peer) bool {
		return peers.InRaft(p) && ids.EraOf(p.Heartbeat.Term) == r.catalog.Era
	})
}

// restartIsUnneeded reports whether this member is in a restart, while a healthy majority commits entries in an
// earlier era. Or that majority has ended this very restart, and its leader does not hear this member, as when it is far away.
// Raft would then never bring it the entry that opened the era, but it can join.
func (r *Replica) restartIsUnneeded() bool {
	own := ids.EraOf(r.log.Term())
	unheard := r.restarting() && r.unheardByLeader()
	return slices.ContainsFunc(r.peers.All, func(p *peers.Peer) bool {
		era := ids.EraOf(p.Heartbeat.Term)
		withoutIt := era < own || era == own && unheard
		return withoutIt && r.peers.HealthyMajority(func(q *peers.Peer) bool {
			// This member's own heartbeat is a tick old, and may be from before it entered the new era.
			return q != r.peers.Self && q.Heartbeat.Proven && q.Heartbeat.CanCommit && ids.EraOf(q.Heartbeat.Term) == era
		})
	})
}

// unheardByLeader reports whether no member that can commit hears this one, or its leader has not heard it for a while. A brief
// break in that link is no ground to leave: the leader may be at fault, and the others would need this member to replace it.
func (r *Replica) unheardByLeader() bool {
	if leader := r.role.leader; leader != nil && leader != r.peers.Self && !leader.HearsSelf.Within(restart.AbsentWait, r.now) {
		return true
	}
	return !slices.ContainsFunc(r.peers.All, func(p *peers.Peer) bool { return p.Heartbeat.CanCommit && r.peers.LinkWorks(p, r.peers.Self) })
}

// needsNewcomers reports whether the store cannot commit, or has a healthy majority only by counting newcomers. A
// newcomer is a member for which in returns false.
func (r *Replica) needsNewcomers(in func(*peers.Peer) bool) bool {
	if !r.CanCommit() && len(r.peers.Committing()) == 0 {
		return true
	}
	return r.peers.HealthyMajority(peers.Anyone) && !r.peers.HealthyMajority(in)
}

// restartAwaited reports whether some member is waiting to begin a restart.
func (r *Replica) restartAwaited() bool {
	waiting := func(p *peers.Peer) bool { return r.peers.Reachable(p) && !p.Heartbeat.Proven }
	return r.peers.Count(waiting) > 0 && r.needsNewcomers(peers.Proven)
}

// electable reports whether a candidate whose log ends at last may lead in a term. Outside a restart, Raft's own rule is enough.
func (r *Replica) electable(term uint64, last ids.Position) bool {
	return !r.beginsEra(term) || restart.Decide(r.factsOfCandidate(term, last)) == restart.Go
}

// lacksLoggedMember reports whether this member's log adds a member, in an entry that may have been committed, and that member is missing.
func (r *Replica) lacksLoggedMember() bool {
	missing := func(address ids.Address) bool { p := r.peers.At(address); return p == nil || !r.peers.Connected(p) }
	return slices.ContainsFunc(slices.Concat(r.loggedMembers()...), missing)
}

// ownLog returns where this member's log ends, for comparison with others. A stale log is as good as none.
func (r *Replica) ownLog() ids.Position {
	if r.stale() {
		return storage.Genesis
	}
	return r.log.Last()
}

// holderOfLogAfter returns the other member with the latest log that this member could fetch, or nil if no such log goes beyond last.
func (r *Replica) holderOfLogAfter(last ids.Position) (holder *peers.Peer) {
	for _, p := range r.peers.All {
		//plant:slow-best-log term2 = $ && p.Heartbeat.InRaft && r.peers.Healthy(p)
		if r.credible(p) && r.peers.Connected(p) && last.Before(p.Heartbeat.Last) {
			holder, last = p, p.Heartbeat.Last
		}
	}
	return holder
}

// askForLaterLog fetches a later log whose holder does not win, because its disk is slow or it is no longer a member.
// A member leaves Raft to save that log, and drops any vote that it has yet to send. So it does not ask while an election is
// moving, which on slow disks takes longer.
func (r *Replica) askForLaterLog() {
	holder := r.holderOfLogAfter(r.ownLog())
	if holder != nil && !r.refuses(holder.Heartbeat.Last) && r.role.leader == nil && !r.role.quietSince.Within(handOverTurns*(electionTimeout+r.patience()), r.now) {
		r.join(holder, 0)
	}
}

// OpenEra returns the Restart command that opens a new era, or nil while a server of an earlier one may yet answer. A member stops
// granting when it enters the era, and each answer needs new grants from a majority. So once a majority has entered, no such
// server can answer, whatever lease it holds, and even if only lost entries knew of it. The majority must be of the last
// membership in the leader's log.
func (r *Replica) OpenEra() *catalog.Command {
	//plant:restart-unpolled cond = false
	if r.config.Clocks.IsRecounting(r.now) {
		return nil
	}
	era := ids.EraOf(r.catalog.Applied.Term)
	_, doubt := r.config.Clocks.ForRestart(r.now) // Nothing may have been issued within it: see package walltime.
	//plant:configured-members value = &r.latest
	members := &r.catalog.Membership
	released := 0
	for _, address := range members.Members {
		p := r.peers.At(address)
		if ids.EraOf(p.Heartbeat.Term) == era && walltime.Surely(p.Heartbeat.SinceGrantsEnded) >= doubt && r.agrees(p) {
			released++
		}
	}
	restart := &catalog.Restart{Waiver: r.hearsay.Waiver(r.catalog)}
	if r.catalog.Cluster == 0 {
		restart.Cluster, restart.Peers = ids.ClusterID(r.config.Rand.Uint64()|1), r.config.Peers
		restart.Version, restart.MilestoneKey = r.firstVersion(), r.config.MilestoneKey
	} else if !quorum.Of(len(members.Members)).ReachedBy(released) {
		return nil
	}
	return &catalog.Command{Restart: restart}
}
