//go:build !linux

package socket

import (
	"net"
	"sync"

	"golang.org/x/sys/unix"
)

// pollMillis is how long a change of the watched streams may go unnoticed.
const pollMillis = 5

// Poller lets one goroutine read many Streams. This portable version takes time for each stream that it watches.
type Poller struct {
	mu      sync.Mutex
	watched map[Stream]bool // Nil once closed.
}

// NewPoller returns a Poller that watches nothing.
func NewPoller() (*Poller, error) { return &Poller{watched: map[Stream]bool{}}, nil }

// Watch adds a stream. Any goroutine may call it.
func (p *Poller) Watch(s Stream) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.watched == nil {
		return net.ErrClosed
	}
	p.watched[s] = true
	return nil
}

// Unwatch removes a stream, if it is watched, as it must be before it is closed. Any goroutine may call it.
func (p *Poller) Unwatch(s Stream) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.watched, s)
}

// Wait returns streams that have bytes to read, or have ended. It may return none. It fails once the Poller is closed.
func (p *Poller) Wait() (ready []Ready, _ error) {
	var all []unix.PollFd
	p.mu.Lock()
	closed := p.watched == nil
	for s := range p.watched {
		all = append(all, unix.PollFd{Fd: int32(s), Events: unix.POLLIN})
	}
	p.mu.Unlock()
	if closed {
		return nil, net.ErrClosed
	}
	_, _ = unix.Poll(all, pollMillis) // If it is interrupted, no stream is ready.
	for _, fd := range all {
		if fd.Revents != 0 {
			ready = append(ready, Ready{Stream(fd.Fd), fd.Revents&^unix.POLLIN != 0})
		}
	}
	return ready, nil
}

// Close ends all later Waits.
func (p *Poller) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.watched = nil
}
