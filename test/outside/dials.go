package main

import (
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// now reads the true monotonic clock, which all processes share. Every time in a record is from this clock.
func now() time.Duration {
	const undialled = 0x7472 // See overlay/syscall.go.in.
	var ts unix.Timespec
	unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&ts)), undialled)
	return time.Duration(ts.Nano())
}

// dials are a machine's controls: a page of memory that its processes share with the harness. Through overlay/, it sets
// all their clocks and timers, and delays their syncs. It outlives a process, as a machine does. Times are nanoseconds.
type dials struct {
	version    atomic.Int64 // Odd while the next three change.
	behind     atomic.Int64 // How much the machine's clocks had lost by `since`.
	since      atomic.Int64
	slowPPM    atomic.Int64
	wallAtZero atomic.Int64 // The wall clock less the monotonic clock.
	syncDelay  atomic.Int64
}

func newDials(path string, wallAtZero time.Duration) *dials {
	check(os.WriteFile(path, make([]byte, unsafe.Sizeof(dials{})), 0o600))
	file := must(os.OpenFile(path, os.O_RDWR, 0))
	defer file.Close()
	page := must(unix.Mmap(int(file.Fd()), 0, int(unsafe.Sizeof(dials{})), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	d := (*dials)(unsafe.Pointer(&page[0]))
	d.wallAtZero.Store(int64(wallAtZero))
	return d
}

// adjust makes the clocks miss some time, which is only right while the machine is stopped, and sets their rate.
func (d *dials) adjust(miss time.Duration, slowPPM int64) {
	d.version.Add(1)
	defer d.version.Add(1)
	at := int64(now())
	d.behind.Add(int64(miss) + (at-d.since.Load())/1000*d.slowPPM.Load()/1000)
	d.since.Store(at)
	d.slowPPM.Store(slowPPM)
}
