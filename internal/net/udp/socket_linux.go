package udp

import (
	"context"
	"errors"
	"math/bits"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"
)

const (
	// idleInterruptions is how many times in a row a read may be interrupted by the Go runtime's preemption signal,
	// with no packet arriving, before the socket counts as idle. See receive.
	idleInterruptions = 12
	readTimeout       = 10 * time.Second
)

// Socket is a UDP socket. One goroutine may read it, and any may write.
//
// A read blocks in the kernel and not in Go's network poller. When each wake-up brings one request, the poller's two
// extra system calls would be a quarter of the whole cost. A blocked reader keeps its processor (the Go scheduler's
// P), so GOMAXPROCS must exceed the number of sockets.
type Socket struct {
	fd     int
	ipv6   bool
	pool   *readerPool // Nil unless the socket belongs to a reader pool.
	closed atomic.Bool
	inUse  sync.RWMutex // Keeps Close from freeing fd under a system call.
}

// Listen binds several sockets to one port. Each byte of reserved gets a socket, which receives the packets that begin
// with that byte. After those come the given number of sockets that share all remaining packets. A flood of one kind
// of packet therefore cannot fill the buffer of another kind.
func Listen(address *net.UDPAddr, reserved []byte, shared int) (sockets []*Socket, err error) {
	for range len(reserved) + shared {
		s, err := listen(address, net.ListenConfig{Control: sharePort})
		if err != nil {
			for _, s := range sockets {
				s.Close()
			}
			return nil, err
		}
		sockets = append(sockets, s)
	}
	pool := &readerPool{reserved: reserved, size: shared}
	pool.resize(sockets[0], 1)
	for _, s := range sockets[len(reserved):] {
		s.pool = pool
	}
	return sockets, nil
}

// Open binds a socket to a free port.
func Open() (*Socket, error) { return listen(&net.UDPAddr{}, net.ListenConfig{}) }

func sharePort(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
}

// listen lets package net choose the address family, and then takes the socket from it.
func listen(address *net.UDPAddr, config net.ListenConfig) (*Socket, error) {
	conn, err := config.ListenPacket(context.Background(), "udp", address.String())
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	raw, err := conn.(*net.UDPConn).SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &Socket{ipv6: conn.LocalAddr().(*net.UDPAddr).IP.To4() == nil}
	if err := raw.Control(func(fd uintptr) { s.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }); err != nil {
		return nil, err
	}
	if err != nil {
		return nil, err
	}
	for force, ordinary := range map[int]int{unix.SO_RCVBUFFORCE: unix.SO_RCVBUF, unix.SO_SNDBUFFORCE: unix.SO_SNDBUF} {
		if unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, force, bufferBytes) != nil {
			_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, ordinary, bufferBytes)
		}
	}
	// When a socket has a timeout, a signal ends a read instead of restarting it. The garbage collector depends on
	// this to stop a reader that is blocked in a raw system call.
	timeout := unix.NsecToTimeval(readTimeout.Nanoseconds())
	return s, errors.Join(unix.SetsockoptTimeval(s.fd, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &timeout), unix.SetNonblock(s.fd, false))
}

// systemBatch holds the arguments of recvmmsg and sendmmsg.
type systemBatch struct {
	headers [BatchSize]mmsghdr
	vectors [BatchSize]unix.Iovec
	peers   [BatchSize]unix.RawSockaddrInet6 // Large enough for either family.
	used    int                              // How many headers the last read overwrote. The next read resets them.
}

type mmsghdr struct {
	unix.Msghdr
	size uint32
}

func (b *systemBatch) setBuffer(i int, data []byte) {
	b.vectors[i].Base = unsafe.SliceData(data)
	b.vectors[i].SetLen(len(data))
	b.headers[i].Msghdr = unix.Msghdr{
		Name: (*byte)(unsafe.Pointer(&b.peers[i])), Namelen: unix.SizeofSockaddrInet6, Iov: &b.vectors[i], Iovlen: 1,
	}
}

