package store

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/raftlog"
)

// Raft assumes that a disk never forgets, but a disk restored from an old copy looks like any other. So a member
// starts unproven and stays out of Raft. It becomes proven in one of two ways.
//
// Joining. The other members, without this one, commit its random nonce. Then one of them sends its own log, which
// replaces this member's. Every entry that this member acknowledged before it started lies before the nonce, so
// nothing is forgotten. Any candidate that it voted for has either won already, or lacks the nonce and cannot win.
// What this member's disk held, whether old, torn or nothing, plays no part.
//
// Restart. If no leader can be elected without this member, it enters Raft with the disk that it has, under a term in
// a new era. The term spreads to every member that hears it. A catalog in a new era accepts nothing until its Restart
// entry has made up for lost writes. Forming a cluster is a restart in which every member's disk is empty.

const (
	joinInterval = 200 * time.Millisecond
	warnInterval = 5 * time.Second
	// logTransitPerByte is about twice the time that it takes to encode, send, load and save one byte of a snapshot.
	logTransitPerByte = 100 * time.Nanosecond

	// eraGrain is the span of wall-clock time that one era number stands for. Members that restart one after another
	// each take the next number. The span must be short, or era numbers would outrun the clock, and the number of a
	// lost era could be used again.
	eraGrain = 10 * stamp.Millisecond

	// commitReportWait gives servers time to report what they have seen committed.
	commitReportWait = 500 * time.Millisecond
	// absentWait is how long a majority waits before a restart, for the missing members or for an election that needs
	// no unproven member. It must also exceed catalog.ClockSkew, or a second restart could set lower floors than the
	// first.
	absentWait = 2 * time.Second
	// bestLogWait is how long members in a restart refuse to elect a candidate while a reachable member has a later
	// log.
	bestLogWait = 1500 * time.Millisecond
)

// start is this member's progress from starting to being proven.
type start struct {
	nonce  ids.Nonce
	proven bool

	joined     clock.Instant // When this member last sent a Join.
	joins      int           // How many Joins it has sent, so that it asks the other members in turn.
	installing bool          // A replacement log, or the term of a restart, is being saved.

	stuckSince clock.Instant // Since when a restart has been possible, and joining has not.
	era        ids.Era       // The era of the restart that this member began, or zero if it began none.
	eraSince   clock.Instant // When it began that restart.

	knownCommitted ids.Position  // The latest entry that anyone has reported committed.
	warned         clock.Instant // When a problem with a log was last logged.
	explained      clock.Instant // When warnIfWaiting last logged.
}

var genesis = ids.Position{Term: 1, Revision: 1}

// genesis returns the log that stands for an empty disk.
func (m *Member) genesis() raftlog.Image {
	c := catalog.New()
	c.Applied = genesis
	return raftlog.Image{
		Snapshot:  m.snapshotOf(c),
		HardState: &pb.HardState{Term: new(genesis.Term), Commit: new(uint64(genesis.Revision))},
	}
}

// noteCommitted records that a server or member has seen an entry committed. No restart may elect a log that lacks it.
func (m *Member) noteCommitted(committed ids.Position) {
	m.start.knownCommitted = ids.Later(m.start.knownCommitted, committed)
}

// updateProven marks this member proven once the catalog shows its nonce, or the restart that it began.
func (m *Member) updateProven() {
	joined := m.catalog.Boots[m.self.address] == m.start.nonce
	restarted := m.start.era != 0 && m.catalog.Era >= m.start.era
	if !m.start.proven && (joined || restarted) {
		m.start.proven = true
		m.updatePeers()
		m.config.Log.Info("this member is proven", "revision", m.catalog.Applied.Revision)
	}
}

