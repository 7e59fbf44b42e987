package raw

import (
	"net"
	"net/netip"

	"github.com/ledgerline/tso/internal/lab/eventloop"
)

// A socket for each client would add a quarter to a call's cost, and the oracle tells clients apart by tags and tickets.
// But a server takes a socket that keeps sending for a flood. So each sends about requestsPerTurn in a row, and there are
// so many that its next turn does not come for milliseconds.
const socketsPerHost, requestsPerTurn = 256, 6

// host is the sockets that a thread's clients at one IP use by turns.
type host struct {
	sockets []eventloop.Socket
}

func (t *Thread) findOrAddHost(ip netip.Addr) (*host, error) {
	if t.hosts[ip] == nil {
		t.hosts[ip] = new(host)
	}
	h := t.hosts[ip]
	for len(h.sockets) < socketsPerHost {
		socket, err := eventloop.Listen(netip.AddrPortFrom(ip, 0))
		if err != nil {
			return nil, err
		}
		h.sockets = append(h.sockets, socket)
		if err := t.loop.Add(socket, socket); err != nil {
			return nil, err
		}
	}
	return h, nil
}

// sourceFor returns chosen if that is valid, and otherwise the unspecified IP of the family that some process has.
func sourceFor(chosen netip.Addr, process string) (netip.Addr, error) {
	address, err := resolve(process)
	switch {
	case chosen.IsValid():
		return chosen, err
	case address.Addr().Is4():
		return netip.IPv4Unspecified(), err
	}
	return netip.IPv6Unspecified(), err
}

func resolve(name string) (netip.AddrPort, error) {
	address, err := net.ResolveUDPAddr("udp", name)
	if err != nil {
		return netip.AddrPort{}, err
	}
	return netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), uint16(address.Port)), nil
}
