package socket

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxReady is the most streams that one Wait returns. The kernel gives the others their turn next.
const maxReady = 256

// Poller lets one goroutine read many Streams. It is an epoll instance, which Go's own poller watches.
type Poller struct {
	file   *os.File
	conn   syscall.RawConn
	try    func(fd uintptr) (done bool) // It is made once, so that Wait allocates nothing.
	events [maxReady]unix.EpollEvent
	ready  []Ready
}

// NewPoller returns a Poller that watches nothing.
func NewPoller() (*Poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	if err := unix.SetNonblock(fd, true); err != nil {
		unix.Close(fd)
		return nil, err
	}
	p := &Poller{file: os.NewFile(uintptr(fd), "poller")}
	p.try = func(fd uintptr) bool {
		n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, fd, uintptr(unsafe.Pointer(&p.events)), maxReady, 0, 0, 0)
		for i := 0; errno == 0 && i < int(n); i++ {
			p.ready = append(p.ready, Ready{Stream(p.events[i].Fd), p.events[i].Events&^unix.EPOLLIN != 0})
		}
		return errno != 0 || n > 0
	}
	p.conn, err = p.file.SyscallConn()
	return p, err
}

// Watch adds a stream. Any goroutine may call it.
func (p *Poller) Watch(s Stream) error { return p.control(unix.EPOLL_CTL_ADD, s) }

// Unwatch removes a stream, if it is watched, as it must be before it is closed. Any goroutine may call it.
func (p *Poller) Unwatch(s Stream) { _ = p.control(unix.EPOLL_CTL_DEL, s) }

func (p *Poller) control(operation int, s Stream) (err error) {
	closed := p.conn.Control(func(fd uintptr) {
		err = unix.EpollCtl(int(fd), operation, int(s), &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP, Fd: int32(s)})
	})
	if closed != nil {
		return closed
	}
	return err
}

// Wait returns streams that have bytes to read, or have ended, in a slice that is valid until the next Wait. It may
// return none. It fails once the Poller is closed.
func (p *Poller) Wait() ([]Ready, error) {
	p.ready = p.ready[:0]
	err := p.conn.Read(p.try)
	return p.ready, err
}

// Close ends a Wait, and all later ones.
func (p *Poller) Close() { p.file.Close() }
