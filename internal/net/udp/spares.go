package udp

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/core/flow"
)

// Spares are the sockets of a sender's spare ports: see package flow. Each is opened when it is first needed. Spares is
// safe for concurrent use, once its exported fields are set.
type Spares struct {
	IP net.IP // Where they send from. Nil stands for all.
	// Read takes in what a socket receives, until that is closed. It gets a goroutine of its own.
	Read func(*Polled)

	open    [flow.Spares]atomic.Pointer[Polled]
	reading sync.WaitGroup

	mu     sync.Mutex
	closed bool
	failed time.Time // When a socket last could not be opened.
}

// reopenGap is the time between tries. To look for a free port on a machine that has none costs more than many datagrams.
const reopenGap = time.Second

// At returns the socket of a spare port. It is nil for the usual port, and if none can be opened.
func (s *Spares) At(port flow.Port) *Polled {
	if port == 0 {
		return nil
	}
	if socket := s.open[port-1].Load(); socket != nil {
		return socket
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.closed && s.open[port-1].Load() == nil && time.Since(s.failed) >= reopenGap {
		s.tryOpen(port)
	}
	return s.open[port-1].Load()
}

func (s *Spares) tryOpen(port flow.Port) {
	socket, err := OpenPolledAt(s.IP)
	if err != nil {
		s.failed = time.Now()
		return
	}
	s.open[port-1].Store(socket)
	s.reading.Go(func() { s.Read(socket) })
}

// All yields the sockets that have been opened.
func (s *Spares) All(yield func(*Polled) bool) {
	for i := range s.open {
		if socket := s.open[i].Load(); socket != nil && !yield(socket) {
			return
		}
	}
}

// Close frees the sockets, and waits for the calls of Read to end.
func (s *Spares) Close() (err error) {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	for socket := range s.All {
		err = errors.Join(err, socket.Close())
	}
	s.reading.Wait()
	return err
}
