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

// Waiter lets one goroutine sleep until one of a few sockets has a packet, or another goroutine wakes it. Like
// Socket.Read it keeps its processor meanwhile. Unlike Go's timers, it can sleep for less than a millisecond.
type Waiter struct {
	event         int // An eventfd.
	state         atomic.Int32
	interruptions int // Since the last packet. See idleInterruptions.
	parking       parking
}

// NewWaiter returns a Waiter, which needs no closing unless it has parked.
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

// Forget drops any Wake since the last Wait, which would end the next at once. Only the goroutine that waits may call it.
func (w *Waiter) Forget() { w.state.Store(awake) }

// Watched is the sockets that a Waiter waits for. Any may be nil.
type Watched [3]*Socket

// Ready says which of the Watched sockets have packets.
type Ready [len(Watched{})]bool

// pollSet is the descriptors of the Watched sockets, and then the Waiter's event.
type pollSet [len(Watched{}) + 1]unix.PollFd

// Wait sleeps until a socket has a packet, and for limit at most. It may return early.
func (w *Waiter) Wait(limit time.Duration, sockets Watched) Ready {
	w.parking.leave()
	return w.wait(limit, sockets, false)
}

// Park is Wait for an idle process, and gives up the processor: see parking. Calls in a row must name the same sockets.
func (w *Waiter) Park(limit time.Duration, sockets Watched) Ready {
	return w.wait(limit, sockets, true)
}

// Close frees what Park has used. Only the goroutine that waits may call it.
func (w *Waiter) Close() { w.parking.leave() }

func (w *Waiter) wait(limit time.Duration, sockets Watched, park bool) (ready Ready) {
	fds := pollSet{{Fd: -1}, {Fd: -1}, {Fd: -1}, {Fd: int32(w.event), Events: unix.POLLIN}}
	for i, s := range sockets {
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
	if park && limit > 0 && w.parking.wait(limit, fds[0].Fd, fds[1].Fd, fds[2].Fd, fds[3].Fd) {
		limit, w.interruptions = 0, 0
	}
	errno := poll(&fds, limit, w.interruptions >= idleInterruptions)
	w.state.Store(awake)
	for i, s := range sockets {
		ready[i] = fds[i].Revents != 0
		if s != nil {
			s.inUse.RUnlock()
		}
	}
	if fds[len(sockets)].Revents != 0 {
		var count uint64
		_, _, _ = unix.RawSyscall(unix.SYS_READ, uintptr(w.event), uintptr(unsafe.Pointer(&count)), 8) // It only resets the counter.
	}
	if ready != (Ready{}) {
		w.interruptions = 0
	} else if errno == unix.EINTR {
		w.interruptions++
	}
	return ready
}

// poll calls ppoll, by a raw system call unless the waiter is idle. See Socket.receive.
//
//go:noinline
func poll(fds *pollSet, limit time.Duration, idle bool) (errno unix.Errno) {
	timeout := unix.NsecToTimespec(int64(max(limit, 0)))
	if idle || preemptionOff {
		_, _, errno = unix.Syscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(fds)), uintptr(len(fds)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	} else {
		_, _, errno = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(fds)), uintptr(len(fds)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	}
	return errno
}