// Read waits for a packet, and fills b with all that are queued, up to BatchSize. It fails only once the socket is closed.
func (s *Socket) Read(b *Batch) error {
	sys := &b.system
	if sys.headers[0].Iov == nil {
		sys.used = BatchSize
	}
	for i := range sys.used {
		sys.setBuffer(i, b.buffers[i][:])
	}
	s.inUse.RLock()
	defer s.inUse.RUnlock()
	for interruptions := 0; !s.closed.Load(); interruptions++ {
		n, errno := s.receive(sys, interruptions >= idleInterruptions)
		if errno != 0 || s.closed.Load() {
			continue
		}
		sys.used, b.Packets = int(n), b.packets[:n]
		for i := range b.Packets {
			b.Packets[i] = Packet{b.buffers[i][:sys.headers[i].size], peerOf(&sys.peers[i])}
		}
		if s.pool != nil {
			s.pool.noteRead(s, b)
		}
		return nil
	}
	return net.ErrClosed
}

// receive calls recvmmsg. Unless the socket is idle, it uses a raw system call, which the Go scheduler does not know
// about, so the goroutine keeps its processor while it waits.
//
// The runtime takes the processor away from a goroutine that blocks in an ordinary system call. Each time it does,
// its monitor thread (sysmon) goes back to polling every 20 µs, which costs 7% of a CPU at any load. A goroutine in
// a raw system call seems to be running, and only gets a preemption signal every 10 ms or so.
//
//go:noinline
func (s *Socket) receive(sys *systemBatch, idle bool) (n uintptr, errno unix.Errno) {
	if idle {
		n, _, errno = unix.Syscall6(unix.SYS_RECVMMSG, uintptr(s.fd), uintptr(unsafe.Pointer(&sys.headers[0])), BatchSize, unix.MSG_WAITFORONE, 0, 0)
	} else {
		n, _, errno = unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(s.fd), uintptr(unsafe.Pointer(&sys.headers[0])), BatchSize, unix.MSG_WAITFORONE, 0, 0)
	}
	return n, errno
}

// Write sends b's packets and empties it. It never waits: what cannot leave now is dropped.
func (s *Socket) Write(b *Batch) {
	sys := &b.system
	for i, p := range b.Packets {
		sys.setBuffer(i, p.Data)
		s.encodeAddress(&sys.peers[i], p.Peer)
	}
	s.inUse.RLock()
	defer s.inUse.RUnlock()
	for sent := 0; sent < len(b.Packets) && !s.closed.Load(); {
		n, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(s.fd), uintptr(unsafe.Pointer(&sys.headers[sent])), uintptr(len(b.Packets)-sent), unix.MSG_DONTWAIT, 0, 0)
		if errno != 0 {
			n = 1 // Skip the packet that failed, and send the rest.
		}
		sent += int(n)
	}
	b.Packets = nil
}

// WriteTo sends one packet, or says why not. It never waits.
func (s *Socket) WriteTo(data []byte, peer netip.AddrPort) error {
	var raw unix.RawSockaddrInet6
	s.encodeAddress(&raw, peer)
	s.inUse.RLock()
	defer s.inUse.RUnlock()
	if s.closed.Load() {
		return net.ErrClosed
	}
	_, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s.fd), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)),
		unix.MSG_DONTWAIT, uintptr(unsafe.Pointer(&raw)), unix.SizeofSockaddrInet6)
	if errno != 0 {
		return errno
	}
	return nil
}

// Close frees the socket, and ends a Read that is waiting.
func (s *Socket) Close() error {
	if s.closed.Swap(true) {
		return nil
	}
	_ = unix.Shutdown(s.fd, unix.SHUT_RD) // This fails with ENOTCONN, but still wakes the reader.
	s.inUse.Lock()
	defer s.inUse.Unlock()
	return unix.Close(s.fd)
}

func peerOf(raw *unix.RawSockaddrInet6) netip.AddrPort {
	if raw.Family == unix.AF_INET {
		v4 := (*unix.RawSockaddrInet4)(unsafe.Pointer(raw))
		return netip.AddrPortFrom(netip.AddrFrom4(v4.Addr), swapped(v4.Port))
	}
	return netip.AddrPortFrom(netip.AddrFrom16(raw.Addr).Unmap(), swapped(raw.Port))
}

func (s *Socket) encodeAddress(raw *unix.RawSockaddrInet6, peer netip.AddrPort) {
	if ip := peer.Addr().Unmap(); !s.ipv6 && ip.Is4() {
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(raw)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Port: swapped(peer.Port()), Addr: ip.As4()}
		return
	}
	*raw = unix.RawSockaddrInet6{Family: unix.AF_INET6, Port: swapped(peer.Port()), Addr: peer.Addr().As16()}
}

// swapped converts a port to or from the network's byte order.
func swapped(port uint16) uint16 {
	if cpu.IsBigEndian {
		return port
	}
	return bits.ReverseBytes16(port)
}
