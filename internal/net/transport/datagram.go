package transport

import (
	"encoding/binary"
	"errors"
	"net"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/net/udp"
)

// Requests handles the datagrams that are not a peer's, for one socket. Backlog says
// that more may be waiting behind them. The packets are only valid during the call.
type Requests func(packets []udp.Packet, backlog bool)

// Post sends payload as one datagram, which waits behind nothing, if it fits in one; otherwise it is Send.
// It never blocks, may drop or reorder messages, and owns payload.
func (e *Endpoint) Post(to string, payload []byte) {
	size := headerBytes + len(e.advertise) + len(payload)
	address, known := e.names.Address(to)
	key := e.keys.to(to)
	if key != nil {
		size += sealedOverhead
	}
	// A link can hold the message while a name is looked up, and gets a key as it connects.
	if !known || size > udp.MaxPacketBytes || key == nil && e.credentials != nil {
		e.Send(to, payload)
		return
	}
	frame := append(appendHead(make([]byte, 0, size), e.advertise, payload), payload...)
	if key != nil {
		if frame = key.seal(frame); key.ageing() {
			e.rekey(to)
		}
	}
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
			} else if err := e.deliverDatagram(p); err != nil {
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

func (e *Endpoint) deliverDatagram(p udp.Packet) error {
	if e.credentials == nil {
		return e.deliver(p.Data, trust.Unchecked, true)
	}
	if len(p.Data) == countAt && p.Data[versionAt] == formPuzzled {
		if peer, found := e.keys.user(keyID(binary.BigEndian.Uint64(p.Data[keyIDAt:]))); found {
			e.rekey(peer)
		}
		return nil
	}
	switch frame, from, err := e.keys.open(p.Data); err {
	case nil:
		return e.deliver(frame, from, true)
	case errUnknownKey:
		p.Data[versionAt] = formPuzzled
		_ = e.udp[0].WriteTo(p.Data[:countAt], p.Peer) // The next datagram will puzzle us again.
		return nil
	case errReplayed: // Networks do that too.
		return nil
	default:
		return err
	}
}
