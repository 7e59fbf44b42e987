package peers

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
)

// HeartbeatInterval is the time between a member's heartbeats. These are the store's own messages, not Raft
// heartbeats: every member sends them to every other, whether or not it takes part in Raft.
const HeartbeatInterval = 50 * time.Millisecond

// Echoed returns when this member sent what a heartbeat echoes, or zero if it echoes nothing of the start with that nonce.
func Echoed(heartbeat *msg.Heartbeat, nonce ids.Nonce) (sent clock.Instant) {
	for _, echo := range heartbeat.Echoes {
		if echo.Nonce == nonce {
			sent = max(sent, echo.Sent)
		}
	}
	return sent
}

// Accept takes in a heartbeat from p, and reports whether it is fresh. Echoed is what the function of that name returns for it.
func (t *Table) Accept(p *Peer, heartbeat *msg.Heartbeat, echoed clock.Instant) bool {
	if echoed != 0 {
		p.roundTrip.add(t.now, echoed)
		t.distance = t.measureDistance()
	}
	if !t.fresh(p, heartbeat, echoed) {
		if !t.Reachable(p) {
			p.echo = heartbeat.Origin // Once p sees this echo, it counts this member's heartbeats as fresh.
		}
		return false
	}
	if heartbeat.Origin.Nonce != p.Heartbeat.Origin.Nonce || heartbeat.Origin.Sent < p.FirstSent {
		p.FirstSent = heartbeat.Origin.Sent
	}
	p.Heartbeat, p.echo, p.Heard = *heartbeat, heartbeat.Origin, t.now
	p.Foreign, p.OtherPeers = false, false
	if t.LinkWorks(p, t.Self) {
		p.HearsSelf = t.now
	}
	if heartbeat.Healthy {
		p.WasWell = t.now
	}
	return true
}

// fresh reports whether a heartbeat is p's newest, and was sent recently. Believing a delayed heartbeat
// would make a dead member seem alive, an old log seem its latest, and a past time seem the present.
// Once p is unreachable, a recent echo is proof enough. Its clock goes back if its machine is restored from a snapshot.
func (t *Table) fresh(p *Peer, heartbeat *msg.Heartbeat, echoed clock.Instant) bool {
	return !t.overtaken(p, heartbeat.Origin) && echoed.Within(ReachTimeout+t.Distance(), t.now)
}

func (t *Table) overtaken(p *Peer, origin msg.Origin) bool {
	latest := p.Heartbeat.Origin
	//plant:restored-unheard drop term1
	return t.Reachable(p) && origin.Nonce == latest.Nonce && origin.Sent <= latest.Sent
}

// SetOwn adds the echoes to this member's heartbeat and records it. It reports whether to send the heartbeat now, because it is
// due or has news that others wait for.
func (t *Table) SetOwn(heartbeat *msg.Heartbeat) (send bool) {
	for _, p := range t.All {
		if p != t.Self {
			heartbeat.Echoes = append(heartbeat.Echoes, p.echo)
		}
	}
	if hasNews(heartbeat, &t.Self.Heartbeat) {
		t.heartbeatSent = 0
	}
	t.Self.Heartbeat = *heartbeat
	t.distance, t.starved = t.measureDistance(), t.measureStarved()
	return t.heartbeatSent.TryReset(t.interval(), t.now)
}

func hasNews(next, old *msg.Heartbeat) bool {
	ofStore := next.Proven != old.Proven || next.CanCommit != old.CanCommit || ids.EraOf(next.Term) != ids.EraOf(old.Term)
	ofMembers := next.Membership != old.Membership || !slices.Equal(next.Direct, old.Direct) || !slices.Equal(next.SendingTo, old.SendingTo)
	ofServers := !slices.Equal(next.Suspects, old.Suspects) || !slices.Equal(next.Released, old.Released)
	return ofStore || ofMembers || ofServers
}

// Suspects returns the servers that another member which matches suspects.
func (t *Table) Suspects(match func(*Peer) bool) (suspects []ids.Incarnation) {
	for _, p := range t.Members {
		if p != t.Self && t.HeardLately(p) && match(p) {
			suspects = append(suspects, p.Heartbeat.Suspects...)
		}
	}
	slices.Sort(suspects)
	return slices.Compact(suspects)
}

// SuspectsAlone reports whether this member suspects a server that a majority of the others do not. That server keeps its lease,
// and the fault is on the path to this member.
func (t *Table) SuspectsAlone(server ids.Incarnation) bool {
	trusts := func(p *Peer) bool {
		return t.HeardLately(p) && p.Heartbeat.Proven && !slices.Contains(p.Heartbeat.Suspects, server)
	}
	return slices.Contains(t.Self.Heartbeat.Suspects, server) && t.Count(trusts) >= t.Majority()
}
