package udp

import (
	"net"
	"testing"
	"time"

	"github.com/ledgerline/tso/internal/base/assert"
)

func TestWaitEndsForAPacketOnAWatchedSocketOrForAWake(t *testing.T) {
	const patience = 10 * time.Second
	sockets, client := listenAnywhere(t, net.IPv4(127, 0, 0, 1))
	peers, clients, w := sockets[0], sockets[1], assert.Must(NewWaiter())
	assert.Must(client.Write([]byte("request")))
	for began, ready := time.Now(), false; !ready; _, ready = w.Wait(time.Second, peers, clients) {
		if time.Since(began) > patience {
			t.Fatal("the packet was not noticed")
		}
	}
	if a, b := w.Wait(time.Millisecond, peers, nil); a || b {
		t.Error("a packet on another socket was reported")
	}
	w.interruptions = idleInterruptions // So no signal of the runtime's ends the next waits.
	began := time.Now()
	w.Wake()
	w.Wait(patience, nil, nil)
	time.AfterFunc(10*time.Millisecond, w.Wake)
	w.Wait(patience, nil, nil)
	if time.Since(began) >= patience {
		t.Error("a wake was lost")
	}
}
