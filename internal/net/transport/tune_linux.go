package transport

import "golang.org/x/sys/unix"

// tuneLink sets a link's socket options. It ignores errors: a kernel without these options recovers more slowly, but
// still works.
func tuneLink(fd int) {
	// Otherwise TCP would double its retransmission timeout after every loss, and stay silent long after a partition had healed.
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(stallTimeout.Milliseconds()))
	// Binding the source IP must not use up a port for every link.
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
}
