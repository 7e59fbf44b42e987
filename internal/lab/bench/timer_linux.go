package bench

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// timer sleeps to within microseconds. In a mostly idle process Go's own timers
// round up to a millisecond, which is longer than the waits we measure.
type timer struct {
	fd   int
	file *os.File // The same timerfd; reading it parks the goroutine, not its thread.
}

func newTimer() (*timer, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &timer{fd, os.NewFile(uintptr(fd), "timerfd")}, nil
}

// sleep waits for d, which must be positive: zero would disarm the timer.
func (t *timer) sleep(d time.Duration) {
	var expirations [8]byte
	if err := unix.TimerfdSettime(t.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil); err != nil {
		panic(err)
	}
	if _, err := t.file.Read(expirations[:]); err != nil {
		panic(err)
	}
}

func (t *timer) close() { t.file.Close() }