// tickRejoin runs while this member is outside Raft. It asks to join, and restarts the store if joining stays
// impossible.
func (m *Member) tickRejoin() {
	if m.node != nil && (m.Outsider() || m.restartIsUnneeded()) {
		m.withdraw()
	}
	if m.node != nil || m.start.installing {
		return
	}
	m.warnIfWaiting()
	if m.Outsider() {
		m.start.stuckSince = 0
		return
	}
	committing := m.committingPeers()
	if len(committing) > 0 {
		m.join(committing[m.start.joins%len(committing)], m.start.nonce)
	}
	// A leader that depends on an unhealthy member comes and goes, so such a leader does not start the wait afresh.
	wait, possible := m.restartWait()
	switch {
	case !possible || len(committing) > 0 && m.healthyMajority(inRaft):
		m.start.stuckSince = 0
	case m.start.stuckSince == 0:
		m.start.stuckSince = m.now
	case m.now.Sub(m.start.stuckSince) >= wait && m.needsNewcomers(inRaft) && m.latestTime() != 0:
		m.restart()
	}
}

// warnIfWaiting logs now and then what a member that is outside Raft waits for.
func (m *Member) warnIfWaiting() {
	if m.start.explained == 0 && !m.Outsider() {
		m.start.explained = m.now // An ordinary start takes a moment, and needs no explanation.
	}
	if m.start.explained.TryReset(warnInterval, m.now) {
		m.config.Log.Warn("not taking part in the store", "why", m.Ready())
	}
}

// needsNewcomers reports whether the store cannot commit, or has a healthy majority only by counting newcomers. A
// newcomer is a member for which in returns false.
func (m *Member) needsNewcomers(in func(*peer) bool) bool {
	return !m.canCommit() && len(m.committingPeers()) == 0 || m.healthyMajority(anyone) && !m.healthyMajority(in)
}

// committingPeers returns the other members that could get a joining member's nonce committed. Those that this member
// hears directly come first, because the others would send their whole log by a detour.
func (m *Member) committingPeers() (found []*peer) {
	for _, direct := range []bool{true, false} {
		for _, p := range m.peers {
			if p != m.self && m.reachable(p) && p.heartbeat.CanCommit && m.heardDirectly(p) == direct {
				found = append(found, p)
			}
		}
	}
	return found
}

// restartAwaited reports whether some member is waiting to begin a restart.
func (m *Member) restartAwaited() bool {
	waiting := func(p *peer) bool { return m.reachable(p) && !p.heartbeat.Proven }
	return m.count(waiting) > 0 && m.needsNewcomers(proven)
}

func (m *Member) join(p *peer, nonce ids.Nonce) {
	if m.start.joined.TryReset(joinInterval, m.now) {
		m.start.joins++
		m.sendPeer(p, &msg.Message{Join: &msg.Join{Nonce: nonce}})
	}
}

// handleJoin gets a joining member's nonce committed, or sends it the log. The joining member repeats its Join while a
// large log is on its way, and all other events wait while a log is encoded. So a repeat is ignored until the log must have been
// lost.
func (m *Member) handleJoin(p *peer, join *msg.Join) {
	onItsWay := p.logSentAt.Within(time.Duration(m.catalog.ApproximateBytes())*logTransitPerByte, m.now)
	switch {
	case m.node == nil:
	case join.Nonce == 0:
		if m.Leading() && !onItsWay && m.savedTerm() == m.log.hard.GetTerm() {
			m.sendLog(p)
		}
	case m.catalog.Boots[p.address] == join.Nonce:
		if !onItsWay {
			m.sendLog(p)
		}
	case m.serving():
		p.joining = join.Nonce
		m.forward(&catalog.Command{Boot: &catalog.Boot{Member: p.address, Nonce: join.Nonce}})
	}
}

// applyBoot acts on a joining member's nonce being committed. The member that received the Join sends its log. The
// other members only note that a log is on its way.
func (m *Member) applyBoot(boot *catalog.Boot) {
	p := m.peerAt(boot.Member)
	if p == nil || m.catalog.Boots[p.address] != boot.Nonce {
		return
	}
	p.logSentAt = m.now
	if p.joining == boot.Nonce {
		p.joining = 0
		m.sendLog(p)
	}
}

func (m *Member) sendLog(p *peer) {
	image := m.image()
	image.HardState.Vote = nil // The vote is this member's, and must not become the receiver's.
	p.logSentAt = m.now
	m.sendPeer(p, &msg.Message{JoinReply: raftlog.Encode(raftlog.Write(image))})
}

