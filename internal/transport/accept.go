package transport

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"time"
)

const (
	maxStreams   = 2 * maxPeers // Peers' connections, and those that have yet to say what they are.
	sniffTimeout = 5 * time.Second
	acceptPause  = 20 * time.Millisecond // After a failed accept, which mostly means no file descriptor is free.

	maxArrivingBytes = 4 * maxPayloadBytes // In unfinished frames, over all streams.
	smallFrameBytes  = 16 << 10

	http2Preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
)

func (e *Endpoint) acceptStreams() {
	slots := make(chan struct{}, maxStreams)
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
		select {
		case slots <- struct{}{}:
			go func() {
				e.route(conn)
				<-slots
			}()
		default:
			e.log.warn("refused a connection: too many are open", "source", conn.RemoteAddr(), "limit", maxStreams)
			conn.Close()
		}
	}
}

// route is the one place that tells the protocols on the port apart.
func (e *Endpoint) route(conn *net.TCPConn) {
	defer context.AfterFunc(e.life, func() { conn.Close() })()
	opening, err := sniff(conn)
	switch replay := (&sniffedConn{conn, opening}); {
	case err != nil:
		conn.Close()
	case opening[0] == kindPeer:
		if err := e.readPeer(replay); errors.Is(err, errMalformed) && e.life.Err() == nil {
			e.log.warn("dropped a connection", "source", conn.RemoteAddr(), "reason", err)
		}
		conn.Close()
	case bytes.Equal(opening, []byte(http2Preface)):
		e.grpc.admit(replay)
	default:
		e.http.admit(replay)
	}
}

// sniff reads until it has the HTTP/2 preface, or bytes that cannot become it.
func sniff(conn net.Conn) ([]byte, error) {
	if err := conn.SetReadDeadline(time.Now().Add(sniffTimeout)); err != nil {
		return nil, err
	}
	opening, size := make([]byte, len(http2Preface)), 0
	for size < len(opening) && strings.HasPrefix(http2Preface, string(opening[:size])) {
		n, err := conn.Read(opening[size:])
		if err != nil {
			return nil, err
		}
		size += n
	}
	return opening[:size], conn.SetReadDeadline(time.Time{})
}

// readPeer delivers frames until the stream ends. A malformed one ends it too: its size cannot be trusted,
// so there is no telling where the next begins.
func (e *Endpoint) readPeer(conn net.Conn) error {
	stream := &meter{stream: bufio.NewReaderSize(conn, readStepBytes), total: &e.arrivingBytes}
	defer stream.release()
	buffer := make([]byte, readStepBytes) // Larger frames get their own, so that an idle peer stays cheap.
	for {
		// Longer than the sender's idle timeout, so that it hangs up first and loses nothing.
		if err := conn.SetReadDeadline(time.Now().Add(idleTimeout + timeToMove(maxPayloadBytes))); err != nil {
			return err
		}
		frame, err := readFrame(stream, buffer)
		if err != nil {
			return err
		}
		if err := e.deliver(frame); err != nil {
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

// sniffedConn gives back the bytes that sniff took.
type sniffedConn struct {
	net.Conn
	opening []byte
}

func (c *sniffedConn) Read(p []byte) (int, error) {
	if len(c.opening) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.opening)
	c.opening = c.opening[n:]
	return n, nil
}

// CloseWrite lets net/http end a connection without a reset that could destroy its last response.
func (c *sniffedConn) CloseWrite() error { return c.Conn.(*net.TCPConn).CloseWrite() }
