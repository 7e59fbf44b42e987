package tunnel

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	// window is how many segments may be written and not yet read. An acknowledgement has a bit for each.
	window = 64
	// BufferBytes is the most that a tunnel holds in each direction.
	BufferBytes = window * segmentBytes

	// The congestion window is how many segments may be in flight. It grows by one for each that arrives, and halves at a loss.
	firstCongestionWindow, leastCongestionWindow = 10, 2

	// leastRetransmit is the time allowed for an acknowledgement, beyond two round trips.
	leastRetransmit = 20 * time.Millisecond
	// A tunnel fails if nothing is acknowledged for stallTimeout, or on a long path for stallRetransmits of those times.
	// As on a link over TCP, a new connection recovers from a partition sooner than an old one would.
	stallTimeout, stallRetransmits = time.Second, 4
	// maxRoundTrip is the longest round trip at which a lease is granted.
	maxRoundTrip = 3 * time.Second
)

var errStalled = errors.New("the peer has stopped acknowledging the tunnel's datagrams")

// Conn is one tunnel. It differs from a TCP connection only in that Close repeats nothing that is lost.
type Conn struct {
	id            uint64
	local, remote net.Addr
	send          func([]byte) // Never blocks.
	release       func()       // Called once, when the tunnel ends.
	began         time.Time

	mu      sync.Mutex
	changed sync.Cond
	err     error // Why the tunnel has ended, or nil.

	readDeadline, writeDeadline time.Time

	in       [window][]byte // The segments that have arrived, each at its number modulo window.
	read     uint64         // The number of the next to be read.
	reported uint64         // What the peer was last told of that.

	out              []*segment // Those that the peer is not known to have read.
	outFrom          uint64     // The number of the first.
	congestionWindow int
	roundTrip        time.Duration
	awaitedSince     time.Time // Since when an acknowledgement has been awaited. Zero if none is.
	retransmit       *time.Timer
}

type segment struct {
	data []byte
	sent time.Time // Zero until it has been.
	held bool      // It has arrived.
}

func newConn(id uint64, local, remote net.Addr, roundTrip time.Duration, send func([]byte), release func()) *Conn {
	c := &Conn{
		id: id, local: local, remote: remote, send: send, release: release, began: time.Now(),
		congestionWindow: firstCongestionWindow, roundTrip: min(max(roundTrip, 0), maxRoundTrip),
	}
	c.changed.L = &c.mu
	return c
}

// Read returns all that has arrived in order before it reports the tunnel's end.
func (c *Conn) Read(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.await(&c.readDeadline, func() bool { return c.in[c.read%window] != nil }); err != nil {
		return 0, err
	}
	next := &c.in[c.read%window]
	n := copy(p, *next)
	*next = (*next)[n:]
	if len(*next) == 0 {
		*next = nil
		c.read++
	}
	if c.read-c.reported >= window/2 && c.err == nil {
		c.acknowledge(0)
	}
	return n, nil
}

func (c *Conn) Write(p []byte) (written int, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for data := range slices.Chunk(p, segmentBytes) {
		if err := c.await(&c.writeDeadline, func() bool { return c.err == nil && len(c.out) < window }); err != nil {
			return written, err
		}
		c.out, written = append(c.out, &segment{data: slices.Clone(data)}), written+len(data)
		c.transmit()
	}
	return written, nil
}

// await waits until ready, or returns why it cannot. The caller holds c.mu.
func (c *Conn) await(deadline *time.Time, ready func() bool) error {
	for {
		switch {
		case !deadline.IsZero() && time.Until(*deadline) <= 0:
			return os.ErrDeadlineExceeded
		case ready():
			return nil
		case c.err != nil:
			return c.err
		case deadline.IsZero():
			c.changed.Wait()
		default:
			alarm := time.AfterFunc(time.Until(*deadline), func() { c.update(func() {}) })
			c.changed.Wait()
			alarm.Stop()
		}
	}
}

// update makes a change under the lock, and has those who wait look again.
func (c *Conn) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	c.changed.Broadcast()
}

