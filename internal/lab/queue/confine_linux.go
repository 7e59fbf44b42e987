package queue

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Cores returns the numbers of the cores in this process's affinity mask.
func Cores() (cores []int, err error) {
	var mask unix.CPUSet
	if err := unix.SchedGetaffinity(0, &mask); err != nil {
		return nil, err
	}
	for core := 0; len(cores) < mask.Count(); core++ {
		if mask.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// confineThread gives the calling thread the cores and the network that its children will inherit.
func confineThread(cores, all []int, ownNetwork bool) error {
	if len(cores) == 0 {
		cores = all
		if err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0); err != nil {
			return fmt.Errorf("run only in idle time: %w", err)
		}
	}
	var mask unix.CPUSet
	for _, core := range cores {
		mask.Set(core)
	}
	if err := unix.SchedSetaffinity(0, &mask); err != nil {
		return fmt.Errorf("pin to cores %v: %w", cores, err)
	}
	if !ownNetwork {
		return nil
	}
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("make a network namespace: %w", err)
	}
	return raiseLoopback()
}

func raiseLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
}
