//go:build linux

package main

import (
	"encoding/binary"
	"net"
	"strconv"

	"github.com/ledgerline/tso/internal/core/wire"
)

const (
	// portOffset is how far above a server's own port it takes frames.
	portOffset = 1000
	// A frame is its length, and then a datagram of the shipped protocol, with the least padding.
	lengthBytes   = 2
	maxFrameBytes = lengthBytes + wire.MaxDatagramBytes
)

func framesAddress(server string) string {
	host, port, _ := net.SplitHostPort(server) // A bad address fails later, when it is dialled or bound.
	number, _ := strconv.Atoi(port)
	return net.JoinHostPort(host, strconv.Itoa(number+portOffset))
}

func appendFrame(stream, body []byte) []byte {
	return append(binary.BigEndian.AppendUint16(stream, uint16(len(body))), body...)
}

// eachFrame visits the whole frames in stream, and returns what is left over.
func eachFrame(stream []byte, visit func(body []byte)) []byte {
	for len(stream) >= lengthBytes {
		end := lengthBytes + int(binary.BigEndian.Uint16(stream))
		if end > len(stream) {
			break
		}
		visit(stream[lengthBytes:end])
		stream = stream[end:]
	}
	return stream
}
