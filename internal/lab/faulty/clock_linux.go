package faulty

import (
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const million = 1_000_000

// clockSettings say how far a machine's clocks are from the real ones. Times are in nanoseconds.
type clockSettings struct {
	// version makes a seqlock: it is odd during a change, and a reader starts again if it moved, so no reading mixes
	// two settings.
	version atomic.Uint64

	since     atomic.Int64 // The real CLOCK_BOOTTIME at the last change.
	gained    atomic.Int64 // What every clock of the machine had gained by the last change.
	driftPPM  atomic.Int64 // What the clocks gain from then on, in parts per million. Minus a million stops them.
	wallStep  atomic.Int64 // Gained by the wall clock alone.
	suspended atomic.Int64 // Lost by CLOCK_MONOTONIC alone.
}

func realClock(id int32) int64 {
	var reading unix.Timespec
	if err := unix.ClockGettime(id, &reading); err != nil {
		panic("faulty: " + err.Error())
	}
	return reading.Nano()
}

func (c *clockSettings) gainedAt(now int64) int64 {
	elapsed, drift := now-c.since.Load(), c.driftPPM.Load()
	return c.gained.Load() + elapsed/million*drift + elapsed%million*drift/million // In two parts, so as not to overflow.
}

// read returns what one of the kernel's clocks shows on this machine.
func (c *clockSettings) read(id int32) int64 {
	for ; ; runtime.Gosched() {
		version := c.version.Load()
		now := realClock(unix.CLOCK_BOOTTIME)
		reading := now + c.gainedAt(now)
		switch id {
		case unix.CLOCK_BOOTTIME:
		case unix.CLOCK_MONOTONIC, unix.CLOCK_MONOTONIC_RAW, unix.CLOCK_MONOTONIC_COARSE:
			reading -= c.suspended.Load()
		case unix.CLOCK_REALTIME, unix.CLOCK_REALTIME_COARSE:
			reading += realClock(id) - realClock(unix.CLOCK_BOOTTIME) + c.wallStep.Load()
		default:
			return realClock(id)
		}
		if version%2 == 0 && version == c.version.Load() {
			return reading
		}
	}
}

// change calls set to change the settings. The clocks continue from what they show at this moment.
func (c *clockSettings) change(set func()) {
	c.version.Add(1)
	defer c.version.Add(1)
	now := realClock(unix.CLOCK_BOOTTIME)
	c.gained.Store(c.gainedAt(now))
	c.since.Store(now)
	set()
}

// SetClockRate makes all the machine's clocks run at a multiple of real time: 1 is right, and 0 freezes them.
func (m *Machine) SetClockRate(rate float64) {
	c := &m.settings.clock
	c.change(func() { c.driftPPM.Store(int64(rate*million) - million) })
}

// StepClocks puts all the machine's clocks forward, as if they had run fast for a while.
func (m *Machine) StepClocks(by time.Duration) {
	c := &m.settings.clock
	c.change(func() { c.gained.Add(int64(by)) })
}

// StepWallClock puts the wall clock alone forward or back, as an operator or NTP might.
func (m *Machine) StepWallClock(by time.Duration) {
	c := &m.settings.clock
	c.change(func() { c.wallStep.Add(int64(by)) })
}

// Suspend treats the time until wake as Linux treats sleep: CLOCK_MONOTONIC leaves it out, and the
// other clocks count it. Pause the machine's process first, and resume it only after wake.
func (m *Machine) Suspend() (wake func()) {
	c := &m.settings.clock
	began := c.read(unix.CLOCK_BOOTTIME)
	return func() {
		slept := c.read(unix.CLOCK_BOOTTIME) - began
		c.change(func() { c.suspended.Add(slept) })
	}
}

// Now stands in for time.Now. Only its wall reading is the machine's, so that deadlines made from it still work.
func Now() time.Time {
	now := time.Now()
	if own == nil {
		return now
	}
	shifted := now.Add(time.Unix(0, own.settings.clock.read(unix.CLOCK_REALTIME)).Sub(now))
	// Add has moved the monotonic reading too, and package time has no way to move one without the other.
	type layout struct {
		_         uint64
		monotonic int64
	}
	(*layout)(unsafe.Pointer(&shifted)).monotonic = (*layout)(unsafe.Pointer(&now)).monotonic
	return shifted
}

// ClockGettime stands in for unix.ClockGettime.
func ClockGettime(id int32, reading *unix.Timespec) error {
	if err := unix.ClockGettime(id, reading); err != nil || own == nil {
		return err
	}
	*reading = unix.NsecToTimespec(own.settings.clock.read(id))
	return nil
}

// RawClockGettime stands in for unix.RawSyscall, where that calls clock_gettime.
//
//go:uintptrescapes
func RawClockGettime(_, id, reading, _ uintptr) (_, _ uintptr, errno unix.Errno) {
	errno, _ = ClockGettime(int32(id), *(**unix.Timespec)(unsafe.Pointer(&reading))).(unix.Errno)
	return 0, 0, errno
}
