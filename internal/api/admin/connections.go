package admin

import (
	"context"
	"net"
	"strings"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/dial"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/net/resolve"
	"github.com/ledgerline/tso/internal/net/stream"
)

// connections are those that the calls of one command share. A handshake costs a member far more than a call does.
type connections struct {
	key ids.KeyID // That the files had when the first could have been made.

	mu   sync.Mutex
	open map[string]*grpc.ClientConn // Nil once they have been closed.
}

// Connected returns a client that is Remembering, and whose calls share their connections until disconnect is called.
func (c Client) Connected() (_ Client, disconnect func()) {
	if c.shared != nil {
		return c, func() {}
	}
	c.shared = &connections{key: c.presentKey(), open: map[string]*grpc.ClientConn{}}
	return c.Remembering(), c.shared.close
}

// Renewed reports whether the certificate's files have got another key than a Connected client's connections may show.
func (c Client) Renewed() bool { return c.shared.key != c.presentKey() }

func (c Client) presentKey() ids.KeyID {
	if c.Credentials == nil || c.Credentials.Dir() == "" {
		return 0
	}
	self, _ := c.Credentials.Self() // The store will say what is wrong with a certificate.
	return self.Key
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
		conn, err := c.open(member)
		if err != nil {
			return namingConn{}, err
		}
		s.open[member] = conn
	}
	return namingConn{s.open[member], member, c.target, new(peer.Peer)}, nil
}

// atIP joins a name to one of its IPs, as in "store.example:7001 at 10.0.0.2:7001". That serves as a member's address.
const atIP = " at "

func (c Client) open(member string) (*grpc.ClientConn, error) {
	if name, target, isOneIP := strings.Cut(member, atIP); isOneIP {
		return stream.ConnectAt(target, name, c.Credentials, trust.Store)
	}
	return stream.ConnectFrom(c.Source, member, c.Credentials, trust.Store)
}

// findMembersBehind sends the address of each member that a name stands for, if the name has several IPs and the call is slow.
// The one that the name's own connection has reached may be paused, or cut off from the others.
func findMembersBehind(ctx context.Context, name string, found chan<- string) {
	if !dial.Sleep(ctx, dial.HedgeDelay) {
		return
	}
	for _, target := range resolve.Several(ctx, name) {
		select {
		case found <- name + atIP + target:
		case <-ctx.Done():
		}
	}
}
