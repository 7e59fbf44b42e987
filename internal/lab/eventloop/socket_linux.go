package eventloop

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// receiveBufferBytes is what a socket asks for. The kernel may allow less, and uses memory only for waiting datagrams.
const receiveBufferBytes = 4 << 20

// Socket is a UDP socket that never blocks, and that Go's poller does not know. A datagram that cannot be sent is lost.
type Socket struct{ fd int }

// Listen binds a socket, which reaches only addresses of the same family. Port 0 is any free one.
func Listen(at netip.AddrPort) (Socket, error) {
	address := encode(at)
	fd, err := unix.Socket(int(address.Family), unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return Socket{}, fmt.Errorf("open a UDP socket: %w", err)
	}
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBufferBytes)
	_, _, errno := unix.Syscall(unix.SYS_BIND, uintptr(fd), uintptr(unsafe.Pointer(&address)), unix.SizeofSockaddrInet6)
	if errno != 0 {
		unix.Close(fd)
		return Socket{}, fmt.Errorf("bind a UDP socket to %v: %w", at, errno)
	}
	return Socket{fd}, nil
}

// Close frees the socket.
func (s Socket) Close() { unix.Close(s.fd) }

// Send sends a datagram.
func (s Socket) Send(data []byte, to netip.AddrPort) {
	address := encode(to)
	_, _, _ = unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s.fd), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)),
		0, uintptr(unsafe.Pointer(&address)), unix.SizeofSockaddrInet6)
}

// Read reads a datagram into buffer, if one is waiting.
func (s Socket) Read(buffer []byte) (data []byte, found bool) {
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(s.fd), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		return nil, false
	}
	return buffer[:n], true
}

// ipMessage is the control message IP_PKTINFO.
type ipMessage struct {
	unix.Cmsghdr
	unix.Inet4Pktinfo
}

// TraceArrivals prepares an IPv4 socket for ReadTraced.
func (s Socket) TraceArrivals() error {
	return errors.Join(unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1), unix.SetsockoptInt(s.fd, unix.SOL_IP, unix.IP_PKTINFO, 1))
}

// ReadTraced is Read, and also says how the datagram came.
func (s Socket) ReadTraced(buffer []byte) (data []byte, how Arrival, found bool) {
	var from unix.RawSockaddrInet4
	var control struct { // In the order in which the kernel writes them.
		_  unix.Cmsghdr
		at unix.Timespec
		ip ipMessage
	}
	n, ok := s.transfer(unix.SYS_RECVMSG, buffer, &from, unsafe.Pointer(&control), unsafe.Sizeof(control))
	if !ok {
		return nil, Arrival{}, false
	}
	return buffer[:n], Arrival{
		From: netip.AddrPortFrom(netip.AddrFrom4(from.Addr), swapped(from.Port)),
		To:   netip.AddrFrom4(control.ip.Addr),
		At:   time.Unix(control.at.Unix()),
	}, true
}

// SendFrom is Send, from one of the IPv4 addresses that the socket is bound to.
func (s Socket) SendFrom(data []byte, from netip.Addr, to netip.AddrPort) {
	address := encode4(to)
	control := ipMessage{unix.Cmsghdr{Level: unix.SOL_IP, Type: unix.IP_PKTINFO}, unix.Inet4Pktinfo{Spec_dst: from.As4()}}
	control.SetLen(unix.CmsgLen(unix.SizeofInet4Pktinfo))
	s.transfer(unix.SYS_SENDMSG, data, &address, unsafe.Pointer(&control), unsafe.Sizeof(control))
}

// transfer calls sendmsg or recvmsg. Those of package unix allocate.
func (s Socket) transfer(call uintptr, data []byte, peer *unix.RawSockaddrInet4, control unsafe.Pointer, controlBytes uintptr) (n int, ok bool) {
	vector := unix.Iovec{Base: unsafe.SliceData(data)}
	vector.SetLen(len(data))
	header := unix.Msghdr{Name: (*byte)(unsafe.Pointer(peer)), Namelen: unix.SizeofSockaddrInet4, Iov: &vector, Iovlen: 1, Control: (*byte)(control)}
	header.SetControllen(int(controlBytes))
	size, _, errno := unix.RawSyscall(call, uintptr(s.fd), uintptr(unsafe.Pointer(&header)), 0)
	return int(size), errno == 0
}

// encode returns an address of either family, in memory that is large enough for both.
func encode(a netip.AddrPort) (raw unix.RawSockaddrInet6) {
	if !a.Addr().Is4() {
		return unix.RawSockaddrInet6{Family: unix.AF_INET6, Port: swapped(a.Port()), Addr: a.Addr().As16()}
	}
	*(*unix.RawSockaddrInet4)(unsafe.Pointer(&raw)) = encode4(a)
	return raw
}

func encode4(a netip.AddrPort) unix.RawSockaddrInet4 {
	return unix.RawSockaddrInet4{Family: unix.AF_INET, Port: swapped(a.Port()), Addr: a.Addr().As4()}
}

// swapped converts a port to or from the network's byte order.
func swapped(port uint16) uint16 {
	return binary.NativeEndian.Uint16([]byte{byte(port >> 8), byte(port)})
}
