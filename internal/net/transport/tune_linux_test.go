package transport

import (
	"crypto/rand"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/tso/internal/base/assert"
)

// The store's members give up on a leader after 200 ms, so a link needs time for several tries before that.
func TestALinkRepeatsALostSegmentWellWithinAnElectionTimeout(t *testing.T) {
	fd := assert.Must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0))
	defer unix.Close(fd)
	tuneLink(fd)
	micros, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, tcpRTOMinUS)
	if errors.Is(err, unix.ENOPROTOOPT) {
		t.Skip("this kernel is older than Linux 6.15")
	}
	if least := time.Duration(micros) * time.Microsecond; err != nil || least > 25*time.Millisecond {
		t.Errorf("the least retransmission timeout is %v, %v", least, err)
	}
}

// A closed window holds data back with nothing in flight, as a firewall on the sender's machine does.
func TestConnectionWithUnsentDataIsNotIdle(t *testing.T) {
	listener := assert.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	conn := assert.Must(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)
	defer conn.Close()
	for data, err := make([]byte, 1<<20), error(nil); err == nil; {
		assert.NoError(conn.SetWriteDeadline(time.Now().Add(time.Second)))
		_, err = conn.Write(data)
	}
	if p := progressOf(conn); p.idle {
		t.Errorf("a connection with %d bytes to deliver is idle", unacknowledgedBytes(conn))
	}
}

func stallLimitOf(conn *net.TCPConn) time.Duration {
	var millis int
	assert.NoError(assert.Must(conn.SyscallConn()).Control(func(fd uintptr) {
		millis = assert.Must(unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT))
	}))
	return time.Duration(millis) * time.Millisecond
}

func TestLinkBearsALongerStallOnlyWhileALargeMessageIsOnItsWay(t *testing.T) {
	listener := assert.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	conn := assert.Must(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)
	defer conn.Close()
	peer := assert.Must(listener.Accept())
	defer peer.Close()
	go io.Copy(io.Discard, peer)
	tuneConnected(conn)
	l := &link{Endpoint: &Endpoint{advertise: "a:1"}, hedging: hedging{socket: conn}}
	limitAfter := func(bytes int) time.Duration {
		payload := make([]byte, bytes)
		rand.Read(payload)
		l.queue, l.queuedBytes = []message{{payload: payload, bytes: bytes}}, bytes
		assert.NoError(l.write(conn))
		return stallLimitOf(conn)
	}
	if limit := limitAfter(1 << 20); limit != bulkStallTimeout {
		t.Errorf("a large message may stall for %v", limit)
	}
	for unacknowledgedBytes(conn) > 0 {
		time.Sleep(time.Millisecond)
	}
	if limit := limitAfter(100); limit != stallTimeout {
		t.Errorf("afterwards, a small one may stall for %v", limit)
	}
}
