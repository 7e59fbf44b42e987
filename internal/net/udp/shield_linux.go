package udp

import (
	"net"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/tso/internal/base/socket"
)

// shield reads a socket that Go's poller does not watch. That poller also waits for room to write, so each packet that left
// would wake a thread for nothing. See journal/decisions/needless-wake-ups.md.
type shield struct {
	socket *Polled
	poller *socket.Poller
	free   func() error // Closes the socket, once.
}

// takeOver makes conn's socket that of p, behind a shield if one is wanted and can be had.
func (p *Polled) takeOver(conn *net.UDPConn, shielded bool) error {
	if !shielded {
		return p.readPlainly(conn)
	}
	poller, err := socket.NewPoller()
	if err != nil {
		return p.readPlainly(conn)
	}
	if !hasSpareDescriptor(conn) {
		poller.Close()
		return p.readPlainly(conn)
	}
	if err := p.detach(conn); err != nil {
		poller.Close()
		return err
	}
	p.reader = &shield{p, poller, sync.OnceValue(func() error { return unix.Close(p.owner) })}
	err = poller.Watch(socket.Stream(p.owner))
	if err != nil {
		p.reader.Close()
	}
	return err
}

// hasSpareDescriptor reports whether conn can be detached, which takes another descriptor for a moment, and closes it even if that fails.
func hasSpareDescriptor(conn *net.UDPConn) bool {
	copied, err := conn.File()
	if err == nil {
		copied.Close()
	}
	return err == nil
}

func (s *shield) Read(packet []byte) (int, error) {
	for {
		if _, err := s.poller.Wait(); err != nil {
			return 0, net.ErrClosed
		}
		if n, found := s.socket.TryRead(packet); found {
			return n, nil
		}
	}
}

// Close must follow the sender's stop, after which TryRead leaves the descriptor alone.
func (s *shield) Close() error {
	s.poller.Close()
	return s.free()
}
