package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/base/share"
	"github.com/ledgerline/tso/internal/net/port"
)

const (
	kindTLS = 0x16 // The first byte of a TLS handshake.
	// peerProtocol is the ALPN name of a link between peers. The accepting side writes one byte: linkAccepted once it has
	// installed the link's datagram key, or linkRefused if the certificate is revoked. A store member then goes on to
	// write its secrets and revoked keys: see ticket.Keyring.Tell.
	peerProtocol              = "tso-peer"
	linkAccepted, linkRefused = kindPeer, 0

	// memberHint is like trust.ProcessHint, and a store member offers both.
	memberHint = "tso-member"

	// maxClientSlots limits the clients' handshakes that compute at once. It is small even on a large machine, whose
	// CPUs may be busy with other work.
	maxClientSlots = 4
	// maxSlotWait is how long a handshake waits for a slot before it is refused, at no cost in CPU. A handshake that
	// does begin therefore has most of dial.HandshakeTimeout left in which to finish.
	maxSlotWait = 2 * time.Second
	// usualHandshakeBytes has room for a post-quantum ClientHello and a chain of two RSA certificates.
	usualHandshakeBytes = 6 << 10
)

// protocols puts HTTP/1.1 before HTTP/2, which only gRPC speaks here. So curl and browsers, which offer both, never reach gRPC.
var protocols = []string{peerProtocol, relayProtocol, "http/1.1", "h2"}

var (
	errHandshakeBacklog = errors.New("too many handshakes are waiting")
	errAbandoned        = errors.New("the other side hung up before the handshake's turn came")
)

// handshakeSlots limit how many handshakes compute at once. Anyone can start a handshake, and thousands of them
// in the scheduler's queues would delay the timer that renews a lease. Addresses get equal shares of the slots' time.
//
// Clients get fewer slots than the readers leave of the scheduler's threads, which leaves a thread to accept connections. A backlog
// therefore forms here, where the newest handshake goes first (see share.Slots), and not in the kernel, where the
// oldest does.
type handshakeSlots struct {
	// The cluster's own processes have a slot to themselves, so that a crowd of clients cannot keep a restarted
	// process out. The slot is chosen before authentication, and anyone can say in a hello that it is a process. So the slot
	// is only for IPs at which a process has shown its certificate, and the others who say so share the newcomers' slot.
	processes, newcomers, others *share.Slots
	// Those who say that they are members have two such slots of their own. A member that starts is dialed by the whole fleet,
	// and can serve none of it until it has heard the other members.
	members, newMembers *share.Slots

	clientSlots int // How many the others have.
	known       knownIPs
}

func newHandshakeSlots(cores int) *handshakeSlots {
	clientSlots := min((cores+1)/2, maxClientSlots)
	return &handshakeSlots{
		clientSlots: clientSlots,
		processes:   share.NewSlots(1), newcomers: share.NewSlots(1), others: share.NewSlots(clientSlots),
		members: share.NewSlots(1), newMembers: share.NewSlots(1),
	}
}

func (e *Endpoint) chooseSlots(hello *tls.ClientHelloInfo, from netip.Addr) *share.Slots {
	if !slices.Contains(hello.SupportedProtos, trust.ProcessHint) {
		return e.handshakes.others
	}
	known, unknown := e.handshakes.processes, e.handshakes.newcomers
	if slices.Contains(hello.SupportedProtos, memberHint) {
		known, unknown = e.handshakes.members, e.handshakes.newMembers
	}
	if e.handshakes.known.has(from, &e.credentials.Revoked) {
		return known
	}
	return unknown
}

// acceptTLS runs the TLS handshake of an incoming connection, and records the peer's identity.
func (e *Endpoint) acceptTLS(c *port.Conn) error {
	h := &handshake{Conn: new(c.Opened), socket: c.Socket, source: c.Party, life: c.Open}
	secured, err := e.shakeHands(h)
	if errors.Is(err, errHandshakeBacklog) && c.Open.Err() == nil {
		e.pools.NoteShortage(ids.ShortOfHandshakes, c.Party)
	}
	if err != nil {
		return err
	}
	h.finished = true
	e.handshakesDone.Add(1)
	state := secured.ConnectionState()
	identity, err := e.credentials.Accepted(state)
	if err != nil {
		return err
	}
	if identity.Revoked && state.NegotiatedProtocol == peerProtocol {
		_, _ = secured.Write([]byte{linkRefused}) // If this is lost, the peer tries again.
		return trust.ErrRevoked
	}
	c.Conn, c.Opening = secured, nil
	c.Who = identity
	context.AfterFunc(c.Open, e.credentials.Revoked.AfterRevoked(identity, c.HangUp))
	if state.NegotiatedProtocol == peerProtocol && identity.Role.In(trust.Process) {
		e.settlePeer(c) // A peer may want only the key, and send nothing.
		e.handshakes.known.add(remoteIP(c.Socket), identity)
		e.keys.addIncoming(newKey(state, identity))
		_, err = c.Write([]byte{linkAccepted})
		if e.keyring.OfMember() {
			go func() {
				defer c.HangUp()
				e.keyring.Tell(c.Open, secured, identity)
			}()
		}
	}
	return err
}

