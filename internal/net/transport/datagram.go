package transport

import (
	"encoding/binary"
	"errors"
	"net"

	"github.com/ledgerline/tso/internal/auth/trust"
	"github.com/ledgerline/tso/internal/base/ids"
	"github.com/ledgerline/tso/internal/net/udp"
)

// MaxPostBytes is the largest payload that is sure to fit a datagram, with encryption and the longest address that a
// process may have.
const MaxPostBytes = udp.MaxPacketBytes - headerBytes - ids.MaxNameBytes - encryptionOverhead

// Requests handles the clients' datagrams that arrive on one socket. backlog says that more may be waiting. The
// packets are only valid during the call, and the handler may overwrite them.
type Requests func(packets []udp.Packet, backlog bool)

// Post sends payload as one datagram, so that it does not queue behind other messages. If a datagram cannot be used,
// Post falls back to Send. Post never blocks, may drop or reorder messages, and takes ownership of payload.
func (e *Endpoint) Post(to string, payload []byte) {
	size := headerBytes + len(e.advertise) + len(payload)
	address, known := e.names.Address(to)
	key := e.keys.to(to)
	if key != nil {
		size += encryptionOverhead
	}
	// A link can queue the message while the peer's name is resolved, and gets a missing key as it connects.
	if !known || size > udp.MaxPacketBytes || (key == nil && e.credentials != nil) {
		e.Send(to, payload)
		return
	}
	frame := append(appendHead(make([]byte, 0, size), e.advertise, payload), payload...)
	if key != nil {
		frame = key.encrypt(frame)
		if key.needsRenewal() {
			e.rekey(to)
		}
	}
	if err := e.udp[0].WriteTo(frame, address); err != nil && !errors.Is(err, net.ErrClosed) {
		e.log.warn("cannot send a datagram", "peer", to, "reason", err)
	}
}

// readDatagrams reads one socket until it closes. Of each batch, it delivers peers' datagrams first, and then clients'.
func (e *Endpoint) readDatagrams(socket *udp.Socket) {
	batch := new(udp.Batch)
	var requests Requests
	var arrivals []Arrival
	for socket.Read(batch) == nil {
		arrivals = arrivals[:0]
		others := batch.Packets[:0]
		for _, p := range batch.Packets {
			if e.requests != nil && len(p.Data) > 0 && p.Data[0] != kindPeer {
				others = append(others, p)
				continue
			}
			var err error
			arrivals, err = e.appendDatagram(arrivals, p)
			if err != nil {
				e.log.warn("dropped a datagram", "source", p.Peer, "reason", err)
			}
		}
		e.deliver(arrivals)
		if len(others) == 0 {
			continue
		}
		if requests == nil {
			requests = e.requests(socket)
		}
		requests(others, batch.Full())
	}
}

// appendDatagram appends the message in a peer's datagram to a list, if there is one. keys.go describes its forms under TLS.
func (e *Endpoint) appendDatagram(list []Arrival, p udp.Packet) ([]Arrival, error) {
	if e.credentials == nil {
		return e.appendArrival(list, p.Data, trust.Unchecked, true)
	}
	if len(p.Data) == countAt && p.Data[versionAt] == formUnknownKey {
		if peer, found := e.keys.addressOf(keyID(binary.BigEndian.Uint64(p.Data[keyIDAt:]))); found {
			e.rekey(peer)
		}
		return list, nil
	}
	frame, from, err := e.keys.decrypt(p.Data)
	switch err {
	case nil:
		return e.appendArrival(list, frame, from, true)
	case errUnknownKey:
		p.Data[versionAt] = formUnknownKey
		_ = e.udp[0].WriteTo(p.Data[:countAt], p.Peer) // If this is lost, the peer's next datagram gets the same answer.
		return list, nil
	case errReplayed: // Networks duplicate packets too, so a replay is not worth a warning.
		return list, nil
	default:
		return list, err
	}
}
