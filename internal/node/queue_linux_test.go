package node

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
	"github.com/ledgerline/tso/internal/base/clock"
	"github.com/ledgerline/tso/internal/core/server"
	"github.com/ledgerline/tso/internal/net/udp"
)

// meteredServer keeps the last sojourn that it was told.
type meteredServer struct {
	*server.Server
	sojourn time.Duration
}

func (m *meteredServer) NoteSojourn(wait time.Duration) { m.sojourn = wait }

// readOwnPort gives a reader a socket that is bound as a server's is, and returns its address.
func readOwnPort(t *testing.T, r *reader) netip.AddrPort {
	free := newTestClient(t).conn
	address := free.LocalAddr().(*net.UDPAddr)
	free.Close()
	r.replier.socket.Close()
	r.replier.socket = assert.Must(udp.Listen(address, nil, 1))[0]
	return address.AddrPort()
}

func TestCoreIsToldHowLongAFullBatchLayInTheSocket(t *testing.T) {
	const lay = 20 * time.Millisecond
	r, core := newTestReader(t)
	meter, self, batch := &meteredServer{Server: core}, readOwnPort(t, r), new(udp.Batch)
	r.shell.Core = meter
	for began := time.Now(); meter.sojourn < lay/2; { // The kernel takes a moment to begin stamping packets.
		if time.Since(began) > testPatience {
			t.Fatalf("a batch lay for %v, and the core was told %v", lay, meter.sojourn)
		}
		for range udp.BatchSize {
			_ = r.replier.socket.WriteTo([]byte{0}, self)
		}
		time.Sleep(lay)
		r.replier.socket.ReadQueued(batch)
		r.handle(batch.Packets, false)
	}
}

func TestStepOfTheWallClockDoesNotPassForALongQueue(t *testing.T) {
	r, core := newTestReader(t)
	meter, now := &meteredServer{Server: core}, clock.Instant(time.Minute)
	r.shell.Core = meter
	r.noteTurn(now, false)
	r.queue.sojourn = time.Hour
	r.reportSojourn(now.Add(time.Millisecond))
	if meter.sojourn != time.Millisecond {
		t.Errorf("the core was told %v, a millisecond after the socket was empty", meter.sojourn)
	}
}
