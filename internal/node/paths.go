package node

import (
	"slices"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/spin"
	"github.com/ledgerline/tso/internal/core/fallback"
	"github.com/ledgerline/tso/internal/core/identity"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/core/store"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/transport"
	"github.com/ledgerline/tso/internal/net/udp"
)

// paths is a fallback.Paths with a lock of its own, so that a grant can be sent without the core's lock.
type paths struct {
	mu       spin.Mutex
	state    fallback.Paths
	measured clock.Instant // When state was last given the backlog.
}

// lockPaths locks s.Paths, and brings its backlog up to date. So whichever goroutine runs first after a stall finds that the process is behind.
func (s *Shell) lockPaths(now clock.Instant) *paths {
	p := &s.Paths
	p.mu.Lock()
	if p.measured.TryReset(fallback.BacklogLife, now) {
		p.state.NoteBacklog(now, s.Endpoint.PeerBacklog())
	}
	return p
}

// postAll sends messages to peers as datagrams, in one system call.
func (s *Shell) postAll(now clock.Instant, messages []msg.Addressed) {
	if len(messages) == 0 {
		return
	}
	batch := s.Endpoint.NewBatch()
	defer batch.Finish()
	for _, m := range messages {
		s.Paths.NoteExchange(now, m.To, m.Message)
		if m.Message.AboutLease() {
			s.Post(now, batch, m.To, m.Message.AppendLease(batch.Scratch()), true)
		} else if m.Hedge {
			s.Endpoint.PostHedge(string(m.To), m.Message.Encode())
		} else {
			s.postInParts(now, batch, m.To, m.Message)
		}
		if asksForCluster(m.Message) { // The address may be a proxy that passes only TCP, and its silence would count against the cluster.
			s.Endpoint.Send(string(m.To), m.Message.Encode())
		}
	}
}

// asksForCluster reports whether a message holds a starting server's questions about its configured addresses.
func asksForCluster(m *msg.Message) bool {
	return len(m.Requests) > 0 && m.Requests[0].Mode == wire.Locate && identity.IsName(m.Requests[0].Cluster)
}

// hedges reports whether a message goes in datagrams too if its link is stuck. Those do without which a server that has a lease
// soon cannot use it. A member's core hedges those to other members itself.
func (s *Shell) hedges(m *msg.Message) bool {
	switch s.Core.(type) {
	case *server.Server:
		return m.Proposal != nil
	case *store.Member:
		return m.Raised != nil || m.Deltas != nil
	}
	return false
}

// postInParts posts a message. A list of replies whose routes make it too large is posted in halves.
func (s *Shell) postInParts(now clock.Instant, batch *transport.Batch, to ids.Address, message *msg.Message) {
	payload, half := message.Encode(), len(message.Replies)/2
	if len(payload) <= transport.MaxPostBytes || half == 0 {
		s.post(now, batch, to, payload, false, fallback.EndsExchange(message))
		if needsCopy(message, len(payload)) {
			s.Endpoint.Send(string(to), payload)
		} else if message.Proposal != nil && len(payload) >= udp.MaxPacketBytes { // It has gone on the link, and sealed tenants wait for it.
			s.Endpoint.PostHedge(string(to), payload)
		}
		return
	}
	s.postInParts(now, batch, to, &msg.Message{Cluster: message.Cluster, Descent: message.Descent, Replies: message.Replies[:half]})
	s.postInParts(now, batch, to, &msg.Message{Cluster: message.Cluster, Descent: message.Descent, Replies: message.Replies[half:]})
}

// smallPayloadBytes leaves room for the sender's address and encryption in the 512 bytes that any path should take.
const smallPayloadBytes = 256

// needsCopy reports whether a posted message goes on the link too. A path may drop only large datagrams. The peer then gets
// the renewals, and so reports no trouble. A forwarder finds that out by itself, but each repeat of a proposal would be lost.
// A message that fits no datagram has gone on the link already.
func needsCopy(m *msg.Message, bytes int) bool {
	return m.Proposal != nil && bytes > smallPayloadBytes && bytes < udp.MaxPacketBytes
}

// Post adds a datagram for a peer to a batch. If the peer has reported that our datagrams do not arrive, a copy goes on
// the TCP link. If the peer's datagrams do not arrive here, the peer is told so.
func (s *Shell) Post(now clock.Instant, batch *transport.Batch, to ids.Address, payload []byte, express bool) {
	s.post(now, batch, to, payload, express, false)
}

func (s *Shell) post(now clock.Instant, batch *transport.Batch, to ids.Address, payload []byte, express, endsExchange bool) {
	p := s.lockPaths(now)
	copied, notice := p.state.NoteSent(now, to, endsExchange)
	port := p.state.Port(to)
	p.mu.Unlock()
	keyless := batch.PostFrom(port, string(to), payload, express)
	if keyless {
		s.lockPaths(now).state.NoteKeyless(now, to)
		p.mu.Unlock()
		return
	}
	if notice != nil {
		s.Endpoint.Doubt(string(to))
		s.send(to, notice)
	}
	if copied {
		s.Endpoint.Send(string(to), slices.Clone(payload))
	}
}

// NoteArrival records by which way a peer has been heard.
func (s *Shell) NoteArrival(now clock.Instant, a *transport.Arrival) {
	p := s.lockPaths(now)
	defer p.mu.Unlock()
	if a.Datagram {
		p.state.NoteReceived(now, ids.Address(a.From), a.Serial)
	} else {
		p.state.NoteReceivedOnLink(ids.Address(a.From), a.Serial)
	}
}

// NoteExchange shows a peer's message to the fallback.
func (p *paths) NoteExchange(now clock.Instant, peer ids.Address, m *msg.Message) {
	if m.Renew == nil && m.Requests == nil { // Most messages need no lock.
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.state.NoteExchange(now, peer, m)
}

func (s *Shell) handleNotice(now clock.Instant, from ids.Address, notice *msg.Unheard) *msg.Message {
	p := s.lockPaths(now)
	defer p.mu.Unlock()
	return p.state.HandleNotice(now, from, notice)
}

func (p *paths) copying(now clock.Instant) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.state.Copying(now)
}