// handleJoinReply installs another member's log, if it holds this member's nonce or comes from a later era.
func (m *Member) handleJoinReply(from *peer, data []byte) {
	if m.start.installing {
		return
	}
	var c *catalog.Catalog
	image, _, err := raftlog.Decode(data)
	if err == nil && m.node != nil && !m.fromLaterEra(image) {
		return // This member does not need the log, which could take seconds to load.
	}
	if err == nil {
		c, err = Replay(image)
	}
	if err != nil {
		m.stopIfTooNew(err)
		if m.start.warned.TryReset(warnInterval, m.now) {
			m.config.Log.Error("cannot read the log that another member sent", "member", from.address, "reason", err)
		}
		return
	}
	switch {
	case m.node != nil:
		if image.HardState.GetTerm() == m.log.hard.GetTerm() {
			image.HardState.Vote = m.log.hard.Vote
		}
	case c.Boots[m.self.address] == m.start.nonce:
		m.config.Log.Info("joined the other members", "through", from.address, "revision", c.Applied.Revision)
	default:
		return
	}
	m.install(image, c)
}

// fromLaterEra reports whether another member's log is from a later era, and so must replace this member's.
func (m *Member) fromLaterEra(image raftlog.Image) bool {
	return image.HardState.GetTerm() >= m.log.hard.GetTerm() && ids.EraOf(lastOf(image).Term) > ids.EraOf(m.log.last.Term)
}

// install replaces the log and its catalog, and takes part in Raft once the new log is saved.
func (m *Member) install(image raftlog.Image, c *catalog.Catalog) {
	m.enterRaftAfter(raftlog.Write(image), func() { m.load(image, c) })
}

// enterRaftAfter saves a write, calls saved, and then takes part in Raft afresh.
func (m *Member) enterRaftAfter(w raftlog.Write, saved func()) {
	m.node, m.role, m.start.installing = nil, role{}, true
	m.log.enqueue(&w, func() {
		m.start.installing = false
		saved()
		m.startRaft()
	})
}

// restartWait reports whether a restart can go ahead with this member's disk, and how long to wait first.
func (m *Member) restartWait() (wait time.Duration, possible bool) {
	if m.time() == 0 || !m.latest.Has(m.self.address) {
		return 0, false
	}
	if m.all(func(p *peer) bool { return m.reachable(p) && p.cluster == 0 }) {
		return 0, m.mayForm()
	}
	everyone := m.all(m.reachable)
	disks := m.count(func(p *peer) bool { return m.reachable(p) && p.heartbeat.Last != genesis })
	// Disks from before the cluster formed would form a second cluster, so they wait for every member, as in strict
	// mode.
	formed := m.count(func(p *peer) bool { return m.reachable(p) && p.cluster != 0 }) > 0
	possible = m.log.last != genesis && disks >= m.majority() && (everyone || formed && !m.config.Strict)
	if everyone && m.count(m.voter) < m.majority() {
		return commitReportWait, possible
	}
	return absentWait, possible
}

// mayForm reports whether this member's command line describes a new cluster, and not a newcomer to one.
func (m *Member) mayForm() bool {
	return slices.Equal(m.latest.Members, m.config.Peers) && (len(m.members) == 3 || len(m.members) == 5)
}

// restart enters Raft with this member's own disk, under the first term of a new era.
func (m *Member) restart() {
	// Lost entries may have had terms that no reachable member has seen. An era taken from the clock is above those
	// terms too.
	era := ids.Era(m.latestTime() / eraGrain)
	for _, p := range m.peers {
		era = max(era, ids.EraOf(p.heartbeat.Term)+1)
	}
	m.start.era, m.start.eraSince = era, m.now
	if m.catalog.Cluster != 0 {
		m.config.Log.Warn("no leader can be had without this member; restarting the store from its disks",
			"reachable", m.count(m.reachable), "members", len(m.members))
	}
	commit := m.commitForRestart()
	hard := &pb.HardState{Term: new(era.FirstTerm()), Commit: new(uint64(commit))}
	if m.log.matchesDisk() && commit == m.catalog.Applied.Revision { // Only the term needs saving. Writing a large log again would take seconds.
		w := raftlog.Write{HardState: hard}
		m.enterRaftAfter(w, func() { m.log.store(w) })
		return
	}
	image := m.image()
	image.HardState = hard
	c := m.catalog
	if commit != c.Applied.Revision {
		c = assert.Must(Replay(image))
	}
	m.install(image, c)
}

