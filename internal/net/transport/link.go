package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"time"
)

const (
	maxQueuedBytes = 8 << 20 // A peer's queue takes no more once it holds this much.
	overheadBytes  = 64      // Charged for each message, so that empty ones fill a queue too.
	// The age at which a message is dropped, if its peer is unreachable or its queue is full. By then the sender has
	// newer messages.
	maxQueuedAge = time.Second
	idleTimeout  = 30 * time.Second

	// A connection is closed if a write takes longer than stallTimeout, plus timePerMiB for each MiB.
	stallTimeout = 2 * time.Second
	timePerMiB   = time.Second
)

// link carries messages one way, to one peer, over TCP, and reconnects as needed. The link's goroutine (see run)
// owns every field except the queue.
type link struct {
	*Endpoint
	peer        string
	wake        chan struct{} // Holds a token when a message has been queued.
	rekeyWanted chan struct{} // Holds a token when the peer needs a new key.

	queue       []message // Guarded by Endpoint.mu.
	queuedBytes int       // Guarded by Endpoint.mu.

	conn     *net.TCPConn // Nil between connections.
	secured  *tls.Conn    // Over conn, if there are credentials.
	dialed   time.Time
	unwatch  func() bool // Cancels the callback that closes conn when the endpoint closes.
	nextDial time.Time
	pause    time.Duration // Between the last dial and nextDial.
}

type message struct {
	payload []byte
	queued  time.Time
}

func (m message) cost() int { return len(m.payload) + overheadBytes }

// Send queues payload for a peer's TCP link. It never blocks, may drop messages, and owns payload.
// Messages arrive in order, except that the last of a broken connection may trail the first of the next.
func (e *Endpoint) Send(to string, payload []byte) {
	if len(payload) > MaxPayloadBytes {
		e.log.warn("dropped a message that is too large", "peer", to, "bytes", len(payload), "limit", MaxPayloadBytes)
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	l := e.getOrCreateLink(to)
	if l == nil {
		return
	}
	if l.queuedBytes >= maxQueuedBytes {
		l.dropStale()
	}
	if l.queuedBytes >= maxQueuedBytes {
		e.log.warn("dropped a message: the peer's queue is full", "peer", to)
		return
	}
	m := message{payload, time.Now()}
	l.queue = append(l.queue, m)
	l.queuedBytes += m.cost()
	signal(l.wake)
}

// rekey makes the link to a peer reconnect, which gives it a new datagram key.
func (e *Endpoint) rekey(peer string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	l := e.getOrCreateLink(peer)
	if l != nil {
		signal(l.rekeyWanted)
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// getOrCreateLink returns the link to a peer, or nil if the endpoint is closing or has too many links. The caller
// holds e.mu.
func (e *Endpoint) getOrCreateLink(peer string) *link {
	if l := e.links[peer]; l != nil || e.links == nil {
		return l
	}
	if len(e.links) >= maxPeers {
		e.log.warn("dropped a message: too many peers", "peer", peer, "limit", maxPeers)
		return nil
	}
	l := &link{Endpoint: e, peer: peer, wake: make(chan struct{}, 1), rekeyWanted: make(chan struct{}, 1)}
	e.links[peer] = l
	e.senders.Go(l.run)
	return l
}

func (l *link) run() {
	defer l.disconnect()
	idle := time.NewTimer(idleTimeout)
	defer idle.Stop()
	for {
		select {
		case <-l.wake:
			l.flush()
		case <-l.rekeyWanted:
			l.reconnect()
		case <-l.closing:
			l.flush()
			return
		case <-idle.C:
			if l.tryRetire() {
				return
			}
		}
		idle.Reset(idleTimeout)
	}
}

// tryRetire removes an idle link from the endpoint. It returns false if a message has just been queued.
func (l *link) tryRetire() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) > 0 {
		return false
	}
	delete(l.links, l.peer)
	return true
}

// flush writes out the queue, connecting first if necessary. It stops trying to connect once every queued message is
// stale.
func (l *link) flush() {
	if l.conn != nil {
		keyExpired := l.secured != nil && l.keys.to(l.peer) == nil
		if keyExpired || broken(l.conn) {
			l.disconnect()
		}
	}
	for l.conn == nil {
		remaining := l.prune()
		if remaining == 0 {
			return
		}
		select {
		case <-time.After(time.Until(l.nextDial)):
			l.connect()
		case <-l.rekeyWanted: // The peer has probably restarted, so do not wait out the backoff.
			l.reconnect()
		case <-l.life.Done():
			return
		}
	}
	if err := l.write(l.take()); err != nil {
		l.log.warn("lost the link to a peer", "peer", l.peer, "reason", err)
		_ = l.conn.SetLinger(0) // Otherwise the kernel would go on trying to deliver the unsent data.
		l.disconnect()
	}
}

// reconnect replaces the connection to get a new key. It skips the backoff, because a lease may depend on the key.
// It does wait for minDialPause, so that a flood of forged formUnknownKey datagrams cannot cause a flood of
// handshakes.
func (l *link) reconnect() {
	if !sleep(l.life, time.Until(l.dialed.Add(minDialPause))) {
		return
	}
	l.disconnect()
	l.connect()
	select {
	case <-l.rekeyWanted: // A request made during the handshake was about the old key.
	default:
	}
}

func (l *link) connect() {
	started := time.Now()
	l.dialed = started
	l.pause = min(max(2*l.pause, minDialPause), maxDialPause)
	l.nextDial = started.Add(l.pause)
	address, known := l.names.Address(l.peer)
	if !known {
		return
	}
	conn, err := l.dial(address)
	if err == nil && l.credentials != nil {
		l.secured, err = l.dialTLS(conn)
		if err != nil {
			conn.Close()
		}
	}
	if err != nil {
		l.log.warn("cannot reach a peer", "peer", l.peer, "reason", err)
		return
	}
	l.conn, l.unwatch = conn, context.AfterFunc(l.life, func() { conn.Close() })
	l.pause, l.nextDial = 0, started.Add(minDialPause)
	l.prune()
}

func (l *link) disconnect() {
	if l.conn != nil {
		l.unwatch()
		l.conn.Close()
		l.conn = nil
	}
}

// prune drops stale messages, and returns how many messages remain.
func (l *link) prune() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dropStale()
	return len(l.queue)
}

