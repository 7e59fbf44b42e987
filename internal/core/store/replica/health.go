package replica

import (
	"time"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/store/peers"
)

// patience is added to a silence that would cause an election. A leader's first commit takes two syncs in a row, so on slow disks
// haste could depose each leader before it has committed anything. The same goes for members that are short of CPU.
func (r *Replica) patience() time.Duration {
	return min(r.log.LastSaveTime(), time.Second) + r.peers.Starved()
}

// selfHealthy reports whether this member's disk keeps up, it has steady links with a majority, and it is no useless leader.
func (r *Replica) selfHealthy() bool {
	keepsUp := r.peers.KeepsUp(r.judgedSyncTime()) && !(r.Leading() && r.diskLags())
	return keepsUp && r.peers.LinkedWithMajority(r.patience()) && !r.leadsInVain()
}

// judgedSyncTime returns the time for a save that counts against this member. Where every majority has another slow disk, an
// election stops commits for several saves, and each disk is the slowest in turn. So a leader is then judged only by its present save.
func (r *Replica) judgedSyncTime() time.Duration {
	slow := func(p *peers.Peer) bool {
		return p != r.peers.Self && r.peers.Reachable(p) && p.Heartbeat.SyncTime >= peers.SlowSync
	}
	if r.Leading() && len(r.peers.Members)-r.peers.Count(slow) < r.peers.Majority() {
		return r.log.PresentSaveTime(r.now)
	}
	return r.log.SyncTime(r.now)
}

// diskLags reports whether a majority's disks are far quicker than this member's. It then makes a poor leader, but a sound follower.
func (r *Replica) diskLags() bool { return r.peers.Lags(r.log.LastingDelay()) }

// leadsInVain reports whether this member leads and commits nothing, though the disks of a majority without it could save
// its entries. Its heartbeats may pass where its entries do not, so its links can look steady for a long time.
// A member that needs the whole log does not count: that may be slow to arrive, and each new leader would begin again.
func (r *Replica) leadsInVain() bool {
	saves := func(p *peers.Peer) bool {
		return p != r.peers.Self && r.peers.Reachable(p) && p.Heartbeat.SyncTime < peers.StallLimit/2 && r.log.Holds(p.Heartbeat.Committed)
	}
	//plant:stuck-job-leads drop term2.term3
	return r.Leading() && (r.stalled() || r.keepsGroupsVacant() || r.jobIsStuck()) && r.peers.Count(saves) >= r.peers.Majority()
}

// keepsGroupsVacant reports whether groups wait for a primary, and a commit is well overdue. Their tenants have already spent
// much of the 10 s, so the leader gets less time. A commit takes up to two syncs and two round trips.
func (r *Replica) keepsGroupsVacant() bool {
	commit := 2 * (r.peers.VotersSyncTime() + r.peers.Distance())
	return !r.role.progress.Within(max(peers.StallLimit/2, 2*commit), r.now) && r.catalog.Absentees() > 0
}

// Ailing reports whether this member's clients would be better off with another. It is barred from leading, or it cannot
// save and a proven member has applied more, so that its own routes may be out of date.
func (r *Replica) Ailing() bool {
	ahead := func(p *peers.Peer) bool {
		return p != r.peers.Self && r.peers.Voter(p) && r.ServedCatalog().Applied.Before(p.Heartbeat.Committed)
	}
	cannotSave := r.saveIsStuck() || r.IsProvisional()
	return r.barredFromLeading(r.peers.Self) || cannotSave && r.peers.Count(ahead) > 0
}

// barredFromLeading reports whether p is unhealthy, and a healthy majority could elect one of its own instead. The
// others then ignore p's Raft heartbeats, appends and calls for votes. Unlike a transfer of leadership, this
// needs no successor to be named and no message to reach p.
func (r *Replica) barredFromLeading(p *peers.Peer) bool {
	// A message can overtake the heartbeat that ends a brief stall, and to ignore it can cost an election.
	fit := p.Heartbeat.Healthy || r.commitsFromAfar(p)
	if fit && p.Heard.Within(peers.DirectTimeout+r.peers.Distance()/2+r.patience(), r.now) || !r.peers.HealthyMajority(peers.InRaft) {
		return false
	}
	return r.peers.Count(func(q *peers.Peer) bool {
		return r.peers.Healthy(q) && peers.InRaft(q) && r.electable(r.log.Term(), q.Heartbeat.Last)
	}) > 0
}

// commitsFromAfar reports whether only p's links are poor, p commits all the same, and every majority is far away.
// An election would then take seconds. With jitter, each member's links look poor in turn, so it would gain nothing.
// Links that stay poor are not borne, and nor are any while a failover waits.
func (r *Replica) commitsFromAfar(p *peers.Peer) bool {
	commits := p.Heartbeat.CanCommit && p.Heartbeat.SyncTime < peers.SlowSync
	return r.peers.Far() && commits && p.WasWell.Within(2*peers.StallLimit, r.now) && !r.FailoverWaits()
}

// stalled reports whether entries have been waiting in this member's log for peers.StallLimit, with none applied.
// An entry takes two round trips, which do not count. Nor does the time that a large one takes to cross a link, up to peers.TransferLimit.
func (r *Replica) stalled() bool {
	since := min(max(r.role.progress, r.role.transferred), r.role.progress.Add(peers.TransferLimit))
	return !since.Within(peers.StallLimit+2*r.raftDistance(), r.now)
}

// hung reports whether this member is stalled by its own disk. A hung leader sends no Raft messages,
// so that it is replaced even when the other members are not healthy enough to bar it from leading. It bears a little
// more if the voters' disks are slow too, since an election would then take longer than its save.
func (r *Replica) hung() bool {
	return r.stalled() && r.judgedSyncTime() >= peers.StallLimit+min(r.peers.VotersSyncTime(), peers.StallLimit/3)
}

// CanCommit reports whether this member can get entries committed. A leader needs to reach a majority that
// takes part in Raft, and has not gone on to a later era. A follower needs a path to the leader, and also the leader's own report that it can
// commit, because the follower's stall timer starts afresh each time that it finds the leader again.
func (r *Replica) CanCommit() bool {
	switch leader := r.role.leader; {
	case leader == nil || r.stalled():
		return false
	case leader == r.peers.Self:
		era := ids.EraOf(r.log.Term())
		return r.peers.Count(func(p *peers.Peer) bool {
			return r.peers.Reachable(p) && peers.InRaft(p) && ids.EraOf(p.Heartbeat.Term) <= era
		}) >= r.peers.Majority()
	default:
		return leader.Heartbeat.CanCommit && (r.peers.NextHop(leader) != nil || r.peers.ProbesAreLate(leader))
	}
}
