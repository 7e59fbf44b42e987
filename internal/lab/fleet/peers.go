package fleet

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// fanOut shapes the tree down which the reference time flows. Each level adds
	// a round trip to the bound, and each child is one more peer to talk to.
	fanOut        = 8
	probeInterval = 200 * time.Millisecond
)

// message is the only datagram that generators exchange, and has a fixed size. Any message may be lost, repeated
// or late, and no generator waits for one.
type message struct {
	Run  uint64 // Plan.id. Messages of other runs are ignored.
	Kind kind

	Asked            time.Duration // Probe, and echoed in its reading: the asker's clock.
	Earliest, Latest time.Duration // Reading: bounds on the reference clock.

	Tenant, Timestamp uint64 // Handoff.
	Client            uint32 // Handoff: who received the timestamp.
	Hops              uint8  // Handoff: how many more may follow this one.
}

type kind uint8

const (
	probe kind = iota + 1
	reading
	handoff
)

// peers is a generator's link to the two others that it talks to: its parent in a tree, and the next generator in
// a ring. The tree spreads the reference time. The ring carries handoffs, and also the reference time if a parent
// has died.
type peers struct {
	run          uint64
	now          func() time.Duration // Since the run's start.
	socket       *net.UDPConn
	parent, next netip.AddrPort
	offsets      offsets // Only listen changes it.
}

func newPeers(addresses []string, index int, run uint64, now func() time.Duration) (*peers, error) {
	own, ownErr := resolve(addresses[index])
	parent, parentErr := resolve(addresses[max(index-1, 0)/fanOut])
	next, nextErr := resolve(addresses[(index+1)%len(addresses)])
	if err := errors.Join(ownErr, parentErr, nextErr); err != nil {
		return nil, err
	}
	// A host's own name often resolves to an address that its peers do not use.
	local := &net.UDPAddr{Port: int(own.Port())}
	if own.Addr().IsLoopback() && next.Addr().IsLoopback() {
		local.IP = own.Addr().AsSlice()
	}
	socket, err := net.ListenUDP("udp", local)
	if err != nil {
		return nil, err
	}
	return &peers{run: run, now: now, socket: socket, parent: parent, next: next, offsets: offsets{isReference: index == 0}}, nil
}

func resolve(address string) (netip.AddrPort, error) {
	found, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("peer %q: %w", address, err)
	}
	return netip.AddrPortFrom(found.AddrPort().Addr().Unmap(), found.AddrPort().Port()), nil
}

// talk keeps the clock bounded and passes handoffs to follow, until stop is called.
func (p *peers) talk(follow func(message)) (stop func() *offsets) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { p.listen(follow) })
	running.Go(func() {
		for !p.offsets.isReference && sleep(ctx, probeInterval) {
			for _, peer := range slices.Compact([]netip.AddrPort{p.parent, p.next}) {
				p.send(peer, message{Kind: probe, Asked: p.now()})
			}
		}
	})
	return func() *offsets {
		cancel()
		p.socket.Close()
		running.Wait()
		p.offsets.settle()
		return &p.offsets
	}
}

func (p *peers) send(to netip.AddrPort, n message) {
	n.Run = p.run
	datagram, _ := binary.Append(nil, binary.LittleEndian, n) // It cannot fail on a type of fixed size.
	_, _ = p.socket.WriteToUDPAddrPort(datagram, to)          // A failed write is treated as a lost message.
}

func (p *peers) listen(follow func(message)) {
	size := binary.Size(message{})
	buffer := make([]byte, size+1)
	for {
		length, from, err := p.socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		var n message
		if _, err := binary.Decode(buffer[:max(length, 0)], binary.LittleEndian, &n); err != nil || length != size || n.Run != p.run {
			continue
		}
		switch n.Kind {
		case probe:
			p.answer(from, n)
		case reading:
			p.offsets.add(roundTrip(n.Asked, p.now(), n.Earliest, n.Latest))
		case handoff:
			follow(n)
		}
	}
}

func (p *peers) answer(asker netip.AddrPort, n message) {
	if p.offsets.known() {
		n.Kind = reading
		n.Earliest, n.Latest = p.offsets.reference(p.now())
		p.send(asker, n)
	}
}
