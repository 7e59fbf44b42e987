package node

import (
	"sync"

	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/core/fallback"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/net/transport"
)

// paths is a fallback.Paths with a lock of its own, so that a grant can be sent without the core's lock.
type paths struct {
	mu    sync.Mutex
	state fallback.Paths
}

// fallBack is called for each message that goes to a peer as a datagram. If the peer has reported that our datagrams
// do not arrive, the message is encoded again for the TCP link. If the peer's datagrams do not arrive here, the peer is
// told so.
func (s *shell) fallBack(now clock.Instant, to ids.Address, encode func() []byte) {
	s.paths.mu.Lock()
	copied, notice := s.paths.state.NoteSent(now, to)
	s.paths.mu.Unlock()
	if notice != nil {
		s.endpoint.Doubt(string(to))
		s.send(to, notice)
	}
	if copied {
		s.endpoint.Send(string(to), encode())
	}
}

func (p *paths) noteArrival(now clock.Instant, a *transport.Arrival) {
	if a.Datagram {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.state.NoteReceived(now, ids.Address(a.From), a.Serial)
	}
}

func (p *paths) handleNotice(now clock.Instant, from ids.Address, notice *msg.Unheard) *msg.Message {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.state.HandleNotice(now, from, notice)
}

func (p *paths) copying(now clock.Instant) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.state.Copying(now)
}
