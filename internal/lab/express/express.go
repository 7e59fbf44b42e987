// Package express writes and reads express datagrams as they are without TLS. It lets a test or a benchmark stand
// in for thousands of peers without an Endpoint for each. The layout is that of frame.go in package transport.
package express

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"time"
)

const (
	kindExpress, kindPeer, version = 0xFB, 0xF5, 9

	// These offsets are within the frame, which follows the byte kindExpress.
	senderSizeAt, checksumAt, headerBytes = 2, 15, 19
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Append appends an express datagram.
func Append(to []byte, sender string, payload []byte) []byte {
	start := len(to) + 1
	to = append(to, kindExpress, kindPeer, version, byte(len(sender)))
	to = binary.BigEndian.AppendUint32(to, uint32(len(payload)))
	to = binary.BigEndian.AppendUint64(to, uint64(time.Now().UnixNano()))
	to = append(append(append(to, 0, 0, 0, 0), sender...), payload...)
	frame := to[start:]
	binary.BigEndian.PutUint32(frame[checksumAt:], checksum(frame))
	return to
}

// Open returns the payload of an express datagram.
func Open(datagram []byte) (payload []byte, err error) {
	if len(datagram) <= headerBytes || datagram[0] != kindExpress {
		return nil, errors.New("not an express datagram")
	}
	frame := datagram[1:]
	payloadAt := headerBytes + int(frame[senderSizeAt])
	if payloadAt > len(frame) || checksum(frame) != binary.BigEndian.Uint32(frame[checksumAt:]) {
		return nil, errors.New("a damaged express datagram")
	}
	return frame[payloadAt:], nil
}

// OpenOrdinary is Open for a peer's datagram that is not express.
func OpenOrdinary(datagram []byte) (payload []byte, err error) {
	return Open(append([]byte{kindExpress}, datagram...))
}

func checksum(frame []byte) uint32 {
	return crc32.Update(crc32.Checksum(frame[:checksumAt], castagnoli), castagnoli, frame[headerBytes:])
}
