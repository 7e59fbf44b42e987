package store

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/stamp"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/raftlog"
)

// Raft assumes that a disk never forgets, and an old disk looks like any other.
// So every start is unproven, stays out of Raft, and has two ways in.
//
// Admission. The others, without this member, commit its random nonce; then one
// of them sends its own log, which replaces ours. Whatever an earlier life of
// ours acknowledged lies before the nonce, so nothing is forgotten; whoever it
// voted for has won already, or lacks the nonce and cannot win. What our disk
// held, old, torn or nothing, plays no part.
//
// Restart. If no leader can be had without us, we go in with the disk we have,
// under a term in a new era. The term spreads to all who hear us. A catalog in a
// new era accepts nothing until its Restart entry has made up for lost writes.
// Forming a cluster is a restart in which every member is empty.

const (
	joinInterval = 200 * time.Millisecond
	// admitPerByte is about twice the time that it takes to encode, send, load and save one byte of a snapshot.
	admitPerByte = 100 * time.Nanosecond

	// eraGrain is the time that one era stands for. Members that go in one after another each take the
	// next, so it must be short, or eras would outrun the clock and a lost one could be used again.
	eraGrain = 10 * stamp.Millisecond

	// witnessWait gives servers time to report what they have seen committed.
	witnessWait = 500 * time.Millisecond
	// absentWait is how long a majority waits for the other members, or for an election without us.
	// It must also exceed catalog.ClockSkew, or a second restart could end below the first.
	absentWait = 2 * time.Second
	// bestLogWait is how long a restart holds out for the best log that it can see.
	bestLogWait = 1500 * time.Millisecond
)

