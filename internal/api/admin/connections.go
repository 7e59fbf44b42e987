package admin

import (
	"net"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/net/stream"
)

// connections are those that the calls of one command share. A handshake costs a member far more than a call does.
type connections struct {
	mu   sync.Mutex
	open map[string]*grpc.ClientConn // Nil once they have been closed.
}

// Connected returns a client that is Remembering, and whose calls share their connections until disconnect is called.
func (c Client) Connected() (_ Client, disconnect func()) {
	if c.shared != nil {
		return c, func() {}
	}
	c.shared = &connections{open: map[string]*grpc.ClientConn{}}
	return c.Remembering(), c.shared.close
}

func (s *connections) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, conn := range s.open {
		conn.Close()
	}
	s.open = nil
}

// connect returns the connection of a Connected client to a member. It only parses the address, and the first call dials.
func (c Client) connect(member string) (namingConn, error) {
	s := c.shared
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == nil {
		return namingConn{}, net.ErrClosed
	}
	if s.open[member] == nil {
		conn, err := stream.Connect(member, c.Credentials, trust.Store)
		if err != nil {
			return namingConn{}, err
		}
		s.open[member] = conn
	}
	return namingConn{s.open[member], member, c.target, new(peer.Peer)}, nil
}
