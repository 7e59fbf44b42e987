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
	for began, ready := time.Now(), false; !ready; ready = w.Wait(time.Second, Watched{peers, clients})[1] {
		if time.Since(began) > patience {
			t.Fatal("the packet was not noticed")
		}
	}
	if w.Wait(time.Millisecond, Watched{peers}) != (Ready{}) {
		t.Error("a packet on another socket was reported")
	}
	w.interruptions = idleInterruptions // So no signal of the runtime's ends the next waits.
	began := time.Now()
	w.Wake()
	w.Wait(patience, Watched{})
	time.AfterFunc(10*time.Millisecond, w.Wake)
	w.Wait(patience, Watched{})
	if time.Since(began) >= patience {
		t.Error("a wake was lost")
	}
}