// start is this member's way from starting to being proven.
type start struct {
	nonce  ids.Nonce
	proven bool

	joined     clock.Instant
	joins      int
	installing bool

	stuckSince clock.Instant // Since when a restart has been possible, and admission has not.
	era        ids.Era       // Of the restart that we went in with, if we did.
	eraSince   clock.Instant

	witnessed ids.Position // The latest entry that anyone has reported committed.
	warned    clock.Instant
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

func (m *Member) witness(committed ids.Position) {
	m.start.witnessed = ids.Later(m.start.witnessed, committed)
}

func (m *Member) checkProven() {
	admitted := m.catalog.Boots[m.self.address] == m.start.nonce
	restarted := m.start.era != 0 && m.catalog.Era >= m.start.era
	if !m.start.proven && (admitted || restarted) {
		m.start.proven = true
		m.config.Log.Info("this member is proven", "revision", m.catalog.Applied.Revision)
	}
}

func (m *Member) tickRejoin() {
	if m.node != nil && m.needless() {
		m.withdraw()
	}
	if m.node != nil || m.start.installing {
		return
	}
	led := m.ledPeers()
	if len(led) > 0 {
		m.join(led[m.start.joins%len(led)], m.start.nonce)
	}
	// A leader that depends on an unhealthy member comes and goes, so it does not start the wait afresh.
	switch wait, possible := m.restartWait(); {
	case !possible || len(led) > 0 && m.healthyMajority(inRaft):
		m.start.stuckSince = 0
	case m.start.stuckSince == 0:
		m.start.stuckSince = m.now
	case m.now.Sub(m.start.stuckSince) >= wait && m.needsNewcomers(inRaft) && m.latestTime() != 0:
		m.restart()
	}
}

// needsNewcomers reports whether the store has no leader, or has a healthy majority only with members that are not in yet.
func (m *Member) needsNewcomers(in func(*peer) bool) bool {
	return !m.led() && len(m.ledPeers()) == 0 || m.healthyMajority(anyone) && !m.healthyMajority(in)
}

// ledPeers returns the other members that could have a newcomer admitted.
func (m *Member) ledPeers() (led []*peer) {
	for _, p := range m.peers {
		if p != m.self && m.reachable(p) && p.heartbeat.CanCommit {
			led = append(led, p)
		}
	}
	return led
}

// putsOffRestart reports whether a member is waiting to restart the store, and a new grant would outlast
// that wait. Only a long lease does; if a leader is found after all, the old grants have carried it so far.
func (m *Member) putsOffRestart(length time.Duration) bool {
	waiting := func(p *peer) bool { return m.reachable(p) && !p.heartbeat.Proven }
	return length > absentWait && m.count(waiting) > 0 && m.needsNewcomers(proven)
}

func (m *Member) join(p *peer, nonce ids.Nonce) {
	if m.start.joined.TryReset(joinInterval, m.now) {
		m.start.joins++
		m.sendPeer(p, &msg.Message{Join: &msg.Join{Nonce: nonce}})
	}
}

// joined answers a Join. A newcomer repeats its Join while a large log is on its way, and
// grants wait while a log is encoded, so a repeat is ignored until the log must have been lost.
func (m *Member) joined(p *peer, join *msg.Join) {
	onItsWay := p.admittedAt.Within(time.Duration(m.catalog.ApproximateBytes())*admitPerByte, m.now)
	switch {
	case m.node == nil:
	case join.Nonce == 0:
		if m.Leading() && !onItsWay && m.savedTerm() == m.log.hard.GetTerm() {
			m.admit(p)
		}
	case m.catalog.Boots[p.address] == join.Nonce:
		if !onItsWay {
			m.admit(p)
		}
	case m.serving():
		p.joining = join.Nonce
		m.forward(&catalog.Command{Boot: &catalog.Boot{Member: p.address, Nonce: join.Nonce}})
	}
}

// admitBooted sends a newcomer the log if it asked this member. If it did not, the member that it asked is sending one now.
func (m *Member) admitBooted(boot *catalog.Boot) {
	p := m.peerAt(boot.Member)
	if p == nil || m.catalog.Boots[p.address] != boot.Nonce {
		return
	}
	p.admittedAt = m.now
	if p.joining == boot.Nonce {
		p.joining = 0
		m.admit(p)
	}
}

func (m *Member) admit(p *peer) {
	image := m.image()
	image.HardState.Vote = nil // Ours, not the newcomer's.
	p.admittedAt = m.now
	m.sendPeer(p, &msg.Message{JoinReply: raftlog.Encode(raftlog.Write(image))})
}

func (m *Member) admitted(from *peer, data []byte) {
	if m.start.installing {
		return
	}
	var c *catalog.Catalog
	image, _, err := raftlog.Decode(data)
	if err == nil && m.node != nil && !m.fromLaterEra(image) {
		return // A needless copy, which could take seconds to load.
	}
	if err == nil {
		c, err = Replay(image)
	}
	if err != nil {
		if m.start.warned.TryReset(5*time.Second, m.now) {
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
		m.config.Log.Info("admitted by the other members", "through", from.address, "revision", c.Applied.Revision)
	default:
		return
	}
	m.install(image, c)
}

// fromLaterEra reports whether another member's log must replace the one that we take part in Raft with.
func (m *Member) fromLaterEra(image raftlog.Image) bool {
	return image.HardState.GetTerm() >= m.log.hard.GetTerm() && ids.EraOf(lastOf(image).Term) > ids.EraOf(m.log.last.Term)
}

// install replaces the log and its catalog, and takes part in Raft once the new log is saved.
func (m *Member) install(image raftlog.Image, c *catalog.Catalog) {
	m.node, m.role, m.start.installing = nil, role{}, true
	m.log.enqueue(new(raftlog.Write(image)), func() {
		m.start.installing = false
		m.load(image, c)
		m.startRaft()
	})
}

// restartWait reports whether a restart can go ahead with our disk, and after how long.
func (m *Member) restartWait() (wait time.Duration, possible bool) {
	if m.time() == 0 {
		return 0, false
	}
	if m.all(func(p *peer) bool { return m.reachable(p) && p.cluster == 0 }) {
		return 0, true
	}
	everyone := m.all(m.reachable)
	disks := m.count(func(p *peer) bool { return m.reachable(p) && p.heartbeat.Last != genesis })
	// Disks from before the cluster formed would form another, so they too must wait for everyone.
	formed := m.count(func(p *peer) bool { return m.reachable(p) && p.cluster != 0 }) > 0
	possible = m.log.last != genesis && disks >= m.majority() && (everyone || formed && !m.config.Strict)
	if everyone && m.count(m.voter) < m.majority() {
		return witnessWait, possible
	}
	return absentWait, possible
}

func (m *Member) restart() {
	// Lost entries may have had terms that nobody here has seen. The clock is above those too.
	era := ids.Era(m.latestTime() / eraGrain)
	for _, p := range m.peers {
		era = max(era, ids.EraOf(p.heartbeat.Term)+1)
	}
	m.start.era, m.start.eraSince = era, m.now
	if m.catalog.Cluster != 0 {
		m.config.Log.Warn("no leader can be had without this member; restarting the store from its disks",
			"reachable", m.count(m.reachable), "members", len(m.peers))
	}
	image := m.image()
	image.HardState.Term, image.HardState.Vote = new(era.FirstTerm()), nil
	m.install(image, m.catalog)
}

// manages reports whether the store works in our era, and has no need of members that are in a later one. Such
// an era, which a straggler brings from the same restart, would only cost every server its lease again. This goes
// by what we know ourselves: just after a restart, Heartbeats do not yet show anyone as proven, or as healthy.
func (m *Member) manages() bool {
	return m.serving() && m.led() && !m.needsNewcomers(func(p *peer) bool {
		return inRaft(p) && ids.EraOf(p.heartbeat.Term) == m.catalog.Era
	})
}

// needless reports whether we are in a restart that has come to nothing, while a healthy majority commits entries in an earlier era.
func (m *Member) needless() bool {
	return slices.ContainsFunc(m.peers, func(p *peer) bool {
		era := ids.EraOf(p.heartbeat.Term)
		return era < ids.EraOf(m.log.hard.GetTerm()) && m.healthyMajority(func(q *peer) bool {
			// Our own Heartbeat is a tick old, and may be from before we entered this era.
			return q != m.self && q.heartbeat.Proven && q.heartbeat.CanCommit && ids.EraOf(q.heartbeat.Term) == era
		})
	})
}

// withdraw leaves Raft, and with it our era.
// We may have voted, so this counts as a new start, which needs a nonce of its own.
func (m *Member) withdraw() {
	m.config.Log.Info("the store has managed without this member; waiting to be admitted instead")
	m.node, m.role = nil, role{}
	m.start = start{nonce: m.newNonce(), witnessed: m.start.witnessed}
}

func (m *Member) newNonce() ids.Nonce { return ids.Nonce(m.config.Rand.Uint64() | 1) }

// electable reports whether a candidate's log may lead in a term. Raft's own rule
// is enough except in a restart, where a majority of disks may not be.
func (m *Member) electable(term uint64, last ids.Position) bool {
	if ids.EraOf(term) <= m.catalog.Era {
		return true
	}
	if last.Before(m.start.witnessed) {
		if m.start.warned.TryReset(5*time.Second, m.now) {
			m.config.Log.Warn("a log lacks entries that were committed; waiting for a member that has them",
				"has", last.Revision, "committed", m.start.witnessed.Revision)
		}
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

func (m *Member) noLogAfter(last ids.Position) bool {
	return m.count(func(p *peer) bool { return m.reachable(p) && last.Before(p.heartbeat.Last) }) == 0
}
