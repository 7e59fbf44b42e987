package transport

import (
	"errors"
	"net"
	"net/netip"
)

const maxQueuedDatagrams = 4096

type datagram struct {
	to    netip.AddrPort
	frame []byte
}

// Post sends payload as one datagram, which waits behind nothing, if it fits in one; otherwise it is Send.
// It never blocks, may drop or reorder messages, and owns payload.
func (e *Endpoint) Post(to string, payload []byte) {
	size := headerBytes + len(e.advertise) + len(payload)
	address, known := e.names.address(to)
	if !known || size > maxDatagramBytes { // A link can hold the message while a name is looked up.
		e.Send(to, payload)
		return
	}
	frame := append(appendHead(make([]byte, 0, size), e.advertise, payload), payload...)
	select {
	case e.datagrams <- datagram{address, frame}:
	case <-e.closing:
	default:
		e.log.warn("dropped a datagram: too many are queued", "peer", to)
	}
}

// writeDatagrams has a goroutine of its own because even a UDP socket blocks when its buffer is full.
func (e *Endpoint) writeDatagrams() {
	for {
		select {
		case d := <-e.datagrams:
			if _, err := e.udp.WriteToUDPAddrPort(d.frame, d.to); err != nil {
				e.log.warn("cannot send a datagram", "peer", d.to, "reason", err)
			}
		case <-e.closing:
			if len(e.datagrams) == 0 || e.life.Err() != nil {
				return
			}
		}
	}
}

func (e *Endpoint) readDatagrams() {
	buffer := make([]byte, maxDatagramBytes)
	for {
		n, source, err := e.udp.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			err = e.deliver(buffer[:n])
		}
		if err != nil {
			e.log.warn("dropped a datagram", "source", source, "reason", err)
		}
	}
}
