package udp

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Sojourn returns how long ago the packet that was last read had arrived, or zero if that is not known. The kernel
// stamps packets by the wall clock, so a step of that clock falsifies the result.
func (s *Socket) Sojourn() time.Duration {
	s.inUse.RLock()
	defer s.inUse.RUnlock()
	var arrived unix.Timespec
	if s.closed.Load() {
		return 0
	}
	_, _, errno := unix.RawSyscall(unix.SYS_IOCTL, uintptr(s.owner), unix.SIOCGSTAMPNS, uintptr(unsafe.Pointer(&arrived)))
	if errno != 0 {
		return 0
	}
	return max(time.Since(time.Unix(arrived.Unix())), 0)
}

// OldestWait returns how long the oldest packet in the socket has waited, or zero if there is none. Any goroutine may call it.
// Like Sojourn it goes by the wall clock.
func (s *Socket) OldestWait() time.Duration {
	if !s.peek() {
		return 0
	}
	return s.Sojourn()
}

// peek reports whether a packet is waiting. That packet stays in the socket, but is now the last that was read.
func (s *Socket) peek() (found bool) {
	s.inUse.RLock()
	defer s.inUse.RUnlock()
	if s.closed.Load() {
		return false
	}
	_, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(s.owner), 0, 0, unix.MSG_PEEK|unix.MSG_DONTWAIT, 0, 0)
	return errno == 0
}

// Overflows returns how many packets the kernel has dropped instead of queueing them in this socket. The count wraps.
func (s *Socket) Overflows() uint32 { return s.memory()[unix.SK_MEMINFO_DROPS] }

// ShortBuffer returns the size of the socket's queue, if the kernel has allowed less than BufferBytes.
func (s *Socket) ShortBuffer() (bytes int, short bool) {
	bytes = int(s.memory()[unix.SK_MEMINFO_RCVBUF]) / 2 // The kernel doubles a size, to pay for its bookkeeping.
	return bytes, bytes > 0 && bytes < BufferBytes
}

// overflows is Overflows for a socket that is open.
func (p *Polled) overflows() uint32 { return memoryOf(p.owner)[unix.SK_MEMINFO_DROPS] }

func (s *Socket) memory() (info [unix.SK_MEMINFO_VARS]uint32) {
	s.inUse.RLock()
	defer s.inUse.RUnlock()
	if s.closed.Load() {
		return info
	}
	return memoryOf(s.owner)
}

// memoryOf returns the kernel's accounts of a socket, or zeros if it does not give them.
func memoryOf(fd int) (info [unix.SK_MEMINFO_VARS]uint32) {
	size := uint32(unsafe.Sizeof(info))
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info
}
