package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"time"
)

// A frame is one message, on a stream or alone in a datagram. Numbers are big-endian.
//
//	kind (1) | version (1) | sender size (1) | payload size (4) | serial (8) | checksum (4) | sender | payload
//
// The checksum is a CRC32C of everything else. The serial rises from frame to frame: see nextSerial.
// On a stream, the top bit of the payload size says that the payload is compressed: see compress.go.
// In a datagram, the next bit says that the payload is a fragment of a message: see fragment.go.
const (
	kindPeer = 0xF5 // No HTTP request, TLS record or UTF-8 text begins with this byte.
	version  = 9

	versionAt     = 1
	senderSizeAt  = 2
	payloadSizeAt = 3
	serialAt      = 7
	checksumAt    = 15
	headerBytes   = 19

	flagCompressed = 1 << 31
	flagFragment   = 1 << 30

	MaxPayloadBytes = 348 << 20 // Room for the largest snapshot, and the entries after it.
	MaxServerBytes  = 4 << 20   // Replaces that for a timestamp server. Room for a proposal that raises the ceiling of every possible group.
	maxPieceBytes   = 1 << 20   // The most that a size field makes us allocate before its bytes arrive.
)

var (
	errMalformed = errors.New("malformed frame")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	started    = time.Now()
)

// nextSerial returns the wall clock at the start of the process, plus the time since by the monotonic clock. So serials
// never fall within one process, and seldom from one process to the next at its address.
func nextSerial() uint64 { return uint64(started.UnixNano()) + uint64(time.Since(started)) }

// appendFlaggedHead appends all of a frame except the payload, so that a link can send the payload without copying.
func appendFlaggedHead(to []byte, sender string, serial uint64, payload []byte, flags uint32) []byte {
	start := len(to)
	to = append(to, kindPeer, version, byte(len(sender)))
	to = binary.BigEndian.AppendUint32(to, uint32(len(payload))|flags)
	to = binary.BigEndian.AppendUint64(to, serial)
	to = append(to, 0, 0, 0, 0)
	to = append(to, sender...)
	head := to[start:]
	binary.BigEndian.PutUint32(head[checksumAt:], crc32.Update(checksum(head), castagnoli, payload))
	return to
}

func checksum(frame []byte) uint32 {
	return crc32.Update(crc32.Checksum(frame[:checksumAt], castagnoli), castagnoli, frame[headerBytes:])
}

// frameSize returns the size that the frame at the start of data claims to have.
func frameSize(data []byte) (int, error) {
	switch {
	case len(data) < headerBytes:
		return 0, fmt.Errorf("%w: %d bytes are too few for a header", errMalformed, len(data))
	case data[0] != kindPeer:
		return 0, fmt.Errorf("%w: unknown kind %#02x", errMalformed, data[0])
	case data[versionAt] != version:
		return 0, fmt.Errorf("%w: version %d, but this release speaks version %d", errMalformed, data[versionAt], version)
	case data[senderSizeAt] == 0:
		return 0, fmt.Errorf("%w: it names no sender", errMalformed)
	}
	payloadBytes := binary.BigEndian.Uint32(data[payloadSizeAt:]) &^ (flagCompressed | flagFragment)
	if payloadBytes > MaxPayloadBytes {
		return 0, fmt.Errorf("%w: a payload of %d bytes is over the limit of %d", errMalformed, payloadBytes, MaxPayloadBytes)
	}
	return headerBytes + int(data[senderSizeAt]) + int(payloadBytes), nil
}

func isCompressed(frame []byte) bool {
	return binary.BigEndian.Uint32(frame[payloadSizeAt:])&flagCompressed != 0
}

func isFragment(frame []byte) bool {
	return binary.BigEndian.Uint32(frame[payloadSizeAt:])&flagFragment != 0
}

// decodeFrame checks and decodes exactly one frame. The results are slices of frame, not copies.
func decodeFrame(frame []byte) (sender, payload []byte, err error) {
	size, err := frameSize(frame)
	if err != nil {
		return nil, nil, err
	}
	if size != len(frame) {
		return nil, nil, fmt.Errorf("%w: it claims %d bytes but has %d", errMalformed, size, len(frame))
	}
	if checksum(frame) != binary.BigEndian.Uint32(frame[checksumAt:]) {
		return nil, nil, fmt.Errorf("%w: wrong checksum", errMalformed)
	}
	payloadAt := headerBytes + int(frame[senderSizeAt])
	return frame[headerBytes:payloadAt], frame[payloadAt:], nil
}

// readFrame reads the next frame from a stream. The caller checks the frame with decodeFrame.
//
// The frame is read in pieces, so memory grows with the bytes that have arrived, not with the size that the header
// claims. The pieces are joined only after the last has arrived. Copying a snapshot midway could keep the stream
// unread for so long that the sender's kernel gave the connection up (see limitStalls), at the same place in every try.
func readFrame(stream *bufio.Reader) ([]byte, error) {
	header, err := stream.Peek(headerBytes)
	if len(header) == 0 {
		return nil, err
	}
	size, err := frameSize(header)
	if err != nil {
		return nil, err
	}
	var pieces [][]byte
	for missing := size; missing > 0; missing -= maxPieceBytes {
		piece := make([]byte, min(missing, maxPieceBytes))
		if _, err := io.ReadFull(stream, piece); err != nil {
			return nil, fmt.Errorf("%w: cut short: %w", errMalformed, err)
		}
		pieces = append(pieces, piece)
	}
	return slices.Concat(pieces...), nil
}
