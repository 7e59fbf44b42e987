package store

import (
	"cmp"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/catalog"
	"github.com/ledgerline/tso/internal/core/lease"
	"github.com/ledgerline/tso/internal/core/msg"
)

// This file holds every rule by which a store member judges servers and members. The evidence about a server is its
// renewals, which it sends once an interval (lease.Interval). The evidence about a member is its heartbeats and
// probes, which it sends every 50 ms. Transit time is the time allowed for a change to reach a server: see feed.go.
//
//	signal          threshold                                            action
//	--------------  -------------------------------------------------    --------------------------------------
//	OF A SERVER
//	silent          no renewal for 9/10 of a lease                       suspect
//	unready         says that it cannot serve, for two leases or 1 s,    suspect
//	                whichever is less; 3 s during overload
//	flapping        unready on and off: unready time, less the ready     suspect
//	                time in between, reaches the same limit
//	behind          its view lacks a change 2 s after the change's       suspect; also counts as unready
//	                transit time
//	lossy           over 22% of its renewals are lost; 33% during        suspect
//	                overload
//	degraded        silent, behind or unready for 3 intervals, now       avoid it when choosing a successor
//	                or at any time in the last lease
//	falling silent  no renewal for 3 intervals, but one within the       drop standbys' claims to its groups
//	                length of a grant
//	not heard       no renewal for 3 intervals                           Hears returns false; HTTP, gRPC and PD
//	                                                                     clients are sent to another server
//	not steady      unready, or no renewal for 9/20 of a lease           readyFor starts again from zero, so
//	                                                                     the balancer gives it no groups
//
//	OF A MEMBER
//	stale           a heartbeat echoes nothing that the receiver sent    ignore the heartbeat
//	                in the last 500 ms, or has been overtaken
//	unreachable     no fresh heartbeat for 500 ms                        drop its Raft messages; do not count
//	                                                                     it as a voter or toward a restart
//	not heard       no fresh heartbeat for 200 ms                        ignore its suspects; count it as
//	lately                                                               unhealthy
//	late            a Raft message, except a snapshot, was sent 1 s      drop the message
//	                before its sender's latest heartbeat
//	broken link     no direct heartbeat, or no probe, for 200 ms         detour through a third member
//	unsteady        the link was broken within the last 1 s              do not count the link toward health
//	unhealthy       a save takes 300 ms, or it lacks steady links both   if a healthy majority can elect
//	                ways with a majority                                 another, neither follow nor elect it,
//	                                                                     and do not wait for it to save an
//	                                                                     advance or to offer a better log
//	stalled         entries have waited 1.5 s and none was applied       report CanCommit as false, so that
//	                                                                     servers and joining members look
//	                                                                     elsewhere
//	hung            the leader is stalled, and a save takes it 1.5 s     the leader sends no Raft messages
//
// To suspect a server is to list it in this member's heartbeats. The leader starts to revoke a server that a
// majority of members list (see revoke). "Overload" means that 3 servers were unready at once in the last second.
//
// Three safeguards keep a fault of the member, or of the whole network, from being blamed on servers:
//
//   - Time spent silent, unready or behind counts only up to the time for which some server has been steadily ready.
//   - Loss counts only while one server in 5 has been ready for 1 s and loses under 3% of its renewals.
//   - Nobody is suspected during the transit time of a change to the catalog, for 5 s in a row at most.
//
// A wrong suspicion costs a failover and never a wrong timestamp, because a revocation waits out the server's lease.
// The catalog separately counts the revocations at each address: see catalog.Server.Steady.
// Raft's own timers, which replace a silent leader, are in raft.go.

// Thresholds for servers.
const (
	// behindLimit is how long a server's view may lag the catalog. A lagging primary holds up transfers.
	behindLimit = 2 * time.Second
	// maxUnready is the longest that a server may renew without being able to serve, except during overload.
	maxUnready = time.Second
	// missedRenewals is how many intervals of trouble make a server doubtful. No server is revoked for so little.
	missedRenewals = 3

	// When overloadServers or more are unready at once, the likely cause is load. Revoking them would only pass
	// the load on to the other servers, one after another, so looser limits apply.
	overloadServers      = 3
	overloadUnreadyLimit = 3 * time.Second
	overloadLossLimit    = 0.33

	// A server that loses a third of its messages holds a lease often enough to keep its groups, but serves
	// their tenants only by luck. So a server is suspected when it loses more than lossLimit.
	lossLimit = 0.22
	// The network as a whole works if one server in losslessOneIn loses less than negligibleLoss.
	negligibleLoss = 0.03
	losslessOneIn  = 5
	// lossWindow is the number of renewal intervals over which loss is averaged.
	lossWindow = 24
	// maxLossRun is the most renewals that one gap counts for. A single long cut is silence, not steady loss.
	maxLossRun = 3
)

