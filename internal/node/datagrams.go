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

// lockTries take some tens of microseconds.
const lockTries = 100_000

// sender is the Asker of a request that came as a datagram.
type sender struct {
	socket   *udp.Socket
	peer     netip.AddrPort
	session  *ticket.Session // Nil without TLS.
	limit    int             // The size of the plain request, and so the most that the reply may have.
	answered bool            // By the reader that it came through. Otherwise the core has kept it.
}

// datagram writes a reply to the sender in buffer. Scratch is for one that has to be sealed.
func (to *sender) datagram(reply *wire.Reply, buffer, scratch []byte) []byte {
	if to.session == nil {
		return reply.Datagram(buffer, to.limit)
	}
	return to.session.Seal(buffer, reply.Datagram(scratch, to.limit))
}

// reader is the main job: datagrams in, timestamps out, with one lock and one clock
// reading a batch and no allocation. Each socket has one.
type reader struct {
	shell   *shell
	socket  *udp.Socket
	shedder shed.Shedder

	requests [udp.BatchSize]wire.Request
	senders  [udp.BatchSize]*sender
	answers  []msg.Answer
	replies  udp.Batch
	scratch  [wire.FullPadding]byte

	now        clock.Instant // Of the last batch, which is recent enough for shedding.
	complained clock.Instant
}

func (s *shell) newReader(socket *udp.Socket) transport.Requests {
	r := &reader{shell: s, socket: socket}
	return r.handle
}

func (r *reader) handle(packets []udp.Packet, backlog bool) {
	taken, shedding, forbidden := r.take(packets)
	r.lock()
	r.answers = r.shell.step(r.answers[:0], func(now clock.Instant) {
		r.now = now
		r.shell.counts.shed += uint64(shedding)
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
	r.shedder.Read(r.now, backlog)
}

// lock waits out another reader's batch without sleeping, since waking again would take longer than the batch.
func (r *reader) lock() {
	for range lockTries {
		if r.shell.mu.TryLock() {
			return
		}
	}
	r.shell.mu.Lock()
}

// take fills requests and senders, and returns how many it took, shed and forbade.
func (r *reader) take(packets []udp.Packet) (taken, shedding, forbidden int) {
	var wall time.Time
	if r.shell.gate != nil {
		wall = time.Now()
	}
	for _, p := range packets {
		request := &r.requests[taken]
		from, err := r.read(wall, p, request)
		if err != nil {
			if r.complained.TryReset(complaintInterval, r.now+1) {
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
			if shedding++; verdict == shed.Refuse {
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
	return taken, shedding, forbidden
}

// read fills request from a packet, which under TLS must be sealed.
func (r *reader) read(wall time.Time, p udp.Packet, request *wire.Request) (from sender, err error) {
	if gate := r.shell.gate; gate != nil {
		if p.Data, from.session, err = gate.Open(wall, p.Data); err != nil {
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
	r.replies.Add(to.datagram(reply, r.replies.Room(), r.scratch[:]), to.peer)
}

// deliver sends an answer by itself, the way that its request came.
func deliver(a *msg.Answer) {
	switch to := a.Asker.(type) {
	case *sender:
		room := make([]byte, 2*to.limit)
		_ = to.socket.WriteTo(to.datagram(&a.Reply, room[:0:to.limit], room[to.limit:]), to.peer) // The client will ask again.
	case func(wire.Reply):
		to(a.Reply)
	}
}
