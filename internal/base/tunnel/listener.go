package tunnel

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/ledgerline/tso/internal/base/entropy"
)

// cookiePeriod is how often cookies change. Each is good for one period more.
const cookiePeriod = 10 * time.Second

// Listener accepts tunnels on a UDP port that its caller reads. Anyone can forge a datagram's source, so the listener keeps
// nothing for an address until a cookie has come back from there. It is safe for concurrent use.
type Listener struct {
	local  net.Addr
	send   func([]byte, netip.AddrPort)
	accept func(*Conn)
	secret [32]byte
	began  time.Time
	conns  sync.Map // From connKey to *Conn.
}

type connKey struct {
	peer netip.AddrPort
	id   uint64
}

// NewListener returns a listener that passes each new tunnel to accept, which must limit their number, and close each in
// the end. Neither function may block.
func NewListener(local net.Addr, send func(datagram []byte, to netip.AddrPort), accept func(*Conn)) *Listener {
	l := &Listener{local: local, send: send, accept: accept, began: time.Now()}
	entropy.Read(l.secret[:])
	return l
}

// Receive handles a datagram that begins with Kind, and does not keep it. It fails only if the datagram is malformed.
// A caller that has a backlog says so, and then spends no time on those that belong to no tunnel.
func (l *Listener) Receive(datagram []byte, from netip.AddrPort, backlog bool) error {
	p, err := decode(datagram)
	if err != nil {
		return err
	}
	key := connKey{from, p.tunnel}
	switch c, known := l.conns.Load(key); {
	case known:
		c.(*Conn).receive(p)
	case backlog:
	case p.form == formHello:
		l.send(packet{form: formCookie, tunnel: p.tunnel, number: l.cookie(key, 0), stamp: p.stamp}.encode(), from)
	case p.form == formOpen && (p.number == l.cookie(key, 0) || p.number == l.cookie(key, 1)):
		l.open(key, p)
	case p.form == formData:
		l.send(packet{form: formClose, tunnel: p.tunnel}.encode(), from)
	}
	return nil
}

func (l *Listener) open(key connKey, p packet) {
	send := func(datagram []byte) { l.send(datagram, key.peer) }
	c := newConn(key.id, l.local, net.UDPAddrFromAddrPort(key.peer), p.stamp, send, func() { l.conns.Delete(key) })
	// A late copy of an opening makes a closed tunnel anew. The copies of its segments then have the wrong numbers.
	c.read = entropy.Uint64() >> 1
	c.reported = c.read
	if _, known := l.conns.LoadOrStore(key, c); !known { // Another reader may have had a copy of the packet.
		c.receive(p)
		l.accept(c)
	}
}

// cookie returns a tunnel's cookie as it was some periods ago.
func (l *Listener) cookie(key connKey, periodsAgo uint64) uint64 {
	text := binary.BigEndian.AppendUint64(nil, uint64(time.Since(l.began)/cookiePeriod)-periodsAgo)
	mac := hmac.New(sha256.New, l.secret[:])
	mac.Write(key.peer.AppendTo(binary.BigEndian.AppendUint64(text, key.id)))
	return binary.BigEndian.Uint64(mac.Sum(nil))
}
