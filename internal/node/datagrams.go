package node

import (
	"net/netip"

	"github.com/ledgerline/tso/internal/clock"
	"github.com/ledgerline/tso/internal/shed"
	"github.com/ledgerline/tso/internal/transport"
	"github.com/ledgerline/tso/internal/udp"
	"github.com/ledgerline/tso/internal/wire"
)

// sender is the Asker of a request that came as a datagram.
type sender struct {
	socket   *udp.Socket
	peer     netip.AddrPort
	limit    int  // The size of the request, and so the most that the reply may have.
	answered bool // By the reader that it came through. Otherwise the core has kept it.
}

// reader is the main job: datagrams in, timestamps out, with one lock and one clock
// reading a batch and no allocation. Each socket has one.
type reader struct {
	shell   *shell
	socket  *udp.Socket
	shedder shed.Shedder

	requests [udp.BatchSize]wire.Request
	senders  [udp.BatchSize]*sender
	answers  []wire.Answer
	replies  udp.Batch

	now        clock.Instant // Of the last batch, which is recent enough for shedding.
	complained clock.Instant
}

func (s *shell) newReader(socket *udp.Socket) transport.Requests {
	r := &reader{shell: s, socket: socket}
	return r.handle
}

func (r *reader) handle(packets []udp.Packet, backlog bool) {
	taken, shedding := r.take(packets)
	r.answers = r.shell.step(r.answers[:0], func(now clock.Instant) {
		r.now = now
		r.shell.counts.shed += uint64(shedding)
		for i := range taken {
			r.shell.core.Ask(now, r.requests[i], r.senders[i])
		}
	})
	for i := range r.answers {
		a := &r.answers[i]
		if to, ok := a.Asker.(*sender); ok && to.socket == r.socket {
			to.answered = true
			r.reply(&a.Reply, to.peer, to.limit)
		} else {
			deliver(a)
		}
	}
	r.socket.Write(&r.replies)
	r.shedder.Read(r.now, backlog)
}

// take fills requests and senders, and returns how many it took and how many it shed.
func (r *reader) take(packets []udp.Packet) (taken, shedding int) {
	for _, p := range packets {
		request := &r.requests[taken]
		if err := request.Parse(p.Data); err != nil {
			if r.complained.Due(complaintInterval, r.now+1) {
				r.shell.log.Warn("dropped a datagram", "source", p.Peer, "reason", err)
			}
			continue
		}
		if verdict := r.shedder.Judge(request.Tenant); verdict != shed.Serve {
			if shedding++; verdict == shed.Refuse {
				r.reply(&wire.Reply{ID: request.ID, Verdict: wire.Refused, Reason: wire.Overloaded}, p.Peer, len(p.Data))
			}
			continue
		}
		if last := r.senders[taken]; last == nil || !last.answered {
			r.senders[taken] = new(sender)
		}
		*r.senders[taken] = sender{socket: r.socket, peer: p.Peer, limit: len(p.Data)}
		taken++
	}
	return taken, shedding
}

func (r *reader) reply(reply *wire.Reply, peer netip.AddrPort, limit int) {
	if r.replies.Full() {
		r.socket.Write(&r.replies)
	}
	r.replies.Add(reply.Datagram(r.replies.Room(), limit), peer)
}

// deliver sends an answer by itself, the way that its request came.
func deliver(a *wire.Answer) {
	switch to := a.Asker.(type) {
	case *sender:
		_ = to.socket.WriteTo(a.Reply.Datagram(make([]byte, 0, to.limit), to.limit), to.peer) // The client will ask again.
	case func(wire.Reply):
		to(a.Reply)
	}
}
