package transport

import (
	"errors"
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