// suspectAfterSilence is the silence after which a server is suspected. It is just short
// of the lease, so that Revoking is in the log by the time the server's grants run out.
func suspectAfterSilence(leaseLength time.Duration) time.Duration { return leaseLength * 9 / 10 }

// unreadyLimit is how long a server may be unready before it is suspected, except during overload.
func unreadyLimit(leaseLength time.Duration) time.Duration { return min(2*leaseLength, maxUnready) }

// serverHealth is the evidence that one incarnation's renewals have given this member.
type serverHealth struct {
	registered clock.Instant // When this member learned of the registration. Earlier trouble does not count.
	heard      clock.Instant // When the latest renewal arrived.
	excused    time.Duration // How long this member has itself been stalled since then.
	loss       lossRate

	ready          bool          // The server says that it can serve, is not behind, and is not being revoked.
	readinessSince clock.Instant // When ready last changed, or a ready server was last heard after a gap.

	// unreadyFor is the time spent unready, less the ready time in between, as of the latest renewal. It is
	// a running total because a server that loses half its messages is never unready for long at a stretch.
	unreadyFor time.Duration
	degradedAt clock.Instant // The latest renewal that found the server degraded.

	catchUpTarget ids.Position  // The position that the server's view must reach next to count as keeping up.
	keptUpAt      clock.Instant // When the view reached the previous target, plus the new target's transit time.
}

// lossRate is a moving average of the share of a server's routine renewals that did not reach this member.
type lossRate float64

// update takes in a renewal that arrived some time after the previous one, and skipped some round numbers. A renewal
// counts as lost only if there was both a skip and a wait: the extra rounds that a server sends between
// routine ones can overtake each other with no wait, and a stalled server waits without skipping.
func (l *lossRate) update(skipped lease.Round, elapsed, interval time.Duration) {
	intervals := min(float64(elapsed)/float64(interval), maxLossRun+1)
	lost := max(min(float64(skipped), intervals-1), 0)
	*l += lossRate((lost - float64(*l)*intervals) / lossWindow)
}

func (l lossRate) excessive(overload bool) bool {
	if overload {
		return l > overloadLossLimit
	}
	return l > lossLimit
}

// observeRenewal updates a server's health from a renewal that has just arrived. The server's record in
// the catalog, s, is nil until it has registered. Transit is the time allowed for the changes that it lacks.
func (m *Member) observeRenewal(c *contact, s *catalog.Server, arrived clock.Instant, gap time.Duration, saysReady bool, transit time.Duration) {
	if !c.view.Before(c.catchUpTarget) {
		c.catchUpTarget, c.keptUpAt = m.catalog.Changed, m.now.Add(transit)
	}
	ready := saysReady && c.keptUpAt.Within(behindLimit, m.now) && (s == nil || s.State == catalog.Live)
	elapsed := max(arrived.Sub(c.heard), 0)
	if c.ready {
		c.unreadyFor = max(min(c.unreadyFor, unreadyLimit(m.capOf(s)))-elapsed, 0)
	} else {
		c.unreadyFor += elapsed
	}
	if m.degradedNow(c, s) {
		c.degradedAt = m.now
	}
	if ready != c.ready || ready && gap >= suspectAfterSilence(m.leaseOf(c, s))/2 {
		c.ready, c.readinessSince = ready, m.now
	}
	c.heard, c.excused = arrived, 0
}

// capOf returns the cap on a server's lease, or the configured cap if s is nil because the server has not registered.
func (m *Member) capOf(s *catalog.Server) time.Duration {
	if s == nil {
		return m.config.leaseCap()
	}
	return s.Lease
}

// excuseStall keeps the time by which a tick is late from counting as any server's silence. This member was not
// running then, and renewals may be waiting in its socket.
func (cs *contacts) excuseStall(now, due clock.Instant) {
	for _, c := range cs.all {
		c.excused += max(now.Sub(max(due, c.heard)), 0)
	}
}

