package udp

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/tso/internal/base/assert"
)

// listenOnLoopback returns a socket, and its address.
func listenOnLoopback(t *testing.T) (*Socket, netip.AddrPort) {
	free := assert.Must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	address := free.LocalAddr().(*net.UDPAddr)
	free.Close()
	s := assert.Must(Listen(address, nil, 1))[0]
	t.Cleanup(func() { s.Close() })
	return s, address.AddrPort()
}

func TestSojournIsHowLongAPacketLayInTheSocket(t *testing.T) {
	const lay = 20 * time.Millisecond
	s, self := listenOnLoopback(t)
	// The kernel takes a moment to begin stamping packets.
	for began := time.Now(); time.Since(began) < 10*time.Second; {
		sent := time.Now()
		assert.That(s.WriteTo([]byte{1}, self) == nil, "a send on loopback failed")
		time.Sleep(lay)
		s.ReadQueued(new(Batch))
		if sojourn := s.Sojourn(); sojourn >= lay/2 && sojourn <= time.Since(sent) {
			return
		}
	}
	t.Errorf("a packet lay in the socket for %v, and its sojourn is %v", lay, s.Sojourn())
}

func TestSocketKnowsThatItsBufferIsShortAndCountsWhatOverflows(t *testing.T) {
	const packets, buffer = 50, 4096
	s, self := listenOnLoopback(t)
	assert.That(unix.SetsockoptInt(s.owner, unix.SOL_SOCKET, unix.SO_RCVBUF, buffer) == nil, "cannot shrink a buffer")
	if bytes, short := s.ShortBuffer(); bytes != buffer || !short {
		t.Errorf("ShortBuffer = %d, %v; want %d, true", bytes, short, buffer)
	}
	for range packets {
		_ = s.WriteTo([]byte{1}, self)
	}
	read, batch := 0, new(Batch)
	for began := time.Now(); read+int(s.Overflows()) < packets && time.Since(began) < 10*time.Second; read += len(batch.Packets) {
		s.ReadQueued(batch)
	}
	if dropped := int(s.Overflows()); dropped == 0 || read+dropped != packets {
		t.Errorf("of %d packets, %d were read and %d counted as dropped", packets, read, dropped)
	}
}

func TestFailedSendsAreCountedByTheirError(t *testing.T) {
	s, self := listenOnLoopback(t)
	noPort, before := netip.AddrPortFrom(self.Addr(), 0), Unsent()[unix.EINVAL]
	_ = s.WriteTo([]byte{1}, noPort)
	batch := new(Batch)
	for _, to := range []netip.AddrPort{self, noPort, self, noPort} {
		batch.Add([]byte{1}, to)
	}
	s.Write(batch)
	if failed := Unsent()[unix.EINVAL] - before; failed != 3 {
		t.Errorf("%d failed sends were counted; want 3", failed)
	}
}
