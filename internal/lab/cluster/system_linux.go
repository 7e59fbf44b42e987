package cluster

import (
	"errors"
	"fmt"
	"math"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// childAttributes keeps the terminal's Ctrl-C from a child, so that we stop
// things in order, and has the kernel kill it if we die first.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// onCPUs pins the calling thread while start runs. A child inherits the mask
// before it has made any thread of its own.
func onCPUs(cpus []int, start func() error) error {
	var before, pinned unix.CPUSet
	if err := unix.SchedGetaffinity(0, &before); err != nil {
		return err
	}
	for _, cpu := range cpus {
		pinned.Set(cpu)
	}
	if err := unix.SchedSetaffinity(0, &pinned); err != nil {
		return fmt.Errorf("pin to CPUs %v: %w", cpus, err)
	}
	return errors.Join(start(), unix.SchedSetaffinity(0, &before))
}

// usage returns a live process's CPU time and resident bytes.
func usage(pid int) (cpu time.Duration, resident int64, err error) {
	// The ID that clock_getcpuclockid(3) makes. /proc counts only in 10 ms ticks.
	const schedulerClock = 2
	var reading unix.Timespec
	if err := unix.ClockGettime(int32(^pid<<3|schedulerClock), &reading); err != nil {
		return 0, 0, err
	}
	statm, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	if err != nil {
		return 0, 0, err
	}
	var mappedPages, residentPages int64
	_, err = fmt.Sscan(string(statm), &mappedPages, &residentPages)
	return time.Duration(reading.Nano()), residentPages * int64(os.Getpagesize()), err
}

// dropFrom replaces a socket's filter with one that drops every packet from these hosts, if the kernel lets us.
func dropFrom(socket syscall.Conn, hosts ...host) {
	const lastSourceByte = 1<<32 - 0x100000 + 15 // In the IP header, which filters find at SKF_NET_OFF.
	program := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: lastSourceByte}}
	for _, h := range hosts {
		program = append(program,
			unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(h), Jf: 1},
			unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 0})
	}
	program = append(program, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32})
	raw, err := socket.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) {
		if len(hosts) == 0 {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
			return
		}
		_ = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	})
}

// FillDisk makes the process's every write to a file fail until free is called, which needs no root.
func (p *Process) FillDisk() (free func() error, err error) {
	var usual unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_FSIZE, &usual); err != nil {
		return nil, err
	}
	limit := func(to unix.Rlimit) error { return unix.Prlimit(p.PID(), unix.RLIMIT_FSIZE, &to, nil) }
	return func() error { return limit(usual) }, limit(unix.Rlimit{Max: usual.Max})
}
