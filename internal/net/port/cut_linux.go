package port

import (
	"context"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// A stock gRPC client keeps its connection through a partition, while its kernel doubles the wait between retransmissions,
// up to two minutes. So after the partition it stays unserved for about as long again. Only a reset ends that, and only
// one that arrives. So this side probes at a steady pace, keeps the socket even after gRPC has given it up, and resets it
// once the peer is back.
const (
	probeAfter    = 2 * time.Second
	probeInterval = time.Second
	probeLimit    = 17 * time.Minute // By then the peer's kernel has given up too.

	// A connection is cut once nothing has come from the peer for cutAfter, or a segment has been repeated cutRepeats
	// times, which takes about as long. After a shorter cut, the peer's own retransmission comes soon enough.
	cutAfter   = 5 * time.Second
	cutRepeats = 7

	// tcpRTOMaxMS is TCP_RTO_MAX_MS, since Linux 6.15. Without it, a reply that was in flight backs off like the peer's request.
	tcpRTOMaxMS = 44
)

// resetAfterCut has a connection watched until it is closed, or life ends. It does not block.
func (c *Conn) resetAfterCut(life context.Context) {
	socket, isTCP := c.Socket.(*net.TCPConn)
	if !isTCP {
		return
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return
	}
	// Each of these can fail only if the socket is closed or the kernel is old.
	_ = socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: probeAfter, Interval: probeInterval, Count: -1})
	_ = raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(probeLimit.Milliseconds()))
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, tcpRTOMaxMS, int(probeInterval.Milliseconds()))
	})
	var check func()
	check = func() {
		var info *unix.TCPInfo
		_ = raw.Control(func(fd uintptr) { info, _ = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
		watched := info != nil && life.Err() == nil
		if watched && isCut(info, c.cut.Load()) {
			c.cut.Store(true)
		} else if c.cut.Swap(false) {
			_ = socket.SetLinger(0)
			c.Close()
			return
		}
		if watched {
			time.AfterFunc(probeInterval, check)
		}
	}
	time.AfterFunc(probeInterval, check)
}

// isCut reports whether a connection is cut. It stays so until the peer has acknowledged what was being repeated.
func isCut(info *unix.TCPInfo, wasCut bool) bool {
	silence := time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond
	unheard := info.Retransmits >= cutRepeats || wasCut && info.Retransmits > 0
	return info.State == unix.BPF_TCP_ESTABLISHED && (silence >= cutAfter || unheard)
}