// transmit sends the segments that are new or seem lost, as far as the congestion window allows. The caller holds c.mu.
func (c *Conn) transmit() {
	now, timeout := time.Now(), 2*c.roundTrip+leastRetransmit
	var due []int
	inFlight, nextTimeout := 0, timeout
	for i, s := range c.out {
		switch age := now.Sub(s.sent); {
		case s.held && (i > 0 || len(c.out) < window): // The first of a full window is repeated, in case the news of its reading was lost.
		case age < timeout:
			inFlight, nextTimeout = inFlight+1, min(nextTimeout, timeout-age)
		default:
			due = append(due, i)
		}
	}
	switch {
	case c.err != nil || inFlight+len(due) == 0:
		c.awaitedSince = time.Time{}
		return
	case c.awaitedSince.IsZero():
		c.awaitedSince = now
	case now.Sub(c.awaitedSince) > max(stallTimeout, stallRetransmits*timeout):
		c.end(errStalled)
		return
	}
	if len(due) > 0 && !c.out[due[0]].sent.IsZero() {
		c.congestionWindow = max(c.congestionWindow/2, leastCongestionWindow)
	}
	for _, i := range due[:min(len(due), max(c.congestionWindow-inFlight, 0))] {
		c.out[i].sent = now
		c.send(packet{form: formData, tunnel: c.id, number: c.outFrom + uint64(i), stamp: now.Sub(c.began), data: c.out[i].data}.encode())
	}
	if c.retransmit == nil {
		c.retransmit = time.AfterFunc(nextTimeout, func() { c.update(c.transmit) })
	}
	c.retransmit.Reset(nextTimeout)
}

// receive handles a packet from the peer, and does not keep its data.
func (c *Conn) receive(p packet) {
	c.update(func() {
		switch {
		case c.err != nil:
		case p.form == formClose:
			c.end(io.EOF)
		case p.form == formOpen:
			c.acknowledge(0)
		case p.form == formAck:
			c.takeAcknowledgement(p)
		case p.form == formData && len(p.data) > 0:
			if place := &c.in[p.number%window]; p.number-c.read < window && *place == nil {
				*place = slices.Clone(p.data)
			}
			c.acknowledge(p.stamp)
		}
	})
}

func (c *Conn) acknowledge(stamp time.Duration) {
	ack := packet{form: formAck, tunnel: c.id, number: c.read, stamp: stamp}
	for i := range uint64(window) {
		if c.in[(c.read+i)%window] != nil {
			ack.held |= 1 << i
		}
	}
	c.reported = c.read
	c.send(ack.encode())
}

func (c *Conn) takeAcknowledgement(ack packet) {
	if ack.number > c.outFrom+uint64(len(c.out)) {
		return
	}
	if ack.stamp != 0 {
		c.roundTrip += (min(max(time.Since(c.began)-ack.stamp, 0), maxRoundTrip) - c.roundTrip) / 4
	}
	for i, s := range c.out {
		if number := c.outFrom + uint64(i); !s.held && (number < ack.number || ack.held>>(number-ack.number)&1 != 0) {
			s.held, c.congestionWindow = true, min(c.congestionWindow+1, window)
		}
	}
	if ack.number > c.outFrom {
		c.out, c.outFrom = slices.Delete(c.out, 0, int(ack.number-c.outFrom)), ack.number
	}
	c.awaitedSince = time.Time{}
	c.transmit()
}

// end ends the tunnel, unless it has ended. The caller holds c.mu.
func (c *Conn) end(why error) {
	if c.err != nil {
		return
	}
	if why != io.EOF {
		c.send(packet{form: formClose, tunnel: c.id}.encode()) // If this is lost, the peer finds out when it next writes.
	}
	c.err, c.out = why, nil
	c.release()
}

// Close ends the tunnel at once.
func (c *Conn) Close() error {
	c.update(func() {
		c.end(net.ErrClosed)
		c.err, c.in = net.ErrClosed, [window][]byte{}
	})
	return nil
}

// Ended reports whether the tunnel has failed, or either side has closed it.
func (c *Conn) Ended() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err != nil
}

func (c *Conn) LocalAddr() net.Addr  { return c.local }
func (c *Conn) RemoteAddr() net.Addr { return c.remote }

func (c *Conn) SetDeadline(t time.Time) error {
	c.update(func() { c.readDeadline, c.writeDeadline = t, t })
	return nil
}

func (c *Conn) SetReadDeadline(t time.Time) error {
	c.update(func() { c.readDeadline = t })
	return nil
}

func (c *Conn) SetWriteDeadline(t time.Time) error {
	c.update(func() { c.writeDeadline = t })
	return nil
}
