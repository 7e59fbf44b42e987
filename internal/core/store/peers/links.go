package peers

import (
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/core/msg"
)

// A leader can keep its majority while it is cut off from a member whose grants some server depends on. The cut-off
// member could neither follow the leader nor replace it. So members pass on each other's messages, which is called a
// detour. One member in between is enough, because any two majorities share a member.
//
// A firewall, or a path that drops large packets, can stop connections and let datagrams pass. So each heartbeat,
// which is a datagram, comes with a probe on the connection, and a link works only if both arrive.

// LinkWorks reports whether p has lately said that it hears the member from directly.
func (t *Table) LinkWorks(p, from *Peer) bool {
	return t.Reachable(p) && slices.Contains(p.Heartbeat.Direct, from.Address)
}

// NextHop returns p, or a member through which p can be reached, or nil if no path is known to work.
func (t *Table) NextHop(p *Peer) *Peer {
	if t.LinkWorks(p, t.Self) {
		return p
	}
	for _, via := range t.All {
		if via != t.Self && t.LinkWorks(via, t.Self) && t.LinkWorks(p, via) {
			return via
		}
	}
	return nil
}

// Connected reports whether messages of every kind pass both ways between this member and p, directly or by a detour.
func (t *Table) Connected(p *Peer) bool {
	hears := func(via *Peer) bool { return t.HeardDirectly(via) && (via == p || t.LinkWorks(via, p)) }
	return p == t.Self || t.Reachable(p) && t.NextHop(p) != nil && slices.ContainsFunc(t.All, hears)
}

// NoteDirect records a message that came from p with no detour. Only a timely message shows that the link works now.
// But probes wait behind a large message, so none is expected while one is arriving, and the next may be late.
// Patience is as in HeardSteadily.
func (t *Table) NoteDirect(p *Peer, message *msg.Message, patience time.Duration) {
	if !t.unbroken(p, patience) {
		p.broken = t.now
	}
	if message.Probe != nil && message.Probe.Nonce == p.Heartbeat.Origin.Nonce {
		p.probeLag = p.Heartbeat.Origin.Sent.Sub(message.Probe.Sent)
	}
	switch {
	case message.Heartbeat != nil && message.Heartbeat.Origin == p.Heartbeat.Origin:
		p.direct = t.now
		if t.Receiving.Within(DirectTimeout, t.now) && t.unbroken(p, patience) {
			p.probed = t.now
		}
	case message.Probe != nil && (t.Timely(p, *message.Probe, DirectTimeout+t.distance) || t.Receiving.Within(TransferLimit, t.now)):
		p.probed = t.now
	case message.Probe != nil:
		p.probedLate = t.now
	}
}

// ProbesAreLate reports whether p's connection to this member delivers its messages, but well after its datagrams.
func (t *Table) ProbesAreLate(p *Peer) bool {
	return t.Reachable(p) && p.probedLate.Within(LateLimit, t.now)
}

// HeardDirectly reports whether the link from p to this member works, for datagrams and for connections.
func (t *Table) HeardDirectly(p *Peer) bool {
	return t.unbroken(p, 0)
}

// HeardSteadily reports whether the link from p to this member has worked for steadyTime without a break. Patience is
// added to the silence that counts as a break.
func (t *Table) HeardSteadily(p *Peer, patience time.Duration) bool {
	return t.unbroken(p, patience) && !p.broken.Within(steadyTime, t.now)
}

// HearsSteadily reports whether p has said the same of the link from this member.
func (t *Table) HearsSteadily(p *Peer) bool {
	return slices.Contains(p.Heartbeat.Steady, t.Self.Address)
}

// unbroken is HeardDirectly with some patience, since a break can cost an election.
func (t *Table) unbroken(p *Peer, patience time.Duration) bool {
	return min(p.direct, p.probed).Within(DirectTimeout+t.distance/2+patience, t.now)
}
