//go:build !linux

package cluster

import (
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"syscall"
	"time"
)

// childAttributes leaves a child in our process group: with no parent-death
// signal, the terminal's own signals are the best guard against orphans.
func childAttributes() *syscall.SysProcAttr { return nil }

func onCPUs([]int, func() error) error { return errors.New("pinning to CPUs needs Linux") }

// usage returns a live process's CPU time and resident bytes.
func usage(pid int) (cpu time.Duration, resident int64, err error) {
	out, err := exec.Command("ps", "-o", "rss=,time=", "-p", strconv.Itoa(pid)).Output()
	if err != nil {
		return 0, 0, err
	}
	var kibibytes int64
	var minutes, seconds float64
	_, err = fmt.Sscanf(string(out), "%d %f:%f", &kibibytes, &minutes, &seconds)
	return time.Duration((60*minutes + seconds) * float64(time.Second)), kibibytes << 10, err
}

// dropFrom needs Linux's socket filters.
func dropFrom(syscall.Conn, ...host) {}

// FillDisk needs Linux's prlimit.
func (p *Process) FillDisk() (free func() error, err error) {
	return nil, errors.New("filling a disk needs Linux")
}