// untilSilent returns how much longer a server may go without renewing before it is suspected.
func (m *Member) untilSilent(c *contact, s *catalog.Server, fleet fleetHealth) time.Duration {
	silence := min(m.now.Sub(c.heard)-c.excused, fleet.longestReady, m.now.Sub(c.registered))
	return suspectAfterSilence(m.leaseOf(c, s)) - silence
}

// renewsSteadily reports whether a server's latest renewal is recent enough for its readiness to be believed.
func (m *Member) renewsSteadily(c *contact, s *catalog.Server) bool {
	return c.heard.Within(suspectAfterSilence(m.leaseOf(c, s))/2, m.now)
}

// extendGrace suspends suspicion while a change goes out to every server, since renewals wait behind the change.
// Revoking servers for that delay would be another large change, which would delay renewals again, without end.
// One grace period lasts maxTransit at most, so that a stream of changes cannot hide a dead server for long.
func (c *contacts) extendGrace(now clock.Instant, transit time.Duration) {
	c.graceSince = cmp.Or(c.graceSince, now)
	c.graceUntil = min(max(c.graceUntil, now.Add(transit)), c.graceSince.Add(maxTransit))
}

// fleetHealth is the state of all servers together, against which each one is judged.
type fleetHealth struct {
	longestReady time.Duration // The longest that any server has now been steadily ready.
	networkWorks bool          // Enough servers lose next to no renewals.
	overload     bool          // Many servers are unready, or were a moment ago.
}

// surveyFleet sums up the health of all servers, and records the time if many are unready.
func (m *Member) surveyFleet() (fleet fleetHealth) {
	unready, lossless := 0, 0
	for _, c := range m.contacts.all {
		switch s := m.catalog.Incarnation(c.address, c.incarnation); {
		case !m.renewsSteadily(c, s):
		case c.ready:
			fleet.longestReady = max(fleet.longestReady, m.now.Sub(c.readinessSince))
			if c.loss < negligibleLoss && !c.readinessSince.Within(maxUnready, m.now) {
				lossless++
			}
		default:
			unready++
		}
	}
	if unready >= overloadServers {
		m.contacts.manyUnreadyAt = m.now
	}
	fleet.networkWorks = lossless*losslessOneIn >= len(m.catalog.Servers)
	// Overload lingers for a moment. Otherwise the last two servers to recover from it would be suspected at once.
	fleet.overload = m.contacts.manyUnreadyAt.Within(maxUnready, m.now)
	return fleet
}

// judgeServers works out the two lists that this member's heartbeats carry. Suspects are the live incarnations
// that it would revoke. Released are the Revoking incarnations that no longer hold a grant from it.
// It also brings the next tick forward to the moment at which such a grant runs out, or a server counts as silent.
func (m *Member) judgeServers() (suspects, released []ids.Incarnation) {
	m.sweepContacts()
	inGrace := m.now < m.contacts.graceUntil
	if !inGrace {
		m.contacts.graceSince = 0
	}
	fleet := m.surveyFleet()
	for _, c := range m.contacts.all {
		switch s := m.catalog.Incarnation(c.address, c.incarnation); {
		case s == nil:
		case s.State == catalog.Revoking && (c.stopped || m.now >= m.releaseTime(s)):
			released = append(released, c.incarnation)
		case s.State == catalog.Revoking:
			m.tickAt = min(m.tickAt, m.releaseTime(s))
		case s.State == catalog.Live && !inGrace && m.suspected(c, s, fleet):
			suspects = append(suspects, c.incarnation)
		case s.State == catalog.Live && !inGrace:
			m.tickAt = min(m.tickAt, m.now.Add(m.untilSilent(c, s, fleet)))
		}
	}
	return suspects, released
}

// suspected reports whether a live server is silent, unready, behind or lossy enough to be revoked.
//
// The first three count only for as long as some server has been steadily ready. So after a revocation there is
// a server to take over, and a stall or a cut at this member, which silences all servers alike, condemns none.
func (m *Member) suspected(c *contact, s *catalog.Server, fleet fleetHealth) bool {
	limit := unreadyLimit(s.Lease)
	if fleet.overload {
		limit = overloadUnreadyLimit
	}
	countable := min(fleet.longestReady, m.now.Sub(c.registered))
	silence := m.now.Sub(c.heard)

	silent := m.untilSilent(c, s, fleet) <= 0
	unready := !c.ready && min(c.unreadyFor+silence, countable) >= limit
	behind := min(c.heard.Sub(c.keptUpAt), countable) >= behindLimit
	lossy := fleet.networkWorks && c.loss.excessive(fleet.overload)
	return silent || unready || behind || lossy
}

