package transport

import (
	"errors"
	"net"

	"github.com/ledgerline/tso/internal/udp"
)

// Requests handles the datagrams that are not a peer's, for one socket. Backlog says
// that more may be waiting behind them. The packets are only valid during the call.
type Requests func(packets []udp.Packet, backlog bool)

// Post sends payload as one datagram, which waits behind nothing, if it fits in one; otherwise it is Send.
// It never blocks, may drop or reorder messages, and owns payload.
func (e *Endpoint) Post(to string, payload []byte) {
	size := headerBytes + len(e.advertise) + len(payload)
	address, known := e.names.Address(to)
	if !known || size > udp.MaxPacketBytes { // A link can hold the message while a name is looked up.
		e.Send(to, payload)
		return
	}
	frame := append(appendHead(make([]byte, 0, size), e.advertise, payload), payload...)
	if err := e.udp[0].WriteTo(frame, address); err != nil && !errors.Is(err, net.ErrClosed) {
		e.log.warn("cannot send a datagram", "peer", to, "reason", err)
	}
}

func (e *Endpoint) readDatagrams(socket *udp.Socket) {
	batch := new(udp.Batch)
	var requests Requests
	for socket.Read(batch) == nil {
		others := batch.Packets[:0]
		for _, p := range batch.Packets {
			if e.requests != nil && len(p.Data) > 0 && p.Data[0] != kindPeer {
				others = append(others, p)
			} else if err := e.deliver(p.Data); err != nil {
				e.log.warn("dropped a datagram", "source", p.Peer, "reason", err)
			}
		}
		if len(others) == 0 {
			continue
		}
		if requests == nil {
			requests = e.requests(socket)
		}
		requests(others, batch.Full())
	}
}
