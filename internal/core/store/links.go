package store

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/msg"
)

// A leader can keep its majority while it is cut off from a member whose grants
// some server depends on. That member could neither follow it nor replace it. So
// members pass on each other's messages. One hop is enough: any two majorities meet.
//
// A firewall, or a path that drops large packets, can stop connections and let datagrams
// pass. So a probe goes on the connection with each Heartbeat, and a link works only if both arrive.

// directTimeout is the silence after which a link counts as broken.
const directTimeout = 4 * heartbeatInterval

// hears reports whether p has lately said that the link from another member to itself works.
func (m *Member) hears(p, from *peer) bool {
	return m.reachable(p) && slices.Contains(p.heartbeat.Direct, from.address)
}

// nextHop returns p, or a member through which it can be reached, or nil if no way is known to work.
func (m *Member) nextHop(p *peer) *peer {
	if m.hears(p, m.self) {
		return p
	}
	for _, via := range m.peers {
		if via != m.self && m.hears(via, m.self) && m.hears(p, via) {
			return via
		}
	}
	return nil
}

// sendPeer sends a message to a member, by way of another if only that works.
func (m *Member) sendPeer(p *peer, message *msg.Message) {
	if via := m.nextHop(p); via != nil && via != p {
		m.detour(via, p, message)
	} else {
		m.send(p.address, message)
	}
}

// greet sends a Heartbeat by every way that might work, which is how members learn the ways that do.
func (m *Member) greet(p *peer, heartbeat *msg.Heartbeat) {
	m.send(p.address, &msg.Message{Heartbeat: heartbeat})
	m.send(p.address, &msg.Message{Probe: &heartbeat.Origin})
	if m.hears(p, m.self) {
		return
	}
	for _, via := range m.peers {
		if via != m.self && via != p && m.hears(via, m.self) {
			m.detour(via, p, &msg.Message{Heartbeat: heartbeat})
		}
	}
}

func (m *Member) detour(via, to *peer, message *msg.Message) {
	message.Cluster = m.catalog.Cluster
	m.send(via.address, &msg.Message{Detour: &msg.Detour{From: m.self.address, To: to.address, Message: message}})
}

// detoured takes a message on its second hop, or from there to its end.
func (m *Member) detoured(sender *peer, d *msg.Detour) {
	switch from, to := m.peerAt(d.From), m.peerAt(d.To); {
	case from == nil || from == m.self || to == nil || d.Message == nil:
	case to == m.self:
		m.stepPeer(from, d.Message)
	case from == sender:
		m.send(to.address, &msg.Message{Detour: d})
	}
}

// noteDirect notes a message that came by no detour. Only a timely one shows that its link works now.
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

func (m *Member) heardLately(p *peer) bool { return p.heard.Within(directTimeout, m.now) }

func (m *Member) heardDirectly(p *peer) bool {
	return min(p.direct, p.probed).Within(directTimeout, m.now)
}

// addresses returns those of the other members that match.
func (m *Member) addresses(match func(*peer) bool) (found []ids.Address) {
	for _, p := range m.peers {
		if p != m.self && match(p) {
			found = append(found, p.address)
		}
	}
	return found
}
