package eventloop

import (
	"os"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxReady is the most sockets that one call of Ready returns.
const maxReady = 1024

// Loop tells one goroutine which of its sockets have datagrams. Each socket has an owner, of type T.
type Loop[T any] struct {
	epoll, bell int
	ready       []T
	events      [maxReady]unix.EpollEvent

	mu     sync.Mutex
	owners []T
}

// New returns a Loop with no sockets.
func New[T any]() (*Loop[T], error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	bell, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		unix.Close(epoll)
		return nil, os.NewSyscallError("eventfd", err)
	}
	return &Loop[T]{epoll: epoll, bell: bell}, nil
}

// Add watches a socket until the socket is closed. Any goroutine may call it.
func (l *Loop[T]) Add(s Socket, owner T) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(len(l.owners))}
	l.owners = append(l.owners, owner)
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, s.fd, &event))
}

// Ready returns the owners of sockets that have a datagram, without waiting. The next call overwrites the list.
func (l *Loop[T]) Ready() []T {
	l.ready = l.ready[:0]
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.epoll), uintptr(unsafe.Pointer(&l.events)), maxReady, 0, 0, 0)
	if errno != 0 {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, event := range l.events[:n] {
		l.ready = append(l.ready, l.owners[event.Fd])
	}
	return l.ready
}

// Wait sleeps until a datagram comes or Wake is called, and for d at most. It may return sooner.
func (l *Loop[T]) Wait(d time.Duration) {
	watched := [...]unix.PollFd{{Fd: int32(l.epoll), Events: unix.POLLIN}, {Fd: int32(l.bell), Events: unix.POLLIN}}
	timeout := unix.NsecToTimespec(int64(max(d, 0)))
	_, _ = unix.Ppoll(watched[:], &timeout, nil) // It fails only for a signal.
	if watched[1].Revents != 0 {
		var count [8]byte
		_, _ = unix.Read(l.bell, count[:])
	}
}

// Wake ends the present Wait, or else the next. Any goroutine may call it.
func (l *Loop[T]) Wake() {
	_, _ = unix.Write(l.bell, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // It fails only if the bell is ringing already.
}

// Close frees the Loop, but not its sockets.
func (l *Loop[T]) Close() {
	unix.Close(l.epoll)
	unix.Close(l.bell)
}

// Nap blocks the thread for d, whatever arrives meanwhile.
func Nap(d time.Duration) {
	for left := unix.NsecToTimespec(int64(d)); unix.Nanosleep(&left, &left) == unix.EINTR; {
	}
}

// Dedicate gives the calling goroutine a thread with exact timers, for the rest of its life, and adds a processor for
// it to Go's scheduler, so that it never waits behind other goroutines.
func Dedicate() (release func()) {
	runtime.LockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0) // Otherwise every sleep may be 50 µs longer.
	addProcessors(1)
	return func() { addProcessors(-1) }
}

// ThreadClock returns a function with which any goroutine can read the calling thread's CPU time, while that thread lives.
func ThreadClock() func() time.Duration {
	const threadSchedulerClock = 6
	id := int32(^unix.Gettid()<<3 | threadSchedulerClock) // As pthread_getcpuclockid(3) makes it.
	return func() time.Duration {
		var reading unix.Timespec
		_ = unix.ClockGettime(id, &reading)
		return time.Duration(reading.Nano())
	}
}

var processors sync.Mutex

func addProcessors(n int) {
	processors.Lock()
	defer processors.Unlock()
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + n)
}
