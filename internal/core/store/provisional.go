package store

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/raftlog"
	"github.com/ledgerline/tso/internal/core/store/peers"
	"github.com/ledgerline/tso/internal/core/store/storage"
)

// While disks are full, a member that starts can neither join nor restart the store. If it then did nothing, the start of a
// second member would leave too few to grant leases. So such a member catches up in memory alone, and becomes
// provisional: it grants leases, answers other members' reads, and gives clients routes and the dismissed keys, much as a
// proven member with a full disk does. It stays out of Raft, releases no server, and calls no tenant unknown.
//
// It must not grant to a server that it released before it started. Two rules see to that, since either source may have forgotten:
//
//   - It asks a majority of the other members what they have saved and applied, and grants only to the servers that are live
//     after the last entry that any has applied. A provisional member answers with what it was told, since its disk may be old.
//   - It grants to no server that its own log dismisses, whether or not that entry is committed. The others may include one that
//     was restored from a snapshot of its memory.
//
// A proven member whose disk is full applies nothing, so it knows no server that registers later. It withdraws, which counts as a
// start, and becomes provisional by the same rules.
//
// A server counts these grants as it does those of any member that has started: only after a round that did without them.
// spec/provisional.pml models the rules.

// provisional is a starting member's progress toward that state.
type provisional struct {
	token   uint64                        // Of its read.
	asked   clock.Instant                 // When it last sent that.
	replies map[ids.Address]msg.ReadReply // From the other members.
	learned msg.ReadReply                 // The furthest of a majority's replies and its own. Zero until there is a majority.

	catalog *catalog.Catalog // What it has caught up with, and grants from. Nil until then.
}

// isProvisional reports whether this member grants leases though it is not serving. Its heartbeats must not show it in a later era
// while it does, since a restart counts on the grants of such a member having stopped.
func (m *Member) isProvisional() bool {
	p := &m.start.provisional
	return p.catalog != nil && m.failure == nil && p.catalog.Membership.Updated == m.latest.Updated && ids.EraOf(m.announcedTerm()) <= ids.EraOf(p.learned.Saved.Term)
}

// mayBecomeProvisional reports whether only full disks keep this member from serving. One that is proven, and has left Raft to
// save the log of a later era, need not withdraw first.
func (m *Member) mayBecomeProvisional() bool {
	starting := (!m.life.IsProven() || m.life.Installing() && m.saveIsStuck() && !m.serving()) && !m.life.InRaft() && m.latest.Has(m.peers.Self.Address)
	return starting && m.cluster != 0 && !m.blank() && !m.stale() && (m.life.Installing() && m.saveIsStuck() || m.restartIsPutOff())
}

// fullAfter is how long a save must be stuck before the disk is taken for full, and not for slow.
const fullAfter = 4 * time.Second

// isLeftBehind reports whether this member's disk keeps it from granting to a server, and the others can spare it while it withdraws.
// They must be a majority that commits, since it will need them to commit its new nonce and to answer its read. Each must also hear as
// many servers as it does, since one that they miss needs its grants. A disk that is only slow will catch up, so the wait grows
// with the time of the last save. It grows only so far, since that save may have waited hours for room.
func (m *Member) isLeftBehind() bool {
	commits := func(p *peers.Peer) bool {
		return p != m.peers.Self && m.peers.Voter(p) && m.peers.Connected(p) && p.Heartbeat.CanCommit && !p.Heartbeat.DiskInDoubt && p.Heartbeat.ServersHeard >= m.servers().ServersToCover()
	}
	return m.life.IsProven() && m.saveIsStuck() && m.log.SavingFor(fullAfter+2*min(m.log.LastSaveTime(), fullAfter), m.now) &&
		m.servers().HearsServerMissingFrom(m.catalog) && m.peers.Count(commits) >= m.peers.Majority()
}

// secondedSuspects returns the servers that another member which matches suspects, and that this one does not find ready either.
// Its catalog is too old for a judgement of its own, but a dismissal may need its word. No lease depends on a suspicion.
func (m *Member) secondedSuspects(match func(*peers.Peer) bool) []ids.Incarnation {
	return slices.DeleteFunc(m.peers.Suspects(match), m.detector.At(m.now, m.servedCatalog()).IsReady)
}

// unknownSuspects returns the suspects that a serving member seconds because they registered after its save got stuck. It heeds
// only members that can save, or two with full disks would keep each other's suspicion alive.
func (m *Member) unknownSuspects() []ids.Incarnation {
	if !m.saveIsStuck() {
		return nil
	}
	saves := func(p *peers.Peer) bool { return !p.Heartbeat.Provisional && !p.Heartbeat.DiskInDoubt }
	return slices.DeleteFunc(m.secondedSuspects(saves), func(incarnation ids.Incarnation) bool {
		return len(m.catalog.ServersWhere(func(s *catalog.Server) bool { return s.Incarnation == incarnation })) > 0
	})
}

func (m *Member) tickProvisional() {
	p := &m.start.provisional
	inLaterEra := func(q *peers.Peer) bool {
		return m.peers.Voter(q) && ids.EraOf(q.Heartbeat.Committed.Term) > ids.EraOf(p.learned.Saved.Term)
	}
	switch {
	case p.learned.Token != 0 && (m.peers.Count(inLaterEra) > 0 || p.catalog != nil && !m.isProvisional()):
		m.endProvisional()
	case m.lacksRenewingServer():
		if p.asked.TryReset(absentWait, m.now) {
			m.askForLog(func(q *peers.Peer) bool { return m.peers.Voter(q) && p.catalog.Changed.Before(q.Heartbeat.Committed) })
		}
	case p.catalog != nil || !m.mayBecomeProvisional() || m.peers.Count(m.peers.Grants) < m.peers.Majority():
	case !p.asked.TryReset(joinInterval, m.now):
	case p.learned.Token == 0:
		m.askWhatOthersKnow()
	default:
		m.fetchAppliedEntries()
	}
}

