package store

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
)

// A leader can keep its majority while it is cut off from a member whose grants some server depends on. The cut-off
// member could neither follow the leader nor replace it. So members pass on each other's messages, which is called a
// detour. One member in between is enough, because any two majorities share a member.
//
// A firewall, or a path that drops large packets, can stop connections and let datagrams pass. So each heartbeat,
// which is a datagram, comes with a probe on the connection, and a link works only if both arrive.

// linkWorks reports whether p has lately said that it hears the member from directly.
func (m *Member) linkWorks(p, from *peer) bool {
	return m.reachable(p) && slices.Contains(p.heartbeat.Direct, from.address)
}

// nextHop returns p, or a member through which p can be reached, or nil if no path is known to work.
func (m *Member) nextHop(p *peer) *peer {
	if m.linkWorks(p, m.self) {
		return p
	}
	for _, via := range m.peers {
		if via != m.self && m.linkWorks(via, m.self) && m.linkWorks(p, via) {
			return via
		}
	}
	return nil
}

// connected reports whether messages of every kind pass both ways between this member and p, directly or by a detour.
func (m *Member) connected(p *peer) bool {
	hears := func(via *peer) bool { return m.heardDirectly(via) && (via == p || m.linkWorks(via, p)) }
	return p == m.self || m.reachable(p) && m.nextHop(p) != nil && slices.ContainsFunc(m.peers, hears)
}

// sendPeer sends a message to a member, by a detour if only a detour is known to work.
func (m *Member) sendPeer(p *peer, message *msg.Message) {
	if via := m.nextHop(p); via != nil && via != p {
		m.detour(via, p, message)
	} else {
		m.send(p.address, message)
	}
}

// sendHeartbeat sends p a heartbeat and a probe. Unless the direct link is known to work, it also sends the heartbeat
// by every possible detour, which is how members learn which detours work.
func (m *Member) sendHeartbeat(p *peer, heartbeat *msg.Heartbeat) {
	m.send(p.address, &msg.Message{Heartbeat: heartbeat})
	m.send(p.address, &msg.Message{Probe: &heartbeat.Origin})
	if !m.agrees(p) || !m.reachable(p) && m.latest.Changes > 0 {
		m.tellMembership(p.address)
	}
	if m.linkWorks(p, m.self) {
		return
	}
	for _, via := range m.peers {
		if via != m.self && via != p && m.linkWorks(via, m.self) {
			m.detour(via, p, &msg.Message{Heartbeat: heartbeat})
		}
	}
}

func (m *Member) detour(via, to *peer, message *msg.Message) {
	message.Cluster = m.cluster
	m.send(via.address, &msg.Message{Detour: &msg.Detour{From: m.self.address, To: to.address, Message: message}})
}

// handleDetour handles a detoured message that is meant for this member, or passes it on to its destination.
func (m *Member) handleDetour(sender *peer, d *msg.Detour) {
	switch from, to := m.peerAt(d.From), m.peerAt(d.To); {
	case from == nil || from == m.self || to == nil || d.Message == nil:
	case to == m.self:
		m.stepPeer(from, d.Message)
	case from == sender:
		m.send(to.address, &msg.Message{Detour: d})
	}
}

// addresses returns the addresses of the other members that match.
func (m *Member) addresses(match func(*peer) bool) (found []ids.Address) {
	for _, p := range m.peers {
		if p != m.self && match(p) {
			found = append(found, p.address)
		}
	}
	return found
}
