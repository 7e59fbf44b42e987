//go:build linux

package main

import (
	"log"
	"net"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/tso/internal/api"
	"github.com/ledgerline/tso/internal/core/wire"
)

const (
	maxEvents = 256
	readBytes = 16 << 10
)

// loop is one core's share of the connections. It blocks in epoll itself, not in Go's poller.
type loop struct {
	oracle api.Oracle
	epoll  int
	conns  sync.Map // By descriptor.

	requests []wire.Request // Of the frame in hand.
}

// conn is a client's connection.
type conn struct {
	fd      int
	partial []byte           // The start of a frame. Only its loop touches this.
	reply   func(wire.Reply) // Its answer method, allocated once.

	mu      sync.Mutex
	out     []byte
	reading bool // The loop is reading and will flush, so all answers to one read leave in one write.
	closed  bool
}

// serveFrames spreads a listener's connections over count event loops.
func serveFrames(listener *net.TCPListener, oracle api.Oracle, count int) {
	loops := make([]*loop, count)
	for i := range loops {
		loops[i] = &loop{oracle: oracle, epoll: must(unix.EpollCreate1(unix.EPOLL_CLOEXEC))}
		go loops[i].run()
	}
	file := must(listener.File())
	defer file.Close()
	blocking := int(file.Fd())
	_ = unix.SetNonblock(blocking, false)
	for turn := 0; ; turn++ {
		if fd, _, err := unix.Accept4(blocking, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC); err == nil {
			loops[turn%count].add(fd)
		} else if err != unix.EINTR && err != unix.ECONNABORTED {
			log.Fatal("accept: ", err)
		}
	}
}

func (l *loop) add(fd int) {
	c := &conn{fd: fd}
	c.reply = c.answer
	l.conns.Store(int32(fd), c)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
	must(0, unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)}))
}

func (l *loop) run() {
	events, buffer := make([]unix.EpollEvent, maxEvents), make([]byte, readBytes)
	for {
		n, _ := unix.EpollWait(l.epoll, events, -1)
		for _, event := range events[:max(n, 0)] {
			found, _ := l.conns.Load(event.Fd)
			if c := found.(*conn); !l.read(c, buffer) {
				l.conns.Delete(event.Fd)
				c.close()
			}
		}
	}
}

// read answers what has arrived, and reports whether the connection is still good.
func (l *loop) read(c *conn, buffer []byte) bool {
	kept := copy(buffer, c.partial)
	n, err := unix.Read(c.fd, buffer[kept:])
	if n <= 0 {
		return err == unix.EAGAIN || err == unix.EINTR
	}
	c.setReading(true)
	defer c.setReading(false)
	c.partial = append(c.partial[:0], eachFrame(buffer[:kept+n], func(body []byte) {
		l.requests, _, _ = wire.ParseRequests(l.requests[:0], body) // A bad frame gives none.
		for _, request := range l.requests {
			l.oracle.Ask(request, c.reply)
		}
	})...)
	return len(c.partial) < maxFrameBytes
}

func (c *conn) setReading(reading bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.reading = reading
	c.flush()
}

var bodies = sync.Pool{New: func() any { return new([wire.MaxDatagramBytes]byte) }}

func (c *conn) answer(reply wire.Reply) {
	body := bodies.Get().(*[wire.MaxDatagramBytes]byte)
	defer bodies.Put(body)
	c.mu.Lock()
	defer c.mu.Unlock()
	var encoder wire.ReplyEncoder
	encoder.Reset(body[:])
	encoder.Add(&reply, wire.FullRoom)
	c.out = appendFrame(c.out, encoder.Finish())
	c.flush()
}

// flush gives up on a client that has let the kernel's whole buffer fill.
func (c *conn) flush() {
	if c.reading || c.closed || len(c.out) == 0 {
		return
	}
	if n, _ := unix.Write(c.fd, c.out); n < len(c.out) {
		_ = unix.Shutdown(c.fd, unix.SHUT_RDWR)
	}
	c.out = c.out[:0]
}

func (c *conn) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	_ = unix.Close(c.fd)
}