// dropStale drops the messages that are older than maxQueuedAge. The caller holds l.mu.
func (l *link) dropStale() {
	stale, cutoff := 0, time.Now().Add(-maxQueuedAge)
	for ; stale < len(l.queue) && l.queue[stale].queued.Before(cutoff); stale++ {
		l.queuedBytes -= l.queue[stale].cost()
	}
	clear(l.queue[:stale])
	l.queue = l.queue[stale:]
}

func (l *link) take() (batch []message, bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	batch, bytes = l.queue, l.queuedBytes
	l.queue, l.queuedBytes = nil, 0
	return batch, bytes
}

// write hands a whole batch to the kernel at once.
func (l *link) write(batch []message, bytes int) error {
	heads := make([]byte, 0, len(batch)*(headerBytes+len(l.advertise)))
	parts := make(net.Buffers, 0, 2*len(batch))
	for _, m := range batch {
		start := len(heads)
		heads = appendHead(heads, l.advertise, nextSerial(), m.payload)
		parts = append(parts, heads[start:], m.payload)
	}
	if err := l.conn.SetWriteDeadline(time.Now().Add(timeToMove(bytes))); err != nil {
		return err
	}
	if l.secured == nil {
		_, err := parts.WriteTo(l.conn)
		return err
	}
	// Without the buffer, each part would cost a TLS record and a system call.
	records := bufio.NewWriterSize(l.secured, min(bytes+len(heads), smallFrameBytes))
	_, err := parts.WriteTo(records)
	return cmp.Or(err, records.Flush())
}

func timeToMove(bytes int) time.Duration { return stallTimeout + time.Duration(bytes>>20)*timePerMiB }
