// Package tunnel carries a stream of bytes in datagrams, to a process that UDP reaches and TCP does not. A tunnel stands
// in for a TCP connection and for nothing more: TLS, and every limit on a connection, apply above it as they do above TCP.
//
// Start with Fallback, which decides when a tunnel is needed. Conn is the stream, and Listener its accepting side.
package tunnel

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"time"
)

// Every packet has the same header, so no answer to a stranger is larger than its question. Numbers are big-endian.
//
//	Kind (1) | version (1) | checksum (4) | form (1) | tunnel (8) | number (8) | held (8) | stamp (8) | data
//
// The checksum is a CRC32C of all that follows it.
const (
	// Kind is the first byte of a tunnel's packets, and of no other datagram.
	Kind    = 0xFC
	version = 1

	checksumAt, formAt, tunnelAt, numberAt, heldAt, stampAt, headerBytes = 2, 6, 7, 15, 23, 31, 39

	maxPacketBytes = 1200 // As for every other datagram.
	segmentBytes   = maxPacketBytes - headerBytes
)

type form uint8

const (
	formHello  form = iota + 1 // Asks for a cookie.
	formCookie                 // Number is the cookie.
	formOpen                   // Number is the cookie, and stamp the round trip. The formAck that answers it gives the first segment's number.
	formData                   // Number counts the segments.
	formAck                    // Number is that of the next segment to be read. Held has a bit for each later one that has arrived.
	formClose                  // The sender has closed the tunnel, or does not know of it.
)

type packet struct {
	form   form
	tunnel uint64 // Chosen at random by the side that dials, so that nobody off the path can forge a packet.
	number uint64
	held   uint64
	stamp  time.Duration // The sender's clock, which the answer repeats. Zero in an acknowledgement that answers nothing.
	data   []byte
}

var (
	errVersion   = errors.New("a tunnel's packet has a format version that this build does not read")
	errMalformed = errors.New("a tunnel's packet is malformed")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func (p packet) encode() []byte {
	b := append(make([]byte, 0, headerBytes+len(p.data)), Kind, version, 0, 0, 0, 0, byte(p.form))
	for _, field := range []uint64{p.tunnel, p.number, p.held, uint64(p.stamp)} {
		b = binary.BigEndian.AppendUint64(b, field)
	}
	b = append(b, p.data...)
	binary.BigEndian.PutUint32(b[checksumAt:], crc32.Checksum(b[formAt:], castagnoli))
	return b
}

// decode returns a packet whose data is a slice of b.
func decode(b []byte) (packet, error) {
	be := binary.BigEndian
	switch {
	case len(b) > 1 && b[1] != version:
		return packet{}, errVersion
	case len(b) < headerBytes || len(b) > maxPacketBytes || b[0] != Kind || be.Uint32(b[checksumAt:]) != crc32.Checksum(b[formAt:], castagnoli):
		return packet{}, errMalformed
	}
	return packet{form(b[formAt]), be.Uint64(b[tunnelAt:]), be.Uint64(b[numberAt:]), be.Uint64(b[heldAt:]), time.Duration(be.Uint64(b[stampAt:])), b[headerBytes:]}, nil
}
