package transport

import (
	"errors"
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