// commitForRestart returns how far this member knows its log to be committed. If another process has told it of a change
// of members that its log holds, it can count votes by the new members at once. The old ones may have no majority left.
func (m *Member) commitForRestart() ids.Revision {
	change := m.latest.Since
	if term, err := m.log.storage.Term(uint64(change.Revision)); err == nil && term == change.Term && m.latest.Changes > 0 {
		return max(m.catalog.Applied.Revision, change.Revision)
	}
	return m.catalog.Applied.Revision
}

// worksWithoutLaterEra reports whether the store works in this member's era, and has no need of members that are in a
// later one. A member that comes late to a restart brings such an era, and entering it would only cost every server
// its lease again. The test rests on this member's own state, because just after a restart the heartbeats do not yet
// show any member as proven or healthy.
func (m *Member) worksWithoutLaterEra() bool {
	return m.serving() && m.canCommit() && !m.needsNewcomers(func(p *peer) bool {
		return inRaft(p) && ids.EraOf(p.heartbeat.Term) == m.catalog.Era
	})
}

// restartIsUnneeded reports whether this member is in a restart, while a healthy majority commits entries in an
// earlier era.
func (m *Member) restartIsUnneeded() bool {
	return slices.ContainsFunc(m.peers, func(p *peer) bool {
		era := ids.EraOf(p.heartbeat.Term)
		return era < ids.EraOf(m.log.hard.GetTerm()) && m.healthyMajority(func(q *peer) bool {
			// This member's own heartbeat is a tick old, and may be from before it entered the new era.
			return q != m.self && q.heartbeat.Proven && q.heartbeat.CanCommit && ids.EraOf(q.heartbeat.Term) == era
		})
	})
}

// withdraw leaves Raft, because this member has been removed or its restart is not needed. The member may have voted,
// so it counts as having started again, and needs a new nonce.
func (m *Member) withdraw() {
	m.config.Log.Info("the store works without this member", "removed", m.Outsider())
	m.node, m.role = nil, role{}
	m.start = start{nonce: m.newNonce(), knownCommitted: m.start.knownCommitted}
	m.updatePeers()
}

func (m *Member) newNonce() ids.Nonce { return ids.Nonce(m.config.Rand.Uint64() | 1) }

// electable reports whether a candidate whose log ends at last may lead in a term. Raft's own rule is enough except in
// a restart, where even a majority of disks may lack committed entries.
func (m *Member) electable(term uint64, last ids.Position) bool {
	if ids.EraOf(term) <= m.catalog.Era {
		return true
	}
	if last.Before(m.start.knownCommitted) {
		return false
	}
	if m.config.Strict {
		return m.all(m.reachable) && m.noLogAfter(last)
	}
	better := func(p *peer) bool {
		return m.reachable(p) && last.Before(p.heartbeat.Last) && (m.healthy(p) || !m.healthyMajority(inRaft))
	}
	return !m.start.eraSince.Within(bestLogWait, m.now) || m.count(better) == 0
}

// warnIfLogIncomplete tells the operator when a restart cannot elect a candidate because its log lacks committed entries.
func (m *Member) warnIfLogIncomplete(term uint64, last ids.Position) {
	if ids.EraOf(term) <= m.catalog.Era || !last.Before(m.start.knownCommitted) {
		return
	}
	if m.start.warned.TryReset(warnInterval, m.now) {
		m.config.Log.Warn("a log lacks entries that were committed; waiting for a member that has them",
			"has", last.Revision, "committed", m.start.knownCommitted.Revision)
	}
}

func (m *Member) noLogAfter(last ids.Position) bool {
	return m.count(func(p *peer) bool { return m.reachable(p) && last.Before(p.heartbeat.Last) }) == 0
}
