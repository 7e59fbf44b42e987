// Package echo is the baseline that the oracle is measured against: the least that any service must do to answer a
// request in a datagram. It has no tenants, leases or checksums. Its packets are as large as the oracle's are
// with one request in each, and it uses the same kind of sockets. Start reading at [Serve].
package echo

import (
	"context"
	"encoding/binary"
	"net"
	"sync"
	"sync/atomic"

	"github.com/ledgerline/tso/internal/core/wire"
	"github.com/ledgerline/tso/internal/net/udp"
)

// A request begins with its ID. The reply is a copy of the request's first bytes, with a number written after the
// ID.
const (
	requestBytes = wire.UsualDatagramBytes
	replyBytes   = wire.UsualReplyBytes
	numberAt     = 8
)

// Request writes a request in buffer.
func Request(buffer []byte, id uint64) []byte {
	return append(binary.BigEndian.AppendUint64(buffer[:0], id), make([]byte, requestBytes-numberAt)...)
}

// ParseReply reads a reply.
func ParseReply(packet []byte) (id, number uint64, ok bool) {
	if len(packet) != replyBytes {
		return 0, 0, false
	}
	return binary.BigEndian.Uint64(packet), binary.BigEndian.Uint64(packet[numberAt:]), true
}

// Serve answers requests, with the given number of reader sockets, until ctx ends. The numbers in its replies
// rise, so they can be checked as timestamps are.
func Serve(ctx context.Context, address string, readers int) error {
	local, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return err
	}
	sockets, err := udp.Listen(local, nil, readers)
	if err != nil {
		return err
	}
	var issued atomic.Uint64
	var reading sync.WaitGroup
	for _, socket := range sockets {
		context.AfterFunc(ctx, func() { socket.Close() })
		reading.Go(func() { answer(socket, &issued) })
	}
	reading.Wait()
	return nil
}

func answer(socket *udp.Socket, issued *atomic.Uint64) {
	requests, replies := new(udp.Batch), new(udp.Batch)
	for socket.Read(requests) == nil {
		last := issued.Add(uint64(len(requests.Packets)))
		for i, p := range requests.Packets {
			if len(p.Data) >= replyBytes {
				binary.BigEndian.PutUint64(p.Data[numberAt:], last-uint64(i))
				replies.Add(p.Data[:replyBytes], p.Peer)
			}
		}
		socket.Write(replies)
	}
}
