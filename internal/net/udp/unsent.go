package udp

import (
	"errors"
	"maps"
	"sync"
	"syscall"
)

// unsent counts the failed sends of all the process's sockets. Most senders treat one as a loss on the way, and carry on.
var unsent = struct {
	sync.Mutex
	byError map[syscall.Errno]uint64
}{byError: map[syscall.Errno]uint64{}}

// Unsent returns how many packets the kernel has refused to send for this process, by its error.
func Unsent() map[syscall.Errno]uint64 {
	unsent.Lock()
	defer unsent.Unlock()
	return maps.Clone(unsent.byError)
}

// noteUnsent counts a failed send, unless the process had closed the socket.
func noteUnsent(err error) {
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.EBADF {
		unsent.Lock()
		defer unsent.Unlock()
		unsent.byError[errno]++
	}
}
