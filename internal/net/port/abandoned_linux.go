package port

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// abandonedAfter is half of the timeout that HTTP callers are advised to use. A running process reads a request far sooner.
const abandonedAfter = 500 * time.Millisecond

// Abandoned reports whether the peer has closed a connection, and so wants no answer to what it has sent. Over TCP it may have
// closed only its sending half, so its bytes must also have waited in the kernel, as they do while a process is paused.
func Abandoned(conn net.Conn) (left bool) {
	socket, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return false
	}
	_ = raw.Control(func(fd uintptr) { // This fails only if the socket is closed.
		state := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
		if events, _ := unix.Poll(state, 0); events <= 0 {
			return
		}
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		left = state[0].Revents&unix.POLLHUP != 0 || err == nil && int64(info.Last_data_recv) >= abandonedAfter.Milliseconds()
	})
	return left
}
