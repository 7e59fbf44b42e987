package node

import (
	"net/netip"
	"time"

	"github.com/ledgerline/tso/internal/auth/ticket"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/msg"
	"github.com/ledgerline/tso/internal/core/shed"
	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/transport"
	"github.com/ledgerline/tso/internal/net/udp"
)

// lockTries is how often a reader tries the core's lock before it sleeps. The tries take tens of microseconds in
// all.
const lockTries = 100_000

// sender is the client that sent a request as a datagram. The core keeps it as the request's msg.Asker.
type sender struct {
	socket   *udp.Socket
	peer     netip.AddrPort
	session  *ticket.Session // Nil without TLS.
	limit    int             // The request's size, decrypted. The reply may be no larger, to prevent amplification.
	answered bool            // The request's own reader sent the reply, and may reuse this struct. Until then the core may hold it.
}

// encodeReply writes a reply's datagram in buffer. Under TLS, scratch holds the reply until it is encrypted.
func (to *sender) encodeReply(reply *wire.Reply, buffer, scratch []byte) []byte {
	if to.session == nil {
		return reply.Datagram(buffer, to.limit)
	}
	return to.session.Seal(buffer, reply.Datagram(scratch, to.limit))
}

// reader answers the requests that arrive on one UDP socket, and is the hot path of a server. Each batch of
// datagrams takes the core's lock once, and allocates nothing unless the core parks a request.
type reader struct {
	shell   *shell
	socket  *udp.Socket
	shedder shed.Shedder

	requests [udp.BatchSize]wire.Request
	senders  [udp.BatchSize]*sender
	answers  []msg.Answer
	replies  udp.Batch
	scratch  [wire.FullPadding]byte

	now      clock.Instant // When the last batch ran, which is recent enough for shedding and for spacing warnings.
	warnedAt clock.Instant
}

func (s *shell) newReader(socket *udp.Socket) transport.Requests {
	r := &reader{shell: s, socket: socket}
	return r.handle
}

// handle answers one batch of datagrams. backlog says that the socket has more waiting.
func (r *reader) handle(packets []udp.Packet, backlog bool) {
	taken, shedCount, forbidden := r.parseBatch(packets)
	r.lock()
	r.answers = r.shell.step(r.answers[:0], func(now clock.Instant) {
		r.now = now
		r.shell.counts.shed += uint64(shedCount)
		r.shell.counts.replies[wire.Forbidden] += uint64(forbidden)
		for i := range taken {
			r.shell.core.Ask(now, r.requests[i], r.senders[i])
		}
	})
	for i := range r.answers {
		a := &r.answers[i]
		if to, ok := a.Asker.(*sender); ok && to.socket == r.socket {
			to.answered = true
			r.reply(&a.Reply, to)
		} else {
			deliver(a)
		}
	}
	r.socket.Write(&r.replies)
	r.shedder.NoteRead(r.now, backlog)
}

// lock takes the core's lock. It spins at first, because sleeping and waking would take longer than another reader's
// batch.
func (r *reader) lock() {
	for range lockTries {
		if r.shell.mu.TryLock() {
			return
		}
	}
	r.shell.mu.Lock()
}

// parseBatch fills r.requests and r.senders with the requests that the core should see. It returns how many requests
// it took, how many it shed, and how many named a tenant that the client's ticket does not allow.
func (r *reader) parseBatch(packets []udp.Packet) (taken, shedCount, forbidden int) {
	var wall time.Time
	if r.shell.verifier != nil {
		wall = time.Now()
	}
	for _, p := range packets {
		request := &r.requests[taken]
		from, err := r.parse(wall, p, request)
		if err != nil {
			if r.warnedAt.TryReset(warnInterval, r.now+1) {
				r.shell.log.Warn("dropped a datagram", "source", p.Peer, "reason", err)
			}
			continue
		}
		if from.session != nil && !from.session.Tenants.Allow(request.Tenant) {
			forbidden++
			r.reply(&wire.Reply{ID: request.ID, Verdict: wire.Forbidden}, &from)
			continue
		}
		if verdict := r.shedder.Judge(request.Tenant); verdict != shed.Serve {
			shedCount++
			if verdict == shed.Refuse {
				r.reply(&wire.Reply{ID: request.ID, Verdict: wire.Refused, Reason: wire.Overloaded}, &from)
			}
			continue
		}
		if last := r.senders[taken]; last == nil || !last.answered {
			r.senders[taken] = new(sender)
		}
		*r.senders[taken] = from
		taken++
	}
	return taken, shedCount, forbidden
}

// parse fills request from a packet. Under TLS the packet is first authenticated and decrypted.
func (r *reader) parse(wall time.Time, p udp.Packet, request *wire.Request) (from sender, err error) {
	if verifier := r.shell.verifier; verifier != nil {
		if p.Data, from.session, err = verifier.Open(wall, p.Data); err != nil {
			return from, err
		}
	}
	from.socket, from.peer, from.limit = r.socket, p.Peer, len(p.Data)
	return from, request.Parse(p.Data)
}

func (r *reader) reply(reply *wire.Reply, to *sender) {
	if r.replies.Full() {
		r.socket.Write(&r.replies)
	}
	r.replies.Add(to.encodeReply(reply, r.replies.Room(), r.scratch[:]), to.peer)
}

// deliver sends one answer, outside any batch, by the path on which its request arrived.
func deliver(a *msg.Answer) {
	switch to := a.Asker.(type) {
	case *sender:
		room := make([]byte, 2*to.limit)
		// If the reply is lost, the client asks again.
		_ = to.socket.WriteTo(to.encodeReply(&a.Reply, room[:0:to.limit], room[to.limit:]), to.peer)
	case func(wire.Reply):
		to(a.Reply)
	}
}