// shakeHands runs a handshake in its slots. Merely to parse a crowd's ClientHellos can take all of a small machine. So while the
// process is behind, a client waits for a slot before that too.
func (e *Endpoint) shakeHands(h *handshake) (*tls.Conn, error) {
	defer h.release()
	if e.checkBehind() && !mayBeProcess(h.socket) {
		h.yieldsTo = e
		if err := h.begin(e.handshakes.others); err != nil {
			return nil, err
		}
		h.slots, h.hasQueued = nil, true // The first read gives up the slot.
	}
	secured := tls.Server(h, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		slots := e.chooseSlots(hello, remoteIP(h.socket))
		h.yieldsTo = nil
		if slots == e.handshakes.others {
			h.yieldsTo = e
		}
		if err := h.begin(slots); err != nil {
			return nil, err
		}
		config := e.credentials.Accepting()
		config.NextProtos = protocols
		return config, nil
	}})
	return secured, secured.Handshake()
}

// handshake is the net.Conn beneath an incoming TLS connection. It releases its slot for every read and write, so a
// handshake holds a slot only while it computes, and never while it waits for the other side.
type handshake struct {
	net.Conn
	socket net.Conn // The socket that Conn wraps.
	source share.Party
	life   context.Context // Ends when this process closes the socket.

	slots         *share.Slots // Nil until the ClientHello has been read.
	releaseSlot   func()       // Nil unless the handshake holds a slot now.
	tookSlot      time.Time
	yieldsTo      *Endpoint // Whose datagrams go first. Nil unless this is a client's handshake.
	hasQueued     bool      // It has had a slot before its ClientHello was read, and so goes before those that have not.
	receivedBytes int
	finished      bool
}

// party returns who is charged for the handshake's time. The cost of checking a chain of certificates can grow with the
// square of its length. So an address's unusually long handshakes are charged apart, and cannot shut out the usual ones
// of other hosts behind the same NAT or load balancer.
func (h *handshake) party() share.Party {
	if h.receivedBytes > usualHandshakeBytes {
		return h.source + ", long"
	}
	return h.source
}

// begin waits for a slot in which to answer the ClientHello. It fails if the wait is too long, or if the other side
// has closed the connection meanwhile.
func (h *handshake) begin(slots *share.Slots) error {
	ctx, cancel := context.WithTimeout(h.life, maxSlotWait)
	defer cancel()
	acquire := slots.Begin
	if h.hasQueued {
		acquire = slots.Resume
	}
	release, err := acquire(ctx, h.party())
	if err != nil {
		return errHandshakeBacklog
	}
	h.slots, h.releaseSlot, h.tookSlot = slots, release, time.Now()
	if hasEnded(h.socket) {
		return errAbandoned
	}
	return nil
}

func (h *handshake) release() {
	release := h.releaseSlot
	h.releaseSlot = nil
	switch {
	case release == nil:
	case h.yieldsTo != nil && h.yieldsTo.checkBehind():
		e, worked := h.yieldsTo, time.Since(h.tookSlot)
		go func() {
			defer release()
			e.yieldToDatagrams(worked)
		}()
	default:
		release()
	}
}

func (h *handshake) Read(p []byte) (n int, err error) {
	if h.finished {
		return h.Conn.Read(p)
	}
	h.release()
	n, err = h.Conn.Read(p)
	h.receivedBytes += n
	if err != nil || h.slots == nil {
		return n, err
	}
	h.releaseSlot, err = h.slots.Resume(h.life, h.party())
	if err != nil {
		return 0, err
	}
	h.tookSlot = time.Now()
	return n, nil
}

func (h *handshake) Write(p []byte) (int, error) {
	h.release()
	return h.Conn.Write(p)
}

// Handshakes returns how many incoming TLS handshakes have succeeded.
func (e *Endpoint) Handshakes() uint64 { return e.handshakesDone.Load() }
