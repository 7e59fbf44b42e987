package udp

import (
	"encoding/binary"
	"math/bits"
	"net/netip"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A socket that is bound to every IP sends from the one that its route prefers. A stateful firewall, a NAT or a connected
// socket drops a reply that does not come from the IP that was asked. So such a port notes at which IP each peer last
// reached it, and sends to that peer from there. A port that is bound to one IP does none of this.

// peerSlots is the size of the table of peers. A peer that loses its slot between a request and the reply gets that one
// reply from the usual IP, which at 50,000 requests a second and 1 ms befalls under one in a thousand.
const peerSlots = 1 << 16

// sources is where the packets of one port's sockets leave from. It takes no lock, and allocates only for a new local IP.
type sources struct {
	ipv6      bool // The sockets' family. They then give an IPv4 address in its mapped form.
	preferred atomic.Pointer[source]
	recent    [64]atomic.Pointer[source] // By a hash of the IP.
	peers     [peerSlots]struct {
		hash  atomic.Uint64
		asked atomic.Pointer[source]
	}
}

// source is a local IP, and the control message that sends from it.
type source struct {
	ip      netip.Addr
	message []byte
}

// control is room for the control message of one packet that is received, in either family.
type control struct {
	header unix.Cmsghdr
	data   [24]byte
}

// askForDestinations has the kernel say at which IP each of a socket's packets arrived.
func (t *sources) askForDestinations(fd int) error {
	if t.ipv6 {
		return unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
	}
	return unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
}

// PreferSource makes a port that is bound to every IP send from one of them, to the peers that it has not heard from.
func (s *Socket) PreferSource(ip netip.Addr) {
	if s.sources != nil {
		s.sources.preferred.Store(s.sources.sourceAt(ip.Unmap()))
	}
}

// note takes in the control message of a packet from a peer.
func (t *sources) note(peer netip.AddrPort, received *control) {
	ip := netip.AddrFrom4((*unix.Inet4Pktinfo)(unsafe.Pointer(&received.data)).Spec_dst)
	if t.ipv6 {
		ip = netip.AddrFrom16((*unix.Inet6Pktinfo)(unsafe.Pointer(&received.data)).Addr).Unmap()
	}
	hash := hashOf(peer)
	slot := &t.peers[hash%peerSlots]
	if asked := slot.asked.Load(); slot.hash.Load() != hash || asked == nil || asked.ip != ip {
		slot.asked.Store(t.sourceAt(ip))
		slot.hash.Store(hash)
	}
}

func (t *sources) sourceAt(ip netip.Addr) *source {
	place := &t.recent[hashOf(netip.AddrPortFrom(ip, 0))%uint64(len(t.recent))]
	if known := place.Load(); known != nil && known.ip == ip {
		return known
	}
	made := &source{ip: ip}
	switch {
	case ip.IsMulticast() || ip.IsLinkLocalUnicast() && ip.Is6(): // Those are left to the route.
	case t.ipv6:
		made.message = unix.PktInfo6(&unix.Inet6Pktinfo{Addr: ip.As16()})
	case ip.Is4():
		made.message = unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: ip.As4()})
	}
	place.Store(made)
	return made
}

// attach chooses the source of a packet for a peer.
func (t *sources) attach(header *unix.Msghdr, peer netip.AddrPort) {
	hash, from := hashOf(peer), t.preferred.Load()
	if slot := &t.peers[hash%peerSlots]; slot.hash.Load() == hash {
		from = slot.asked.Load()
	}
	if from != nil && from.ip.Is4() == peer.Addr().Unmap().Is4() {
		header.Control = unsafe.SliceData(from.message)
		header.SetControllen(len(from.message))
	}
}

func hashOf(peer netip.AddrPort) uint64 {
	const golden = 0x9E3779B97F4A7C15
	mix := func(word uint64) uint64 {
		high, low := bits.Mul64(word, golden)
		return high ^ low
	}
	ip := peer.Addr().As16()
	return mix(mix(mix(binary.BigEndian.Uint64(ip[:8]))^binary.BigEndian.Uint64(ip[8:])) ^ uint64(peer.Port()))
}
