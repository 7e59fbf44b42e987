package udp

import (
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The states of a Waiter.
const (
	awake int32 = iota
	asleep
	woken
)

// Waiter lets one goroutine sleep until either of two sockets has a packet, or another goroutine wakes it. Like
// Socket.Read it keeps its processor meanwhile. Unlike Go's timers, it can sleep for less than a millisecond.
type Waiter struct {
	event         int // An eventfd.
	state         atomic.Int32
	interruptions int // Since the last packet. See idleInterruptions.
}

// NewWaiter returns a Waiter, which needs no closing.
func NewWaiter() (*Waiter, error) {
	event, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, err
	}
	w := &Waiter{event: event}
	runtime.AddCleanup(w, func(event int) { unix.Close(event) }, event)
	return w, nil
}

// Wake ends the present Wait, or else the next. It makes a system call only if the waiter is asleep.
func (w *Waiter) Wake() {
	if w.state.Swap(woken) == asleep {
		one := uint64(1)
		_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(w.event), uintptr(unsafe.Pointer(&one)), 8) // The counter cannot be full.
		runtime.KeepAlive(w)
	}
}

// Wait sleeps for limit at most, and returns which of the sockets have packets. Either may be nil. It may return early.
func (w *Waiter) Wait(limit time.Duration, a, b *Socket) (aReady, bReady bool) {
	fds := [3]unix.PollFd{{Fd: -1}, {Fd: -1}, {Fd: int32(w.event), Events: unix.POLLIN}}
	for i, s := range [2]*Socket{a, b} {
		if s == nil {
			continue
		}
		s.inUse.RLock()
		if !s.closed.Load() {
			fds[i] = unix.PollFd{Fd: int32(s.owner), Events: unix.POLLIN}
		}
	}
	if w.state.Swap(asleep) == woken {
		limit = 0
	}
	errno := poll(&fds, limit, w.interruptions >= idleInterruptions)
	w.state.Store(awake)
	for _, s := range [2]*Socket{a, b} {
		if s != nil {
			s.inUse.RUnlock()
		}
	}
	if fds[2].Revents != 0 {
		var count uint64
		_, _, _ = unix.RawSyscall(unix.SYS_READ, uintptr(w.event), uintptr(unsafe.Pointer(&count)), 8) // It only resets the counter.
	}
	aReady, bReady = fds[0].Revents != 0, fds[1].Revents != 0
	if aReady || bReady {
		w.interruptions = 0
	} else if errno == unix.EINTR {
		w.interruptions++
	}
	return aReady, bReady
}

// poll calls ppoll, by a raw system call unless the waiter is idle. See Socket.receive.
//
//go:noinline
func poll(fds *[3]unix.PollFd, limit time.Duration, idle bool) (errno unix.Errno) {
	timeout := unix.NsecToTimespec(int64(max(limit, 0)))
	if idle || preemptionOff {
		_, _, errno = unix.Syscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(fds)), uintptr(len(fds)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	} else {
		_, _, errno = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(fds)), uintptr(len(fds)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	}
	return errno
}
