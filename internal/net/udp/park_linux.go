package udp

import (
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/tso/internal/base/socket"
)

// parking lets one goroutine wait in Go's poller, for descriptors that the poller does not otherwise watch.
//
// While any goroutine holds a processor, the runtime's monitor thread wakes 100 times a second to preempt it, and that is a third
// of an idle server's CPU. A parked goroutine holds none. But each of its wake-ups costs a few more system calls, and can be 10 ms
// late if the thread that last polled is running something long. So only an idle process parks its readers.
// See journal/decisions/idle.md.
type parking struct {
	poller *socket.Poller // Nil until the first wait, and after leave.
	timer  int            // A timerfd. One of Go's timers would wake the monitor thread, and one more.
}

// wait sleeps until one of some descriptors can be read, for limit at most. They must be the same until leave, and a negative one
// is skipped. It returns false if it could not wait, as when no descriptor is free.
func (p *parking) wait(limit time.Duration, fds ...int32) bool {
	if p.poller == nil && p.enter(fds) != nil {
		p.leave()
		return false
	}
	expiry := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(limit, 1)))} // Zero would mean never.
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), 0, uintptr(unsafe.Pointer(&expiry)), 0, 0, 0)
	if errno != 0 {
		return false
	}
	_, err := p.poller.Wait()
	return err == nil
}

func (p *parking) enter(fds []int32) (err error) {
	p.poller, err = socket.NewPoller()
	p.timer = -1
	if err != nil {
		return err
	}
	p.timer, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	for _, fd := range append(fds, int32(p.timer)) {
		if err == nil && fd >= 0 {
			err = p.poller.Watch(socket.Stream(fd))
		}
	}
	return err
}

// leave stops watching, so that a busy socket's packets wake no poller.
func (p *parking) leave() {
	if p.poller == nil {
		return
	}
	p.poller.Close()
	unix.Close(p.timer)
	p.poller = nil
	runtime.Gosched() // This thread was the one that polled, and will now keep its processor. The scheduler wakes another.
}
