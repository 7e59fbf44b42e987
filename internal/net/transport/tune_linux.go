package transport

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// leastRetransmit is the least time that TCP allows for an acknowledgement, beyond the measured round trip. The kernel's
	// own is 200 ms, which is as long as the store's members bear a leader's silence. A commit takes several messages in
	// a row, each of which holds up all those behind it.
	leastRetransmit = 20 * time.Millisecond
	// tcpRTOMinUS is TCP_RTO_MIN_US, since Linux 6.15.
	tcpRTOMinUS = 45
	// maxUnsentBytes is how much the kernel takes beyond what is in flight. By itself it takes megabytes, and then has a writer
	// wait until a third of them have gone, which on a thin link would look like a stall.
	maxUnsentBytes = 32 << 10
)

// tuneLink sets a link's socket options. It ignores errors: a kernel without these options recovers more slowly, but
// still works.
func tuneLink(fd int) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, tcpRTOMinUS, int(leastRetransmit.Microseconds()))
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	// Binding the source IP must not use up a port for every link.
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
}

// stallRoundTrips is how many round trips a stall may last on a long path. That is time to repeat a lost segment.
const stallRoundTrips = 3

// tuneConnected sets the options that a route could override before the connection is made. It asks for BBR, which the kernel may
// lack. CUBIC takes every loss for congestion, and so moves a log at only 250 KB a second over round trips of 50 ms with 2% loss.
func tuneConnected(conn *net.TCPConn) {
	limitStalls(conn, stallTimeout)
	if socket, err := conn.SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) { _ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") })
	}
}

// limitStalls has the kernel end a connection if its data ever stays unacknowledged for long. Otherwise TCP would double its
// retransmission timeout after every loss, and stay silent long after a partition had healed.
func limitStalls(conn *net.TCPConn, limit time.Duration) {
	socket, err := conn.SyscallConn()
	if err != nil {
		return
	}
	_ = socket.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			limit = max(limit, stallRoundTrips*min(time.Duration(min(info.Min_rtt, info.Rtt))*time.Microsecond, farTimeout))
		}
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
	})
}

func progressOf(conn *net.TCPConn) (p progress) {
	socket, err := conn.SyscallConn()
	if err != nil {
		return p
	}
	_ = socket.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil || info.State != unix.BPF_TCP_ESTABLISHED {
			return
		}
		p.acknowledged = max(info.Bytes_acked, 1) - 1 // The SYN counts as a byte.
		// What this machine's own firewall refuses is never in flight, and counts as not yet sent.
		p.idle = info.Unacked == 0 && info.Notsent_bytes == 0 && p.acknowledged > 0
		p.roundTrip = time.Duration(info.Rtt) * time.Microsecond
	})
	return p
}

// unacknowledgedBytes returns how much the kernel holds for a TCP connection, and zero for a tunnel.
func unacknowledgedBytes(conn net.Conn) (bytes int) {
	tcp, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return 0
	}
	if socket, err := tcp.SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
	}
	return bytes
}
