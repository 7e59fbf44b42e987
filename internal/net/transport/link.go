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
	maxQueuedBytes = 8 << 20     // A peer's queue takes no more once it holds this much.
	overheadBytes  = 64          // Charged for each message, so that empty ones fill a queue too.
	maxQueuedAge   = time.Second // While a peer is unreachable or its queue full. The sender has newer things to say by then.
	idleTimeout    = 30 * time.Second

	// A stream is given up if it is slower than this: stallTimeout, plus timePerMiB for each MiB.
	stallTimeout = 2 * time.Second
	timePerMiB   = time.Second
)

// link carries messages one way, to one peer. Its goroutine owns all but the queue.
type link struct {
	*Endpoint
	peer string
	wake chan struct{}
	urge chan struct{} // Holds a token when the peer needs a new key.

	queue       []message // Guarded by Endpoint.mu.
	queuedBytes int       // Likewise.

	conn     *net.TCPConn // Nil between connections.
	secured  *tls.Conn    // Over conn, if there are credentials.
	dialed   time.Time
	unwatch  func() bool // Cancels the closing of conn at the endpoint's end.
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
	l := e.linkTo(to)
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

// rekey has the link to a peer connect afresh.
func (e *Endpoint) rekey(peer string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if l := e.linkTo(peer); l != nil {
		signal(l.urge)
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// linkTo returns nil if there can be no link. The caller holds e.mu.
func (e *Endpoint) linkTo(peer string) *link {
	if l := e.links[peer]; l != nil || e.links == nil {
		return l
	}
	if len(e.links) >= maxPeers {
		e.log.warn("dropped a message: too many peers", "peer", peer, "limit", maxPeers)
		return nil
	}
	l := &link{Endpoint: e, peer: peer, wake: make(chan struct{}, 1), urge: make(chan struct{}, 1)}
	e.links[peer] = l
	e.senders.Go(l.run)
	return l
}

func (l *link) run() {
	defer l.hangUp()
	idle := time.NewTimer(idleTimeout)
	defer idle.Stop()
	for {
		select {
		case <-l.wake:
			l.flush()
		case <-l.urge:
			l.reconnect()
		case <-l.closing:
			l.flush()
			return
		case <-idle.C:
			if l.retire() {
				return
			}
		}
		idle.Reset(idleTimeout)
	}
}

// retire makes the endpoint forget the link, unless a message has just come in.
func (l *link) retire() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) > 0 {
		return false
	}
	delete(l.links, l.peer)
	return true
}

// flush writes out the queue, or tries to connect until all of it is stale.
func (l *link) flush() {
	if l.conn != nil && (broken(l.conn) || l.secured != nil && l.keys.to(l.peer) == nil) {
		l.hangUp()
	}
	for l.conn == nil {
		if l.prune() == 0 {
			return
		}
		select {
		case <-time.After(time.Until(l.nextDial)):
			l.connect()
		case <-l.urge: // Most likely the peer is back.
			l.reconnect()
		case <-l.life.Done():
			return
		}
	}
	if err := l.write(l.take()); err != nil {
		l.log.warn("lost the link to a peer", "peer", l.peer, "reason", err)
		_ = l.conn.SetLinger(0) // Or the kernel would go on trying to deliver its backlog.
		l.hangUp()
	}
}

// reconnect does not back off, as a lease may depend on it, but a flood of forged puzzlement cannot hurry it.
func (l *link) reconnect() {
	if !sleep(l.life, time.Until(l.dialed.Add(minDialPause))) {
		return
	}
	l.hangUp()
	l.connect()
	select {
	case <-l.urge: // It was about the last key.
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
		if l.secured, err = l.dialTLS(conn); err != nil {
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

func (l *link) hangUp() {
	if l.conn != nil {
		l.unwatch()
		l.conn.Close()
		l.conn = nil
	}
}

// prune drops what is stale, and returns how many messages remain.
func (l *link) prune() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dropStale()
	return len(l.queue)
}

// dropStale is for callers that hold l.mu.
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
		heads = appendHead(heads, l.advertise, m.payload)
		parts = append(parts, heads[start:], m.payload)
	}
	if err := l.conn.SetWriteDeadline(time.Now().Add(timeToMove(bytes))); err != nil {
		return err
	}
	if l.secured == nil {
		_, err := parts.WriteTo(l.conn)
		return err
	}
	records := bufio.NewWriterSize(l.secured, min(bytes+len(heads), smallFrameBytes)) // Or each part would be a system call.
	_, err := parts.WriteTo(records)
	return cmp.Or(err, records.Flush())
}

func timeToMove(bytes int) time.Duration { return stallTimeout + time.Duration(bytes>>20)*timePerMiB }
