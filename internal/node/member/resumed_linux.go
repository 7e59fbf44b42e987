package member

import (
	"bytes"
	"errors"
	"log/slog"
	"os"

	"golang.org/x/sys/unix"
)

// A member that resumes from a snapshot of its machine has forgotten votes, grants and entries, and cannot tell. But a hypervisor
// can change the machine's generation ID, and Linux 6.8 and later then announce that as a device event. A process that starts
// afresh trusts nothing that it remembers, and listens for witnesses before it serves. The event comes a moment after the
// machine has resumed, so no rule of the protocol depends on it.

const (
	kernelEvents  = 1 // The multicast group. Only the kernel and root can send to such a socket.
	maxEventBytes = 8 << 10
	newGeneration = "\x00NEW_VMGENID=1\x00"
)

// RestartWhenResumed replaces this process with a new one whenever the kernel says that the machine has resumed from a snapshot.
func RestartWhenResumed(log *slog.Logger) {
	events, err := listenForDeviceEvents()
	if err != nil {
		log.Info("cannot hear whether this machine resumes from a snapshot", "error", err)
		return
	}
	go func() {
		if !awaitNewGeneration(events) {
			return
		}
		log.Warn("this machine has resumed from a snapshot; starting this member afresh")
		program, err := os.Executable()
		if err == nil {
			err = unix.Exec(program, os.Args, os.Environ())
		}
		log.Error("cannot start this member afresh, so it stops; start it again", "error", err)
		os.Exit(1)
	}()
}

func listenForDeviceEvents() (*os.File, error) {
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_KOBJECT_UEVENT)
	if err != nil {
		return nil, err
	}
	events := os.NewFile(uintptr(socket), "device events")
	if err := unix.Bind(socket, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: kernelEvents}); err != nil {
		return nil, errors.Join(err, events.Close())
	}
	return events, nil
}

// awaitNewGeneration returns false if the events can no longer be read.
func awaitNewGeneration(events *os.File) bool {
	event := make([]byte, maxEventBytes)
	for {
		size, err := events.Read(event)
		switch {
		case errors.Is(err, unix.ENOBUFS): // A burst has overflowed the socket, as when many containers start.
		case err != nil:
			return false
		case bytes.Contains(event[:size], []byte(newGeneration)):
			return true
		}
	}
}