func (m *Member) askWhatOthersKnow() {
	p := &m.start.provisional
	if p.token == 0 {
		p.token, p.replies = m.config.Rand.Uint64()|1, map[ids.Address]msg.ReadReply{}
	}
	for _, q := range m.peers.Members {
		if q != m.peers.Self {
			m.sendPeer(q, &msg.Message{Read: p.token})
		}
	}
}

// learnFromReply takes in an answer to this member's read. The latest of a majority's logs holds every entry that was committed
// when this member started. If a revocation of keys or a change of members may be stuck in that log, nothing is learned.
func (m *Member) learnFromReply(from *peers.Peer, reply *msg.ReadReply) {
	p := &m.start.provisional
	if p.token == 0 || reply.Token != p.token || p.learned.Token != 0 {
		return
	}
	p.replies[from.Address] = *reply
	furthest, answered := m.readReply(p.token), 0
	for _, address := range m.latest.Members {
		r, known := p.replies[address]
		if !known || ids.EraOf(r.Saved.Term) != ids.EraOf(reply.Saved.Term) {
			continue
		}
		answered++
		if !r.Saved.Before(furthest.Saved) {
			furthest.Saved, furthest.KeysAt = r.Saved, r.KeysAt
		}
		if furthest.Applied.Before(r.Applied) {
			furthest.Applied = r.Applied
		}
	}
	if answered >= m.peers.Majority() && furthest.KeysAt != 0 && ids.EraOf(m.announcedTerm()) <= ids.EraOf(reply.Saved.Term) {
		p.learned, p.asked = furthest, 0
	}
}

// fetchAppliedEntries looks for a log with the last entry that is known to have been applied: its own, or else another's.
func (m *Member) fetchAppliedEntries() {
	applied := m.start.provisional.learned.Applied
	if m.log.Holds(applied) {
		m.becomeProvisional(m.image())
		return
	}
	m.askForLog(func(p *peers.Peer) bool { return !p.Heartbeat.Last.Before(applied) })
}

// lacksRenewingServer reports whether a server has registered since this member became provisional. The others may be committing
// entries, while only its own disk is full. It then catches up again.
func (m *Member) lacksRenewingServer() bool {
	return m.start.provisional.catalog != nil && m.servers().HearsServerMissingFrom(m.start.provisional.catalog)
}

// askForLog asks one of the members that match, each in turn.
func (m *Member) askForLog(match func(*peers.Peer) bool) {
	holders := slices.DeleteFunc(slices.Clone(m.peers.Members), func(p *peers.Peer) bool { return !m.credible(p) || !m.peers.Connected(p) || !match(p) })
	if len(holders) > 0 {
		m.join(holders[m.start.joins%len(holders)], 0)
	}
}

// awaitsAppliedEntries reports whether this member needs only a log to become provisional, or to catch up again.
func (m *Member) awaitsAppliedEntries() bool {
	p := &m.start.provisional
	return p.learned.Token != 0 && p.catalog == nil && m.mayBecomeProvisional() || m.lacksRenewingServer()
}

// becomeProvisional begins to grant from a log, if that holds the last entry that is known to have been applied.
func (m *Member) becomeProvisional(image raftlog.Image) {
	p := &m.start.provisional
	applied := p.learned.Applied
	if slices.ContainsFunc(image.Entries, func(e *pb.Entry) bool { return storage.PositionOf(e) == applied }) {
		image.HardState = &pb.HardState{Commit: new(max(image.HardState.GetCommit(), uint64(applied.Revision)))}
	}
	c, err := storage.Replay(image)
	if err != nil || c.Applied.Before(applied) || p.catalog != nil && c.Applied.Before(p.catalog.Applied) {
		return
	}
	if c.Cluster != m.cluster || c.Era != ids.EraOf(p.learned.Saved.Term) || c.Restarting() || c.Membership.Updated != m.latest.Updated {
		m.endProvisional() // What it has learned is out of date, so it asks again.
		return
	}
	if p.catalog == nil {
		m.config.Log.Info("this member is not proven yet; granting leases meanwhile. If that lasts, check the store's disks", "revision", c.Applied.Revision)
	}
	p.catalog = c
	live, dismissed := c.ServersWhere(func(s *catalog.Server) bool { return s.State == catalog.Live }), m.dismissedInOwnLog()
	m.Grants.ReplaceServers(m.standing(), slices.DeleteFunc(live, func(s *catalog.Server) bool { return slices.Contains(dismissed, s.Incarnation) }))
}

// dismissedInOwnLog returns the incarnations whose revocation begins in an entry that this member has saved, and not applied.
func (m *Member) dismissedInOwnLog() (dismissed []ids.Incarnation) {
	for _, e := range m.unapplied() {
		if command, _ := storage.CommandOf(e); command.Dismissing != nil {
			dismissed = append(dismissed, command.Dismissing.Incarnations...)
		}
	}
	return dismissed
}

// endProvisional gives the grant path this member's own catalog back.
func (m *Member) endProvisional() {
	granted := m.start.provisional.catalog != nil
	m.start.provisional = provisional{}
	if granted {
		m.Grants.ReplaceServers(m.standing(), m.catalog.ServersWhere(nil))
	}
}

// servedCatalog returns the catalog from which this member answers.
func (m *Member) servedCatalog() *catalog.Catalog {
	if m.isProvisional() {
		return m.start.provisional.catalog
	}
	return m.catalog
}
