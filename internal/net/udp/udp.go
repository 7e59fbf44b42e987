// Package udp provides UDP sockets that are cheap for each packet. On Linux they move a batch of packets in one
// system call, and several sockets share one port so that each reader has its own. Other systems get a plain
// fallback. Start with Listen and Socket.Read.
package udp

import "net/netip"

const (
	// MaxPacketBytes is the largest packet. It crosses any ordinary network without being fragmented.
	MaxPacketBytes = 1200
	// BatchSize is the most packets that one call reads or writes.
	BatchSize = 64
	// BufferBytes is the size that a Socket asks for its kernel buffers. They then hold a few thousand packets, enough for
	// a stall of tens of milliseconds.
	BufferBytes = 2 << 20
)

// Packet is a datagram, with the address of its sender or its destination.
type Packet struct {
	Data []byte
	Peer netip.AddrPort
}

// Batch is reusable memory for one goroutine's reads, or for its writes.
type Batch struct {
	Packets []Packet

	packets [BatchSize]Packet
	buffers [BatchSize][MaxPacketBytes]byte
	system  systemBatch
}

// Room returns an empty buffer in which to build the next packet. The batch must not be full.
func (b *Batch) Room() []byte { return b.buffers[len(b.Packets)][:0] }

// Add puts a packet at the end of the batch.
func (b *Batch) Add(data []byte, peer netip.AddrPort) {
	b.Packets = append(b.packets[:len(b.Packets)], Packet{data, peer})
}

// Full reports whether the batch has no more room. After a read, it means that more may be waiting.
func (b *Batch) Full() bool { return len(b.Packets) == BatchSize }
