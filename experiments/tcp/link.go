//go:build linux

package main

import (
	"net"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/core/wire"
)

// These match what the library does with its gRPC streams.
const (
	dialTimeout  = 250 * time.Millisecond // TCP would wait a second to repeat a lost first packet.
	redialPause  = 50 * time.Millisecond
	replyTimeout = 2 * time.Second
)

// link is a client's connection to one server. It is dialled when there is something to send.
type link struct {
	address string
	receive func([]wire.Reply)
	broken  func()

	mu      sync.Mutex
	conn    net.Conn
	running bool
	closed  bool
	out     []byte    // Frames that wait for the connection.
	owed    time.Time // When the oldest unanswered write was made. Zero if a reply has arrived since.
}

// send writes on the caller's goroutine, as the datagram client does.
func (l *link) send(requests []wire.Request) {
	body := bodies.Get().(*[wire.MaxDatagramBytes]byte)
	defer bodies.Put(body)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.out = appendFrame(l.out, wire.EncodeRequests(body[:], 0, requests...))
	if !l.running {
		l.running = true
		go l.run()
	}
	l.flush()
}

func (l *link) flush() {
	if l.conn == nil {
		return
	}
	if l.owed.IsZero() {
		l.owed = time.Now()
	} else if time.Since(l.owed) > replyTimeout {
		l.conn.Close()
	}
	_, _ = l.conn.Write(l.out) // The reader notices.
	l.out = l.out[:0]
}

func (l *link) run() {
	dialer := net.Dialer{Timeout: dialTimeout, KeepAlive: -1}
	if conn, err := dialer.Dial("tcp", l.address); err == nil {
		if l.adopt(conn) {
			l.read(conn)
		}
		conn.Close()
		l.adopt(nil)
	}
	l.broken()
	time.Sleep(redialPause)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.running, l.out = false, nil
}

func (l *link) adopt(conn net.Conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conn, l.owed = conn, time.Time{}
	l.flush()
	return !l.closed
}

func (l *link) read(conn net.Conn) {
	buffer := make([]byte, 2*maxFrameBytes)
	var replies []wire.Reply
	for kept := 0; ; {
		n, err := conn.Read(buffer[kept:])
		if err != nil {
			return
		}
		l.mu.Lock()
		l.owed = time.Time{}
		l.mu.Unlock()
		kept = copy(buffer, eachFrame(buffer[:kept+n], func(body []byte) {
			replies, _ = wire.ParseReplies(replies[:0], body) // A bad frame gives none.
			l.receive(replies)
		}))
	}
}

func (l *link) close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	if l.conn != nil {
		l.conn.Close()
	}
}