// degradedNow reports whether a registered server has been silent, behind or unready for a few renewal intervals.
func (m *Member) degradedNow(c *contact, s *catalog.Server) bool {
	limit := missedRenewals * lease.Interval(m.leaseOf(c, s))
	lasted := func(since clock.Instant) bool { return !max(since, c.registered).Within(limit, m.now) }
	return s != nil && (lasted(c.heard) || lasted(c.keptUpAt) || !c.ready && lasted(c.readinessSince))
}

// degradedServers returns the live servers that are degraded, or have been within the last lease.
//
// The catalog chooses a group's successor, but learns of a server's trouble only a lease after it begins. A group
// given to such a server would wait out a second lease, so the leader adds this list to its commands. A memory
// longer than one lease would let every brief delay in a busy fleet skew how a failover spreads the groups.
func (m *Member) degradedServers() (found []ids.Incarnation) {
	for _, c := range m.contacts.all {
		s := m.catalog.Incarnation(c.address, c.incarnation)
		if s != nil && s.State == catalog.Live && (m.degradedNow(c, s) || c.degradedAt.Within(s.Lease, m.now)) {
			found = append(found, c.incarnation)
		}
	}
	return found
}

// fallingSilent reports whether a server has stopped renewing, but so recently that it may still hold a grant.
func (m *Member) fallingSilent(s *catalog.Server) bool {
	c := m.contacts.byIncarnation[s.Incarnation]
	if c == nil || c.round == 0 {
		return false
	}
	onTime := c.heard.Within(missedRenewals*lease.Interval(m.leaseOf(c, s)), m.now)
	return !onTime && c.heard.Within(lease.GrantLength(m.leaseOf(c, s)), m.now)
}

// Hears reports whether the live server at an address is renewing its lease on time.
func (m *Member) Hears(now clock.Instant, address ids.Address) bool {
	s := m.catalog.Servers[address]
	if s == nil || s.State != catalog.Live {
		return false
	}
	c := m.contacts.byIncarnation[s.Incarnation]
	return c != nil && c.heard.Within(missedRenewals*lease.Interval(m.leaseOf(c, s)), now)
}

// readyFor returns how long a server has been steadily ready, or zero if it is not ready now.
func (m *Member) readyFor(s *catalog.Server) time.Duration {
	if c := m.contacts.byIncarnation[s.Incarnation]; c != nil && c.ready && m.renewsSteadily(c, s) {
		return max(m.now.Sub(c.readinessSince), 1)
	}
	return 0
}

// The rest of this file judges members.
//
// A half-broken member does more harm than a dead one. As leader it gets enough Raft heartbeats through to keep
// its place, and commits next to nothing. As the last vote of a majority it makes the store look able to accept
// a joining member. So each member reports whether it is healthy, and a majority of healthy members acts as
// if the rest were dead. When there is no healthy majority, every member counts.
//
// Ignoring a member cannot break a lease or Raft's safety, since any message may be lost anyway.

// Thresholds for members.
const (
	// reachTimeout is the silence after which a member counts as unreachable.
	reachTimeout = 500 * time.Millisecond
	// directTimeout is the silence after which a link counts as broken.
	directTimeout = 4 * heartbeatInterval
	// steadyTime is how long a link must go unbroken to count as steady.
	steadyTime = time.Second
	// lateLimit is how far a Raft message may lag its sender's heartbeats.
	lateLimit = time.Second
	// slowSync is the time for one save at which a disk counts as unhealthy.
	slowSync = 300 * time.Millisecond
	// stallLimit is how long entries may wait to be applied before the store counts as stalled.
	stallLimit = 1500 * time.Millisecond
)

// fresh reports whether a heartbeat is p's newest, and was sent recently. Believing a delayed heartbeat
// would make a dead member seem alive, an old log seem its latest, and a past time seem the present.
func (m *Member) fresh(p *peer, heartbeat *msg.Heartbeat) bool {
	latest := p.heartbeat.Origin
	overtaken := heartbeat.Origin.Nonce == latest.Nonce && heartbeat.Origin.Sent <= latest.Sent
	return !overtaken && slices.ContainsFunc(heartbeat.Echoes, func(echo msg.Origin) bool {
		return echo.Nonce == m.start.nonce && echo.Sent.Within(reachTimeout, m.now)
	})
}

