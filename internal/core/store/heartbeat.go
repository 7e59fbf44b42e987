package store

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
)

const (
	heartbeatInterval = 50 * time.Millisecond
	// reachTimeout is the silence after which a member counts as unreachable.
	reachTimeout = 500 * time.Millisecond
)

// peer is what this member knows of one member, which may be itself.
type peer struct {
	address ids.Address
	id      uint64 // In Raft. It never changes: see rejoin.go for why that is safe.

	heartbeat msg.Heartbeat // Its latest that was fresh.
	mark      msg.Origin    // To repeat to it.
	cluster   ids.ClusterID
	heard     clock.Instant
	direct    clock.Instant // When it was last heard with no detour,
	probed    clock.Instant // and on its connection.
	broken    clock.Instant // When one of those was last found overdue.
	greeted   clock.Instant // When we last sent a Heartbeat; kept on our own entry.
	strange   bool          // It belongs to another cluster.

	joining      ids.Nonce     // It waits for us to admit it.
	admittedAt   clock.Instant // When it was last sent a log, by us or probably by another member.
	snapshotSent clock.Instant
}

func (m *Member) peerAt(address ids.Address) *peer {
	if i := slices.Index(m.config.Peers, address); i >= 0 {
		return m.peers[i]
	}
	return nil
}

func (m *Member) majority() int { return lease.Majority(len(m.peers)) }

func (m *Member) count(match func(*peer) bool) (n int) {
	for _, p := range m.peers {
		if match(p) {
			n++
		}
	}
	return n
}

func (m *Member) all(match func(*peer) bool) bool { return m.count(match) == len(m.peers) }

// reachable reports whether we and p hear each other. If so, its Heartbeat was sent after we started.
func (m *Member) reachable(p *peer) bool {
	return p == m.self || p.heard.Within(reachTimeout, m.now)
}

func (m *Member) voter(p *peer) bool { return m.reachable(p) && p.heartbeat.Proven }

func (m *Member) mark() msg.Origin { return msg.Origin{Nonce: m.start.nonce, Sent: m.now} }

// tickHeartbeat brings our own Heartbeat up to date, and sends it if it is due or has news that others wait for.
func (m *Member) tickHeartbeat() {
	old := m.self.heartbeat
	heartbeat := msg.Heartbeat{
		Origin: m.mark(), Peers: m.config.Peers, Wall: old.Wall, ServerWall: m.serverClocks.fastest.wall,
		Direct: m.addresses(m.heardDirectly), Steady: m.addresses(m.heardSteadily), Healthy: m.feelsHealthy(),
		InRaft: m.node != nil || m.start.installing, Proven: m.start.proven, CanCommit: m.led(), SinceLastGrant: m.grantor.SinceLastGrant(m.now),
		Term: m.log.hard.GetTerm(), Last: m.log.last, Committed: m.catalog.Applied,
	}
	for _, p := range m.peers {
		if p != m.self {
			heartbeat.Echoes = append(heartbeat.Echoes, p.mark)
		}
	}
	if m.serving() {
		heartbeat.Suspects, heartbeat.Released = m.judge()
	}
	m.self.heartbeat, m.self.cluster = heartbeat, m.catalog.Cluster
	if heartbeat.Proven != old.Proven || heartbeat.CanCommit != old.CanCommit ||
		!slices.Equal(heartbeat.Suspects, old.Suspects) || !slices.Equal(heartbeat.Released, old.Released) {
		m.self.greeted = 0
	}
	if !m.self.greeted.TryReset(heartbeatInterval, m.now) {
		return
	}
	for _, p := range m.peers {
		if p != m.self {
			m.greet(p, &heartbeat)
		}
	}
}

func (m *Member) greeted(p *peer, cluster ids.ClusterID, heartbeat *msg.Heartbeat) {
	if !slices.Equal(heartbeat.Peers, m.config.Peers) {
		m.stranger(p, fmt.Sprintf("its --peers are %v, and ours are %v", heartbeat.Peers, m.config.Peers))
		return
	}
	m.witness(heartbeat.Committed)
	if !m.fresh(p, heartbeat) {
		if !m.reachable(p) {
			p.mark = heartbeat.Origin // So that its next one can be fresh.
		}
		return
	}
	p.heartbeat, p.mark, p.cluster, p.heard, p.strange = *heartbeat, heartbeat.Origin, cluster, m.now, false
	if len(heartbeat.Suspects)+len(heartbeat.Released) > 0 {
		m.lead()
	}
}

// fresh reports whether a Heartbeat is news. A late one would pass a dead member off as
// alive, an old log as its latest, and a past time as the present.
func (m *Member) fresh(p *peer, heartbeat *msg.Heartbeat) bool {
	overtaken := heartbeat.Origin.Nonce == p.heartbeat.Origin.Nonce && heartbeat.Origin.Sent <= p.heartbeat.Origin.Sent
	return !overtaken && slices.ContainsFunc(heartbeat.Echoes, func(ours msg.Origin) bool {
		return ours.Nonce == m.start.nonce && ours.Sent.Within(reachTimeout, m.now)
	})
}

// timely reports whether a message is from a member's present life, and lags its Heartbeats by less than a limit.
func (m *Member) timely(p *peer, sent msg.Origin, limit time.Duration) bool {
	latest := p.heartbeat.Origin
	return m.reachable(p) && sent.Nonce == latest.Nonce && sent.Sent.Within(limit, latest.Sent)
}

// stranger notes that a peer is not of our cluster. If most are not, the mistake is ours.
func (m *Member) stranger(p *peer, why string) {
	if !p.strange {
		m.config.Log.Error("ignoring a member of another cluster", "member", p.address, "why", why)
	}
	p.strange = true
	if m.count(func(p *peer) bool { return p.strange }) >= m.majority() {
		m.failure = fmt.Errorf("this member is not of the same cluster as %s: %s; check --peers and --data", p.address, why)
	}
}
