package transport

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"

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
	buffer := make([]byte, 0, min(headerBytes+len(e.advertise)+len(payload)+encryptionOverhead, udp.MaxPacketBytes))
	datagram, address, ok := e.buildDatagram(buffer, to, payload)
	if !ok {
		e.Send(to, payload)
		return
	}
	if err := e.udp[0].WriteTo(datagram, address); err != nil && !errors.Is(err, net.ErrClosed) {
		e.log.warn("cannot send a datagram", "peer", to, "reason", err)
	}
}

// buildDatagram frames and encrypts a payload, within the capacity of an empty buffer. If ok is false, the payload must
// go on the link instead: a link takes any size, can queue a message while the peer's name is resolved, and gets a
// missing key as it connects.
func (e *Endpoint) buildDatagram(buffer []byte, to string, payload []byte) (datagram []byte, address netip.AddrPort, ok bool) {
	size := headerBytes + len(e.advertise) + len(payload)
	address, known := e.names.Address(to)
	var key *key
	if e.credentials != nil {
		key, size = e.keys.to(to), size+encryptionOverhead
	}
	switch {
	case !known || size > cap(buffer) || e.credentials != nil && key == nil:
		return nil, address, false
	case key == nil:
		return append(appendHead(buffer, e.advertise, nextSerial(), payload), payload...), address, true
	case key.needsRenewal():
		e.rekey(to)
	}
	return key.encrypt(append(appendHead(buffer[:encryptedHeadBytes], e.advertise, nextSerial(), payload), payload...)), address, true
}

// readDatagrams reads one socket until it closes. Of each batch, it delivers peers' datagrams first, and then clients'.
func (e *Endpoint) readDatagrams(socket *udp.Socket) {
	batch := new(udp.Batch)
	var requests Requests
	var arrivals []Arrival
	for socket.Read(batch) == nil {
		arrivals = arrivals[:0]
		backlog := batch.Full()
		others := batch.Packets[:0]
		for _, p := range batch.Packets {
			if len(p.Data) > 0 && p.Data[0] == kindExpress {
				p.Data = p.Data[1:]
			} else if e.requests != nil && len(p.Data) > 0 && p.Data[0] != kindPeer {
				others = append(others, p)
				continue
			}
			var err error
			arrivals, err = e.appendDatagram(arrivals, p)
			if err != nil && !backlog {
				e.reject(p, err)
			}
		}
		e.deliver(arrivals)
		if len(others) == 0 {
			continue
		}
		if requests == nil {
			requests = e.requests(socket)
		}
		requests(others, backlog)
	}
}

// reject answers or logs a datagram that could not be read. That costs several times as much as reading it, and anyone can
// send such datagrams. So a reader that has a backlog skips this, and keeps its time for the peers' datagrams in the queue.
func (e *Endpoint) reject(p udp.Packet, reason error) {
	if reason != errUnknownKey {
		e.log.warn("dropped a datagram", "source", p.Peer, "reason", reason)
		return
	}
	p.Data[versionAt] = formUnknownKey
	_ = e.udp[0].WriteTo(p.Data[:countAt], p.Peer) // If this is lost, the peer's next datagram gets the same answer.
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
	case errReplayed: // Networks duplicate packets too, so a replay is not worth a warning.
		return list, nil
	default:
		return list, err
	}
}
