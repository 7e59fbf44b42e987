package transport

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
)

const (
	acceptPause = 20 * time.Millisecond // After a failed accept, which mostly means no file descriptor is free.

	maxArrivingBytes = 4 * MaxPayloadBytes // In unfinished frames, over all streams.
	smallFrameBytes  = 16 << 10

	http2Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
)

func (e *Endpoint) acceptStreams() {
	for {
		conn, err := e.tcp.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			e.log.warn("cannot accept a connection", "reason", err)
			sleep(e.life, acceptPause)
			continue
		}
		if g := e.lobby.enter(conn, conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()); g != nil {
			go e.route(g)
			runtime.Gosched() // Or the kernel's whole backlog would become goroutines at once.
		} else {
			e.log.warn("refused a connection: too many are open", "source", conn.RemoteAddr())
			conn.Close()
		}
	}
}

// route is the one place that tells the protocols on the port apart.
func (e *Endpoint) route(g *guest) {
	defer context.AfterFunc(e.life, func() { g.Close() })()
	switch err := e.greet(g); {
	case err != nil:
		g.Close()
	case g.opening[0] == kindPeer:
		if err := e.readPeer(g); (errors.Is(err, errMalformed) || errors.Is(err, errImpostor)) && e.life.Err() == nil {
			e.log.warn("dropped a connection", "source", g.RemoteAddr(), "reason", err)
		}
		g.Close()
	case bytes.Equal(g.opening, []byte(http2Preface)):
		e.usher(g, e.grpc)
	default:
		e.usher(g, e.http)
	}
}

// usher takes a client to its door, when its turn has come.
func (e *Endpoint) usher(g *guest, to *door) {
	if g.admit = e.admit; g.admit != nil {
		g.admit()
	}
	to.admit(g)
}

// greet finds out who a guest is, and how its protocol opens. Under TLS, one that does not use it stays a stranger.
func (e *Endpoint) greet(g *guest) error {
	switch err := g.sniff(); {
	case err != nil:
		return err
	case e.credentials == nil && g.opening[0] == kindTLS:
		e.log.warn("refused a TLS connection: this process was started without --tls", "source", g.RemoteAddr())
		return errMalformed
	case e.credentials == nil:
		g.welcome(trust.Unchecked)
	case g.opening[0] == kindTLS:
		if err := e.acceptTLS(g); err != nil {
			e.log.warn("a TLS handshake failed", "source", g.RemoteAddr(), "reason", err)
			return err
		}
		return g.sniff()
	}
	return nil
}

// sniff reads until it has the HTTP/2 preface, or bytes that cannot become it.
func (g *guest) sniff() error {
	// A link may be made only for its key, and then falls idle before it has said anything.
	if err := g.SetReadDeadline(time.Now().Add(2 * idleTimeout)); err != nil {
		return err
	}
	opening, size := make([]byte, len(http2Preface)), 0
	for size < len(opening) && strings.HasPrefix(http2Preface, string(opening[:size])) {
		n, err := g.Conn.Read(opening[size:])
		if err != nil {
			return err
		}
		size += n
	}
	g.opening = opening[:size]
	return g.SetReadDeadline(time.Time{})
}

// readPeer delivers frames until the stream ends. A malformed one ends it too: its size cannot be trusted,
// so there is no telling where the next begins.
func (e *Endpoint) readPeer(conn *guest) error {
	if !conn.identity.Role.In(trust.Process) {
		return fmt.Errorf("%w: %v may not send peers' messages", errImpostor, conn.identity)
	}
	stream := &meter{stream: bufio.NewReaderSize(conn, readStepBytes), total: &e.arrivingBytes}
	defer stream.release()
	buffer := make([]byte, readStepBytes) // Larger frames get their own, so that an idle peer stays cheap.
	for {
		// Longer than the sender's idle timeout, so that it hangs up first and loses nothing.
		if err := conn.SetReadDeadline(time.Now().Add(idleTimeout + timeToMove(MaxPayloadBytes))); err != nil {
			return err
		}
		frame, err := readFrame(stream, buffer)
		if err != nil {
			return err
		}
		if err := e.deliver(frame, conn.identity, false); err != nil {
			return err
		}
		stream.release()
	}
}

var errFlooded = errors.New("too many large frames are arriving at once")

// meter counts a stream's current frame toward maxArrivingBytes. Small frames always pass,
// so that those who hoard the allowance cannot silence a renewal or a heartbeat.
type meter struct {
	stream io.Reader
	total  *atomic.Int64
	held   int64
}

func (m *meter) Read(p []byte) (int, error) {
	if m.held > smallFrameBytes && m.total.Load() > maxArrivingBytes {
		return 0, errFlooded
	}
	n, err := m.stream.Read(p)
	m.held += int64(n)
	m.total.Add(int64(n))
	return n, err
}

func (m *meter) release() {
	m.total.Add(-m.held)
	m.held = 0
}
