package udp

import (
	"net"
	"testing"

	"github.com/ledgerline/tso/internal/base/assert"
)

func TestOverflowsOfAPolledSocketAreCountedEvenAfterItIsClosed(t *testing.T) {
	before, p := PolledOverflows(), assert.Must(OpenPolledAt(net.IPv4(127, 0, 0, 1)))
	assert.NoError(p.conn.SetReadBuffer(4096))
	for range 100 {
		assert.NoError(p.WriteTo(make([]byte, MaxPacketBytes), p.local.AddrPort()))
	}
	open := PolledOverflows()
	assert.NoError(p.Close())
	if closed := PolledOverflows(); open == before || closed < open {
		t.Errorf("the count went from %d to %d, and then to %d", before, open, closed)
	}
}
