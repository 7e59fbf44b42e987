package udp

import (
	"net"
	"net/netip"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/tso/internal/base/socket"
)

// sender sends packets from a socket's port, and never waits.
//
// A packet for a neighbour that answers no ARP, such as a machine that has lost power, stays in the kernel for 3 s.
// Meanwhile it counts against the socket's send buffer, so a few dead peers would keep every packet from the live ones.
// A sender whose buffer is full therefore goes on with a spare socket on the same port, which receives nothing.
// That cannot use up the kernel's memory, since each neighbour's queue and each device's has a limit of its own.
type sender struct {
	local   *net.UDPAddr
	ipv6    bool
	owner   int      // The socket that receives.
	steered bool     // The port has a program that gives packets only to the sockets that were bound before any spare.
	sources *sources // Nil unless the port is bound to every IP.

	mu sync.RWMutex
	fd int // The socket that sends: the owner, or the latest spare. Negative once closed.
}

// sendFrom makes conn the socket that receives.
func (s *sender) sendFrom(conn *net.UDPConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	s.local = conn.LocalAddr().(*net.UDPAddr)
	s.ipv6 = s.local.IP.To4() == nil
	return raw.Control(func(fd uintptr) { s.owner, s.fd = int(fd), int(fd) })
}

// detach is sendFrom, but closes conn and goes on with its socket, which Go's poller then no longer watches.
func (s *sender) detach(conn *net.UDPConn) error {
	_ = s.sendFrom(conn) // If it fails, so does Detach.
	fd, err := socket.Detach(conn)
	s.owner, s.fd = int(fd), int(fd)
	return err
}

// Write sends b's packets and empties it. It never waits: what cannot leave now is dropped.
func (s *sender) Write(b *Batch) {
	sys := &b.system
	for i, p := range b.Packets {
		sys.setBuffer(i, p.Data)
		s.encodeAddress(&sys.peers[i], p.Peer)
		if s.sources != nil {
			s.sources.attach(&sys.headers[i].Msghdr, p.Peer)
		}
	}
	for sent := 0; sent < len(b.Packets); {
		n, errno := s.send(func(fd uintptr) (n, _ uintptr, errno unix.Errno) {
			return unix.RawSyscall6(unix.SYS_SENDMMSG, fd, uintptr(unsafe.Pointer(&sys.headers[sent])), uintptr(len(b.Packets)-sent), unix.MSG_DONTWAIT, 0, 0)
		})
		if errno != 0 {
			noteUnsent(errno)
			n = 1 // Skip the packet that failed, and send the rest.
		}
		sent += int(n)
	}
	b.Packets = nil
}

// WriteTo sends one packet, or says why not. It never waits.
func (s *sender) WriteTo(data []byte, peer netip.AddrPort) error {
	var raw unix.RawSockaddrInet6
	s.encodeAddress(&raw, peer)
	vector := unix.Iovec{Base: unsafe.SliceData(data)}
	vector.SetLen(len(data))
	header := unix.Msghdr{Name: (*byte)(unsafe.Pointer(&raw)), Namelen: unix.SizeofSockaddrInet6, Iov: &vector, Iovlen: 1}
	if s.sources != nil {
		s.sources.attach(&header, peer)
	}
	_, errno := s.send(func(fd uintptr) (n, _ uintptr, errno unix.Errno) {
		if header.Control != nil {
			return unix.RawSyscall(unix.SYS_SENDMSG, fd, uintptr(unsafe.Pointer(&header)), unix.MSG_DONTWAIT)
		}
		return unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)),
			unix.MSG_DONTWAIT, uintptr(unsafe.Pointer(&raw)), unix.SizeofSockaddrInet6)
	})
	switch errno {
	case 0:
		return nil
	case unix.EBADF:
		return net.ErrClosed
	}
	noteUnsent(errno)
	return errno
}

// TryRead reads a packet if one is waiting. It may be called while another goroutine waits in Read.
func (p *Polled) TryRead(packet []byte) (n int, found bool) {
	p.mu.RLock() // Keeps Close from freeing the socket.
	defer p.mu.RUnlock()
	if p.fd < 0 {
		return 0, false
	}
	size, _, errno := unix.RawSyscall(unix.SYS_READ, uintptr(p.owner), uintptr(unsafe.Pointer(unsafe.SliceData(packet))), uintptr(len(packet)))
	return int(size), errno == 0
}

// send makes a system call on the sending socket. If that socket's buffer is full, it makes the call again on a spare.
func (s *sender) send(call func(fd uintptr) (n, _ uintptr, errno unix.Errno)) (uintptr, unix.Errno) {
	s.mu.RLock()
	n, _, errno := call(uintptr(s.fd))
	s.mu.RUnlock()
	if errno != unix.EAGAIN {
		return n, errno
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	n, _, errno = call(uintptr(s.fd)) // Another goroutine may have opened a spare meanwhile.
	if errno == unix.EAGAIN {
		s.openSpare()
		n, _, errno = call(uintptr(s.fd))
	}
	return n, errno
}

// openSpare replaces the sending socket, if the system allows it.
func (s *sender) openSpare() {
	// A port that the kernel chose is shared only from now on. If it had been from the start, the kernel might have chosen
	// one that another process shares.
	allowSharing(uintptr(s.owner))
	spare, err := listen(s.local, net.ListenConfig{Control: sharePort})
	if err != nil {
		return
	}
	s.steered = s.steered || steer(spare.owner, []unix.SockFilter{{Code: unix.BPF_RET | unix.BPF_K, K: 0}})
	if !s.steered {
		spare.Close()
		return
	}
	s.use(spare.owner)
}

// use makes fd the sending socket, and closes the last spare.
func (s *sender) use(fd int) {
	if s.fd != s.owner && s.fd >= 0 {
		unix.Close(s.fd)
	}
	s.fd = fd
}

// stop ends all sending, after which the owner may be closed.
func (s *sender) stop() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.use(-1)
}

func (s *sender) encodeAddress(raw *unix.RawSockaddrInet6, peer netip.AddrPort) {
	if ip := peer.Addr().Unmap(); !s.ipv6 && ip.Is4() {
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(raw)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Port: swapped(peer.Port()), Addr: ip.As4()}
		return
	}
	*raw = unix.RawSockaddrInet6{Family: unix.AF_INET6, Port: swapped(peer.Port()), Addr: peer.Addr().As16(), Scope_id: zoneIndex(peer.Addr())}
}
