package transport

import (
	"bytes"
	"slices"
	"sync"

	"github.com/ledgerline/tso/internal/net/udp"
)

// kindExpress comes before an ordinary datagram from a peer, and makes it an express datagram. The kernel gives those
// to a socket of their own, so they are received while Config.Receive is still busy with other messages.
const kindExpress = 0xFB

// Express sends express datagrams, many in one system call and with no allocation. It is for one goroutine.
type Express struct {
	endpoint *Endpoint
	batch    udp.Batch
	scratch  [udp.MaxPacketBytes]byte
}

var spareExpress = sync.Pool{New: func() any { return new(Express) }}

// Express begins a batch of express datagrams. The caller must end the batch with Finish.
func (e *Endpoint) Express() *Express {
	x := spareExpress.Get().(*Express)
	x.endpoint = e
	return x
}

// Scratch returns an empty buffer in which to encode the next payload.
func (x *Express) Scratch() []byte { return x.scratch[:0] }

// Post adds a message to the batch. Like Endpoint.Post, it never blocks, may drop or reorder messages, and falls back to
// Send if a datagram cannot be used. It does not keep payload.
func (x *Express) Post(to string, payload []byte) {
	if x.batch.Full() {
		x.endpoint.udp[0].Write(&x.batch)
	}
	packet := append(x.batch.Room(), kindExpress)
	datagram, address, ok := x.endpoint.buildDatagram(packet[1:], to, payload)
	if !ok {
		x.endpoint.Send(to, slices.Clone(payload))
		return
	}
	x.batch.Add(packet[:1+len(datagram)], address)
}

// Finish sends the batch. The caller may not use x again.
func (x *Express) Finish() {
	x.endpoint.udp[0].Write(&x.batch)
	x.endpoint = nil
	spareExpress.Put(x)
}

// AppendPlainExpress appends an express datagram as it is without TLS. Together with OpenPlainExpress, it lets a benchmark
// stand in for thousands of peers without an Endpoint for each.
func AppendPlainExpress(to []byte, sender string, payload []byte) []byte {
	return append(appendHead(append(to, kindExpress), sender, nextSerial(), payload), payload...)
}

// OpenPlainExpress returns the sender and the payload of an express datagram that is not encrypted.
func OpenPlainExpress(datagram []byte) (sender, payload []byte, err error) {
	return decodeFrame(bytes.TrimPrefix(datagram, []byte{kindExpress}))
}