// reachable reports whether this member and p hear each other. If so, p's heartbeat was sent after this member started.
func (m *Member) reachable(p *peer) bool {
	return p == m.self || p.heard.Within(reachTimeout, m.now)
}

// voter reports whether p is reachable and proven.
func (m *Member) voter(p *peer) bool { return m.reachable(p) && p.heartbeat.Proven }

// heardLately is a stricter test than reachable, for what a heartbeat says about health.
func (m *Member) heardLately(p *peer) bool { return p.heard.Within(directTimeout, m.now) }

// timely reports whether a message was sent since p last started, and less than limit before p's latest heartbeat.
func (m *Member) timely(p *peer, sent msg.Origin, limit time.Duration) bool {
	latest := p.heartbeat.Origin
	return m.reachable(p) && sent.Nonce == latest.Nonce && sent.Sent.Within(limit, latest.Sent)
}

// noteDirect records a message that came from p with no detour. Only a timely message shows that the link works now.
func (m *Member) noteDirect(p *peer, message *msg.Message) {
	if !m.heardDirectly(p) {
		p.broken = m.now
	}
	switch {
	case message.Heartbeat != nil && message.Heartbeat.Origin == p.heartbeat.Origin:
		p.direct = m.now
	case message.Probe != nil && m.timely(p, *message.Probe, directTimeout):
		p.probed = m.now
	}
}

// heardDirectly reports whether the link from p to this member works, for datagrams and for connections.
func (m *Member) heardDirectly(p *peer) bool {
	return min(p.direct, p.probed).Within(directTimeout, m.now)
}

// heardSteadily reports whether the link from p to this member has worked for steadyTime without a break.
func (m *Member) heardSteadily(p *peer) bool {
	return m.heardDirectly(p) && !p.broken.Within(steadyTime, m.now)
}

// selfHealthy reports whether this member's disk keeps up, and it has steady links both ways with a majority.
func (m *Member) selfHealthy() bool {
	linked := func(p *peer) bool {
		return p == m.self || m.heardSteadily(p) && slices.Contains(p.heartbeat.Steady, m.self.address)
	}
	return m.log.syncTime(m.now) < slowSync && m.count(linked) >= m.majority()
}

// healthy reports whether p has lately said that it is healthy.
func (m *Member) healthy(p *peer) bool { return p.heartbeat.Healthy && m.heardLately(p) }

// healthyMajority reports whether the members that are healthy and match are a majority.
func (m *Member) healthyMajority(match func(*peer) bool) bool {
	return m.count(func(p *peer) bool { return m.healthy(p) && match(p) }) >= m.majority()
}

func anyone(*peer) bool   { return true }
func proven(p *peer) bool { return p.heartbeat.Proven }
func inRaft(p *peer) bool { return p.heartbeat.InRaft }

// barredFromLeading reports whether p is unhealthy, and a healthy majority could elect one of its own instead. The
// others then ignore p's Raft heartbeats, appends and calls for votes. Unlike a transfer of leadership, this
// needs no successor to be named and no message to reach p.
func (m *Member) barredFromLeading(p *peer) bool {
	if m.healthy(p) || !m.healthyMajority(inRaft) {
		return false
	}
	return m.count(func(q *peer) bool {
		return m.healthy(q) && inRaft(q) && m.electable(m.log.hard.GetTerm(), q.heartbeat.Last)
	}) > 0
}

// stalled reports whether entries have been waiting in this member's log for stallLimit, with none applied.
func (m *Member) stalled() bool { return !m.role.progress.Within(stallLimit, m.now) }

// hung reports whether this member is stalled by its own disk. A hung leader sends no Raft messages,
// so that it is replaced even when the other members are not healthy enough to bar it from leading.
func (m *Member) hung() bool { return m.stalled() && m.log.syncTime(m.now) >= stallLimit }

// canCommit reports whether this member can get entries committed. A leader needs to reach a majority that
// takes part in Raft, and has not gone on to a later era. A follower needs a path to the leader, and also the leader's own report that it can
// commit, because the follower's stall timer starts afresh each time that it finds the leader again.
func (m *Member) canCommit() bool {
	switch leader := m.role.leader; {
	case leader == nil || m.stalled():
		return false
	case leader == m.self:
		era := ids.EraOf(m.log.hard.GetTerm())
		return m.count(func(p *peer) bool { return m.reachable(p) && inRaft(p) && ids.EraOf(p.heartbeat.Term) <= era }) >= m.majority()
	default:
		return leader.heartbeat.CanCommit && m.nextHop(leader) != nil
	}
}
